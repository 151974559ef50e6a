package member

import "errors"

// ErrEphemeralUnsupported reports that an ephemeral node has found a cluster whose format lacks them (M27).
var ErrEphemeralUnsupported = errors.New("the cluster admits no ephemeral node yet")

// awaitsEphemeralFormat reports whether the node is ephemeral, and its requests cannot say so: they
// are in the format of its map, or in the oldest without one. The leader would admit it as stable.
func (m *Member) awaitsEphemeralFormat() bool {
	return m.Config.IsEphemeral && !m.maps.current.AdmitsEphemeralMembers()
}

// getWitnessName returns the name under which a recovering coordinator counts this node, or "" if it must not (M21).
func (m *Member) getWitnessName() string {
	if m.Config.IsEphemeral {
		return ""
	}
	return m.Config.Name
}
