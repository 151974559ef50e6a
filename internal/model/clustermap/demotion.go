package clustermap

import "strings"

// Demotion is the set of reasons for which a member is exempt from roles (D1). It
// keeps its lease, its records and its handles.
type Demotion uint8

// The reasons for a demotion.
const (
	// Slow means that the member answers its peers much later than others do.
	Slow Demotion = 1 << iota
	// SlowDisk means that its syncs or reads take much longer than those of others.
	SlowDisk
	// FailedDisk means that its disk is full, hung or failed, and stores nothing.
	FailedDisk
	// BrokenLink means that it and one of its peers cannot reach each other.
	BrokenLink
	// Flapping means that its process keeps crashing or being expelled, and joining again.
	Flapping
	// Persistent accompanies Slow or SlowDisk once the leader has decided that others copy the member's partitions.
	Persistent
	// Saturated means that its peers' messages queue at it, so it sheds the roles that move without a copy (B10).
	Saturated
	// Late means that it has just begun to delay writes, so it leaves its replica sets (D6). Format 5 lacks it.
	Late
)

var demotionNames = []string{"slow", "slow_disk", "failed_disk", "broken_link", "flapping", "persistent", "saturated", "late"}

// Has reports whether d has any of reasons.
func (d Demotion) Has(reasons Demotion) bool { return d&reasons != 0 }

// ExcludesHomes reports whether the member should not be a home. A home needs no disk.
func (d Demotion) ExcludesHomes() bool { return d.Has(Slow | BrokenLink | Flapping | Saturated) }

// DelaysQuorums reports whether no quorum should wait for the member, and so it
// should not be a coordinator. A quorum does without one link.
func (d Demotion) DelaysQuorums() bool { return d.Has(Slow | SlowDisk | FailedDisk | Flapping) }

// ExcludesSets reports whether the member should be in no open replica set, of a partition or of a log.
func (d Demotion) ExcludesSets() bool { return d.DelaysQuorums() || d.Has(Saturated|Late) }

// ExcludesReplicas reports whether other members should also copy its partitions.
func (d Demotion) ExcludesReplicas() bool { return d.Has(Persistent | FailedDisk | Flapping) }

// IsHealthyVoter reports whether incarnation is a member on whose disk and link a
// request may depend.
func (m *Map) IsHealthyVoter(incarnation Incarnation) bool {
	member := m.FindMember(incarnation)
	return member != nil && !member.Demotion.DelaysQuorums()
}

// String returns the names of the reasons in d, separated by commas.
func (d Demotion) String() string {
	var names []string
	for bit, name := range demotionNames {
		if d.Has(1 << bit) {
			names = append(names, name)
		}
	}
	return strings.Join(names, ",")
}
