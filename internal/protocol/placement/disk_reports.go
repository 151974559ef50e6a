package placement

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// After a power loss, a disk counts as empty unless it has the marks that its sets expect. So a set
// expects only those that its members have reported as durable (R8).

// diskReports has what the leader knows about the marks of the members' disks.
type diskReports struct {
	// epochs has the latest that each member has reported as durable. It is 0 while its disk has no mark.
	epochs map[clustermap.Incarnation]uint64
	// emptyStarts has the members whose processes have started on an empty disk.
	emptyStarts map[clustermap.Incarnation]bool
	// firstEpoch is that of the leader's first map, or 0 before that.
	firstEpoch uint64
}

// getDurableEpoch returns an epoch that the disk of member has stored.
func (r *diskReports) getDurableEpoch(member *clustermap.Member) uint64 {
	if epoch, isReported := r.epochs[member.Incarnation]; isReported {
		return epoch
	}
	return member.DiskEpoch
}

// isUnmarked is false for a member without a report that an earlier leader has admitted, or whose node
// partition names. It has probably stored its marks long ago, and a join in format 5 cannot say so.
func (r *diskReports) isUnmarked(member *clustermap.Member, partition *clustermap.Partition) bool {
	_, isReported := r.epochs[member.Incarnation]
	return r.getDurableEpoch(member) == 0 && (isReported || member.JoinEpoch > r.firstEpoch && !partition.NamesNode(member.Name))
}

// openSet is Map.OpenSet, whose epochs a member that lags may never have stored.
func (r *diskReports) openSet(draft *clustermap.Map, partition *clustermap.Partition, members []clustermap.Replica) *clustermap.Partition {
	opened := draft.OpenSet(partition, members)
	for index := range opened.Voters {
		voter := &opened.Voters[index]
		voter.SyncMark = min(voter.SyncMark, r.getDurableEpoch(draft.FindMember(voter.Incarnation)))
	}
	return opened
}

// chooseMarkedMembers is chooseMembers without the unmarked disks, unless that costs a copy, a zone or a healthy member.
func (l *layout) chooseMarkedMembers(draft *clustermap.Map, preferred [replicaCount]*node, partition *clustermap.Partition) []clustermap.Replica {
	isUnmarked := func(incarnation clustermap.Incarnation) bool {
		return !clustermap.HasReplica(partition.Voters, incarnation) && l.disks.isUnmarked(draft.FindMember(incarnation), partition)
	}
	members := l.chooseMembers(draft, preferred, partition, nil)
	if !partition.IsPlaced() || !slices.ContainsFunc(members, func(member clustermap.Replica) bool { return isUnmarked(member.Incarnation) }) {
		return members
	}
	marked := l.chooseMembers(draft, preferred, partition, isUnmarked)
	isUnhealthy := func(member clustermap.Replica) bool {
		return !l.nodes[member.Name].isHealthy() && !clustermap.HasReplica(members, member.Incarnation)
	}
	if len(marked) < len(members) || clustermap.CountZones(marked) < clustermap.CountZones(members) || slices.ContainsFunc(marked, isUnhealthy) {
		return members
	}
	return marked
}
