package clustermap

import "iter"

// This file has the one definition of the members that take roles, and that count in majorities and zones (M26).

// IsStable reports whether the member has a disk and a name that outlast its process. An
// ephemeral member only owns records, so any number of them can vanish at once.
func (m *Member) IsStable() bool { return !m.Ephemeral }

// AdmitsEphemeralMembers reports whether the format has Member.Ephemeral.
func (m *Map) AdmitsEphemeralMembers() bool { return m.GetFormatVersion() >= 6 }

// IsStableMember reports whether incarnation is a member, and is stable.
func (m *Map) IsStableMember(incarnation Incarnation) bool {
	member := m.FindMember(incarnation)
	return member != nil && member.IsStable()
}

// ListStableMembers iterates over the stable members, in order of incarnation.
func (m *Map) ListStableMembers() iter.Seq[*Member] {
	return func(yield func(*Member) bool) {
		for index := range m.Members {
			if member := &m.Members[index]; member.IsStable() && !yield(member) {
				return
			}
		}
	}
}

// CountStableMembers returns the number of which a majority of the members is taken.
func (m *Map) CountStableMembers() (stableCount int) {
	for range m.ListStableMembers() {
		stableCount++
	}
	return stableCount
}
