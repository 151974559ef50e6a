package monitor

import "github.com/roamkv/roamkv/internal/model/clustermap"

// ProbeState tells a load balancer what to do with a node. Package roamkv documents the states.
type ProbeState string

// The states.
const (
	ProbeAccept ProbeState = "accept"
	ProbeKeep   ProbeState = "keep"
	ProbeFailed ProbeState = "failed"
)

// GetProbeState follows two rules, so that no fault turns a whole fleet away (journal/design/probes.md):
//
//   - A node that reaches nobody cannot tell its own fault from that of the whole network.
//     It fails only if acceptingCount, from the balancer, shows that others still serve. One that
//     lacks most coordinators but is still ready does not fail, since all others may be in that state.
//   - A node that can serve refuses new clients only while most others are better off.
func (r *Readiness) GetProbeState(acceptingCount int) ProbeState {
	switch {
	case !r.IsAlive(), acceptingCount > 0 && r.source.CheckIsolation() != nil && !r.source.Core.HasLeft() && !r.IsReadyForClients():
		return ProbeFailed
	case !r.IsReadyForClients(), isAmongFewDemoted(r.source.Core.Self(), r.source.Core.Map().Members), r.capacity.isAmongFew.Load():
		return ProbeKeep
	default:
		return ProbeAccept
	}
}

// IsAlive is the liveness probe. It is false only if the node cannot stay a member
// without a restart. One with a bad disk still serves its handles, which a restart would end.
func (r *Readiness) IsAlive() bool {
	select {
	case <-r.source.Closed:
		return false
	default:
		return r.source.GetDataPathError() == nil && r.source.Core.Status().FatalError == nil
	}
}

// isAmongFewDemoted ignores clustermap.Late, whose evidence is too weak to turn devices away.
func isAmongFewDemoted(self clustermap.Incarnation, members []clustermap.Member) bool {
	isDemoted, healthyCount := false, 0
	for _, member := range members {
		isDemoted = isDemoted || member.Incarnation == self && member.Demotion&^clustermap.Late != 0
		if member.Demotion&^clustermap.Late == 0 && !member.Draining {
			healthyCount++
		}
	}
	return isDemoted && 2*healthyCount > len(members)
}
