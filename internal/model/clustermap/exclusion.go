package clustermap

import "slices"

// ExcludeMembers returns a copy of m in which the named members have failed. Their
// zones still count for GetZoneRule, as they would after an expulsion (R19).
func (m *Map) ExcludeMembers(names []string) *Map {
	draft := *m
	draft.Members = nil
	absentZones := m.Settings.AbsentZones.List()
	for _, member := range m.Members {
		if !slices.Contains(names, member.Name) {
			draft.Members = append(draft.Members, member)
		} else if member.IsStable() && !member.Decommissioning && !slices.ContainsFunc(absentZones, func(absent AbsentZone) bool { return absent.Zone == member.Zone }) {
			absentZones = append(absentZones, AbsentZone{Zone: member.Zone, LastNode: member.Name})
		}
	}
	copy(draft.Settings.AbsentZones[:], absentZones)
	return &draft
}
