package monitor

import (
	"cmp"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/placement"
)

// ClusterView is the node's map, corrected by what it has found out itself. It is immutable.
type ClusterView struct {
	// Map is nil before the first map.
	Map *clustermap.Map
	// Health counts the partitions as if the silent members had been expelled.
	Health placement.Health
	// SilentSince has the members that do not answer, and that no leader has expelled.
	// A time is zero if it is unknown.
	SilentSince map[clustermap.Incarnation]time.Time
	// LeaseLostAt is zero unless the node has lacked a lease for longer than an election takes.
	LeaseLostAt time.Time

	round *livenessRound
	// reachable, if not nil, is the map from which Health was derived.
	reachable *clustermap.Map
	// answeredNames is empty unless every node was asked.
	answeredNames []string
}

// WithFailures returns a copy of v whose Health accounts for failures that its Map lacks.
func (v *ClusterView) WithFailures(silentSince map[clustermap.Incarnation]time.Time, hasFailedDisk map[clustermap.Incarnation]bool) *ClusterView {
	view, reachable := *v, *v.Map
	view.SilentSince = silentSince
	reachable.Members = slices.DeleteFunc(slices.Clone(v.Map.Members), func(member clustermap.Member) bool { return view.IsSilent(member.Incarnation) })
	for index, member := range reachable.Members {
		if hasFailedDisk[member.Incarnation] {
			reachable.Members[index].Demotion |= clustermap.FailedDisk
		}
	}
	view.Health, view.reachable = placement.DiagnoseReachable(v.Map, &reachable, v.Health), &reachable
	return &view
}

// IsSilent reports whether SilentSince has incarnation.
func (v *ClusterView) IsSilent(incarnation clustermap.Incarnation) bool {
	_, isSilent := v.SilentSince[incarnation]
	return isSilent
}

// ListSilentNames names the members that IsSilent reports.
func (v *ClusterView) ListSilentNames() (names []string) {
	for _, member := range v.Map.Members {
		if v.IsSilent(member.Incarnation) {
			names = append(names, member.Name)
		}
	}
	return names
}

// IsRunning reports whether the named node is a member that is not silent.
func (v *ClusterView) IsRunning(name string) bool {
	if v.Map == nil {
		return false
	}
	member := v.Map.FindMemberByName(name)
	return member != nil && !v.IsSilent(member.Incarnation)
}

// SplitCoordinators names the voting coordinators that are running, and the others.
func (v *ClusterView) SplitCoordinators(coordinators []clustermap.Coordinator) (running, absent []string) {
	for _, coordinator := range coordinators {
		switch {
		case !coordinator.IsRaftVoter:
		case v.IsRunning(coordinator.Name):
			running = append(running, coordinator.Name)
		default:
			absent = append(absent, coordinator.Name)
		}
	}
	return running, absent
}

// HasUnavailableRecords reports whether a partition lacks a write quorum, or an owner log a tail.
func (v *ClusterView) HasUnavailableRecords() bool {
	return v.Health.UnavailablePartitions+v.Health.BlockedLogs > 0
}

func (v *ClusterView) isMostlyUnavailable() bool {
	return 2*v.Health.UnavailablePartitions > len(v.Map.Partitions)
}

// WithAnswers returns a copy of v that knows the named nodes to have a process.
func (v *ClusterView) WithAnswers(names []string) *ClusterView {
	view := *v
	view.answeredNames = names
	return &view
}

// IsRejoining reports whether the named node has a process that is not a member, so
// that nobody needs to start it.
func (v *ClusterView) IsRejoining(name string) bool {
	return slices.Contains(v.answeredNames, name) && !v.IsRunning(name)
}

// CountFailingPartitions counts the partitions without a write quorum or without a home.
func (v *ClusterView) CountFailingPartitions() int {
	withHome := *cmp.Or(v.reachable, v.Map)
	withHome.Partitions = slices.DeleteFunc(slices.Clone(withHome.Partitions), func(partition *clustermap.Partition) bool { return v.IsSilent(partition.Home) })
	switch silentHomeCount := len(v.Map.Partitions) - len(withHome.Partitions); silentHomeCount {
	case 0:
		return v.Health.UnavailablePartitions
	case len(v.Map.Partitions):
		return silentHomeCount
	default:
		return silentHomeCount + placement.CountPartitions(&withHome).UnavailablePartitions
	}
}
