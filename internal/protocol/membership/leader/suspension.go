package leader

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/coordinator"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
	"github.com/roamkv/roamkv/internal/support/find"
)

// findLastRemoval returns the removal of the named node's latest incarnation, or nil.
func (l *Leader) findLastRemoval(name string) *clustermap.Expulsion {
	if l.getMap().FindMemberByName(name) != nil {
		return nil
	}
	for _, removal := range slices.Backward(l.member.GetStableExpulsions()) {
		if removal.Name == name {
			return &removal
		}
	}
	return nil
}

// hasStopped reports whether a dead Raft voter is expected to return only through a restart.
func (l *Leader) hasStopped(entry clustermap.Coordinator) bool {
	removal := l.findLastRemoval(entry.Name)
	hasEnded := removal != nil && (removal.Reason == clustermap.ReasonLeft || removal.Reason == clustermap.ReasonExited)
	config, address := &l.member.Config, l.coordinator.ResolveAddress(&entry)
	// A firewall or a stopped proxy refuses connections too, so that counts only where no watcher reports exits.
	isRefused := !config.HasExitWatcher && config.IsRefused != nil && address != "" && config.IsRefused(address)
	return hasEnded || isRefused || l.getCoordinatorSilence(entry.ID) > config.SuspensionDelay
}

// FindVoterToSuspend implements coordinator.Leader.
func (l *Leader) FindVoterToSuspend() *clustermap.Coordinator {
	c := l.coordinator
	dead := find.First(c.State.Coordinators.Current, l.isDead)
	if dead == nil || !dead.IsRaftVoter || c.Identity.Starts.GetStart(dead.ID).IsFence() || !l.hasStopped(*dead) || l.planCoordinatorChange() != nil {
		return nil
	}
	return dead
}

// planSuspension records a fence, or its end. Both other Raft voters must acknowledge a fence,
// so each then has every entry that the fenced process helped to commit.
func (l *Leader) planSuspension(raftVoters messages.CoordinatorList) *coordinator.Change {
	for _, raftVoter := range raftVoters {
		var fencedCounter uint64
		if known := l.coordinator.Identity.Starts.GetStart(raftVoter.ID); known.IsFence() {
			fencedCounter = known.Counter
		}
		if fencedCounter != raftVoter.FencedCounter {
			raftVoter.FencedCounter = fencedCounter
			return &coordinator.Change{Coordinator: raftVoter}
		}
	}
	return nil
}
