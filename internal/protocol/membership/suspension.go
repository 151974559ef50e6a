package membership

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// A third Raft voter that nobody can replace stays in Raft while it is absent, so that
// it can form a majority with either of the others when it returns. But they would
// need its report for every restart (M6). So once it has stopped, the leader suspends
// it (M18): it fences the absent process with a start number that no process uses, and
// then commits that number. The suspension ends when the start vector exceeds it.

// isFence reports whether the leader chose the start number, rather than a process.
func (s start) isFence() bool { return s.Counter > 0 && s.Random == 0 }

// isSuspended reports whether entry records the fence that v has for it.
func (v *startVector) isSuspended(entry clustermap.Coordinator) bool {
	known := v.getStart(entry.ID)
	return known.isFence() && known.Counter == entry.FencedCounter
}

// excludeSuspended returns the Raft voters that can have taken part in a quorum since the
// checkpoint of raftVoters. A suspended one needs both others' reports to return, so one
// of them has its new start number on a good disk.
func (v *startVector) excludeSuspended(raftVoters coordinatorList) coordinatorList {
	index := slices.IndexFunc(raftVoters, v.isSuspended)
	if index < 0 || len(raftVoters) != defaultRaftVoterCount {
		return raftVoters
	}
	return slices.Delete(slices.Clone(raftVoters), index, index+1)
}

// findLastRemoval returns the removal of the named node's latest incarnation, or nil.
func (d *leader) findLastRemoval(name string) *clustermap.Expulsion {
	if d.getMap().FindMemberByName(name) != nil {
		return nil
	}
	for _, removal := range slices.Backward(d.layer.expulsions.entries) {
		if removal.Name == name {
			return &removal
		}
	}
	return nil
}

// hasStopped reports whether a dead Raft voter is expected to return only through a restart.
func (d *leader) hasStopped(entry clustermap.Coordinator) bool {
	removal := d.findLastRemoval(entry.Name)
	hasEnded := removal != nil && (removal.Reason == clustermap.ReasonLeft || removal.Reason == clustermap.ReasonExited)
	config, address := &d.layer.config, d.coordinator.resolveAddress(&entry)
	// A firewall or a stopped proxy refuses connections too, so that counts only where no watcher reports exits.
	isRefused := !config.HasExitWatcher && config.IsRefused != nil && address != "" && config.IsRefused(address)
	return hasEnded || isRefused || d.getCoordinatorSilence(entry.ID) > config.SuspensionDelay
}

// fenceStoppedVoter begins a suspension. Like any change of the start vector, it costs an election.
func (c *coordinator) fenceStoppedVoter() {
	d, set := c.leader, &c.state.Coordinators
	if d == nil || len(set.Current) != defaultRaftVoterCount || set.NeedsCheckpoint || c.applied < c.log.getLastIndex() {
		return
	}
	dead := findFunc(set.Current, d.isDead)
	if dead == nil || !dead.IsRaftVoter || c.identity.Starts.getStart(dead.ID).isFence() || !d.hasStopped(*dead) || d.planCoordinatorChange() != nil {
		return
	}
	c.layer.logger.Info("suspending a coordinator", "name", dead.Name, "raft_id", dead.ID)
	fence := start{ID: dead.ID, Counter: c.identity.Starts.getStart(dead.ID).Counter + 1}
	c.adoptStarts(c.identity.Starts.merge(&startVector{Starts: []start{fence}}))
}

// planSuspension records a fence, or its end. Both other Raft voters must acknowledge a fence,
// so each then has every entry that the fenced process helped to commit.
func (d *leader) planSuspension(raftVoters coordinatorList) *coordinatorChange {
	for _, raftVoter := range raftVoters {
		var fencedCounter uint64
		if known := d.coordinator.identity.Starts.getStart(raftVoter.ID); known.isFence() {
			fencedCounter = known.Counter
		}
		if fencedCounter != raftVoter.FencedCounter {
			raftVoter.FencedCounter = fencedCounter
			return &coordinatorChange{Coordinator: raftVoter}
		}
	}
	return nil
}
