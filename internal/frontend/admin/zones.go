package admin

import "slices"

// ListZones returns the zones of the stable members, in order.
func (s *Status) ListZones() (zones []string) {
	for _, member := range s.Nodes {
		if !member.IsEphemeral {
			zones = append(zones, member.Zone)
		}
	}
	return slices.Compact(zones)
}

// ListZoneMembers names the stable members in zone, and fails if there is none.
func (s *Status) ListZoneMembers(zone string) (names []string, err error) {
	for _, member := range s.Nodes {
		if member.Zone == zone && !member.IsEphemeral {
			names = append(names, member.Name)
		}
	}
	if len(names) == 0 {
		return nil, newError(CodeNotFound, "no member is in zone %q, or only ephemeral ones; the zones are %q", zone, s.ListZones())
	}
	return names, nil
}

// CountEphemeralMembers returns how many of Nodes are ephemeral.
func (s *Status) CountEphemeralMembers() (ephemeralCount int) {
	for _, member := range s.Nodes {
		if member.IsEphemeral {
			ephemeralCount++
		}
	}
	return ephemeralCount
}

// FindMember returns nil unless the named node is a member.
func (s *Status) FindMember(name string) *Member {
	if index := slices.IndexFunc(s.Nodes, func(member Member) bool { return member.Name == name }); index >= 0 {
		return &s.Nodes[index]
	}
	return nil
}
