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

// computeLastMap returns the map at the last entry of a valid, non-empty log.
func computeLastMap(log *RaftLog) *clustermap.Map {
	state := MustDecodeState(log.Snapshot)
	for _, entry := range log.Entries {
		_, _ = state.ApplyEntry(MustDecodeEntry(entry)) // An error stops the coordinator when the entry commits.
	}
	return state.Map
}

func countExpectedWitnesses(current *clustermap.Map) int {
	if current.Partitions[0].ConfigNumber == 0 {
		return max(current.CountStableMembers(), int(current.Settings.InitialNodeCount))
	}
	return current.CountStableMembers()
}

// hasHeardWitnesses reports whether the other nodes have had the chance to show a newer
// registry: all of them, or after a timeout most. A leader vouches for its own.
func (c *Coordinator) hasHeardWitnesses() bool {
	m, r := c.member, c.recovery
	heardCount, nodeCount := m.CountObservedNodes(), countExpectedWitnesses(r.lastMap)
	if m.GetLeaderInfo().Term != 0 || heardCount >= max(nodeCount, len(m.GetSeeds())+1) {
		return true
	}
	r.missingWitnessCount = max(nodeCount/2+1-heardCount, 0)
	return r.missingWitnessCount == 0 && m.Now.Monotonic-r.startedAt >= witnessTimeoutLeases*m.Config.LeaseDuration
}

// GetPosition returns that of the applied entry if only two coordinators may have stored it, or else zero (M29).
func (c *Coordinator) GetPosition() messages.Position {
	set := &c.State.Coordinators
	raftVoterCount := min(len(set.Current.ListRaftVoters()), len(set.Marked.Coordinators.ListRaftVoters()))
	if raftVoterCount > clustermap.BaseCoordinatorCount || c.State.Map.GetFormatVersion() < messages.PositionFormatVersion {
		return messages.Position{}
	}
	return messages.Position{Index: c.Applied, Term: c.Log.getTerm(c.Applied)}
}

// RecordWitness notes the position that the named node has shown to a recovering coordinator.
func (c *Coordinator) RecordWitness(name string, position messages.Position) {
	if r := c.recovery; r != nil && name != "" && position.Index >= r.shownPositions[name].Index {
		r.shownPositions[name] = position
	}
}

// lacksSpareLog reports whether one of at most three Raft voters has an empty disk, and another has restarted.
// If that one's disk is old, it hides entries of which only the members know.
func (c *Coordinator) lacksSpareLog(raftVoters messages.CoordinatorList) bool {
	counts := c.countLogs(raftVoters)
	return len(raftVoters) <= clustermap.BaseCoordinatorCount && counts.absentCount == 0 && counts.logCount == len(raftVoters)-1 && !c.hasRunningQuorum(raftVoters)
}

// hasHeardAllMembers reports whether every member has shown its position, since any one may have the third copy of
// a write (M29). A coordinator must also have reported, because it stores no position of an entry that its log has.
func (c *Coordinator) hasHeardAllMembers() bool {
	r := c.recovery
	coordinators := c.member.GetRegistry().Coordinators
	for member := range r.lastMap.ListStableMembers() {
		_, hasShown := r.shownPositions[member.Name]
		listed := coordinators.FindByName(member.Name)
		if !hasShown || listed != nil && listed.ID != c.Identity.ID && r.reports[listed.ID] == nil {
			r.missingWitnessNames = append(r.missingWitnessNames, member.Name)
		}
	}
	r.missingWitnessCount = len(r.missingWitnessNames)
	return r.missingWitnessCount == 0
}
