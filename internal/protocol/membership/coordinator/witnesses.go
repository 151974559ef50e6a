package coordinator

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// Coordinators that all have old or empty disks agree with each other, so only other
// nodes can show that the cluster went on. Each stores the registry, which the leader
// therefore renews while the map changes (M21).

// witnessTimeoutLeases is for how many lease durations a recovery without a leader waits for all members.
const witnessTimeoutLeases = 2

// countExpectedWitnesses returns the size of the cluster at the last entry of a valid, non-empty log.
func countExpectedWitnesses(log *RaftLog) int {
	state := MustDecodeState(log.Snapshot)
	for _, entry := range log.Entries {
		_, _ = state.ApplyEntry(MustDecodeEntry(entry)) // An error stops the coordinator when the entry commits.
	}
	current := state.Map
	if current.Partitions[0].ConfigNumber == 0 {
		return max(len(current.Members), int(current.Settings.InitialNodeCount))
	}
	return len(current.Members)
}

// hasHeardWitnesses reports whether the other nodes have had the chance to show a newer
// registry: all of them, or after a timeout most. With needsPlainMember, those must also exceed
// three coordinators, if the cluster does. A leader vouches for its own.
func (c *Coordinator) hasHeardWitnesses(needsPlainMember bool) bool {
	m, r := c.member, c.recovery
	heardCount := m.CountObservedNodes()
	if m.GetLeaderInfo().Term != 0 || heardCount >= max(r.nodeCount, len(m.GetSeeds())+1) {
		return true
	}
	requiredCount := r.nodeCount/2 + 1
	if needsPlainMember {
		requiredCount = max(requiredCount, min(r.nodeCount, clustermap.BaseCoordinatorCount+1))
	}
	r.missingWitnessCount = max(requiredCount-heardCount, 0)
	return r.missingWitnessCount == 0 && m.Now.Monotonic-r.startedAt >= witnessTimeoutLeases*m.Config.LeaseDuration
}

// lacksSpareLog reports whether one of only three Raft voters has an empty disk. An old disk
// beside it could hide an entry, of which then only a witness knows.
func (c *Coordinator) lacksSpareLog(raftVoters messages.CoordinatorList) bool {
	counts := c.countLogs(raftVoters)
	return len(raftVoters) == clustermap.BaseCoordinatorCount && counts.absentCount == 0 && counts.logCount == len(raftVoters)-1
}
