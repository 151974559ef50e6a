package membership

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

const (
	// minRaftVoterCount is the floor of a cluster of several nodes: M6 needs
	// another Raft voter to confirm the log of a restarted one.
	minRaftVoterCount     = 2
	defaultRaftVoterCount = clustermap.BaseCoordinatorCount

	learnerStartTimeout = 2 * logWriteTimeout
)

func (d *leader) noteCoordinator(id uint64) { d.coordinatorHeardAt[id] = d.getTableTime() }

// getCoordinatorSilence returns for how long a coordinator has not taken part in
// Raft, counted from the first call at the earliest.
func (d *leader) getCoordinatorSilence(id uint64) time.Duration {
	if _, found := d.coordinatorHeardAt[id]; !found || id == d.coordinator.identity.ID {
		d.noteCoordinator(id)
	}
	return d.getTableTime() - d.coordinatorHeardAt[id]
}

// isDead waits a little longer than an expulsion, which is more urgent and
// should not queue behind the removal of the coordinator.
func (d *leader) isDead(entry clustermap.Coordinator) bool {
	return d.getCoordinatorSilence(entry.ID) > d.getLeaseDuration()*5/4
}

func (d *leader) isSuspect(entry clustermap.Coordinator) bool {
	return d.getCoordinatorSilence(entry.ID) > d.layer.config.ElectionTimeout/2
}

// isResigning reports whether a coordinator should be replaced (M9, D1).
func (d *leader) isResigning(entry clustermap.Coordinator) bool {
	record := d.demotions.records[entry.Name]
	return record != nil && record.reasons.DelaysQuorums() || d.isDraining(entry)
}

func (d *leader) isDraining(entry clustermap.Coordinator) bool {
	if entry.ID == d.coordinator.identity.ID {
		return d.layer.departure.draining
	}
	return d.coordinator.peers[entry.ID].resigning
}

// hasMatched reports whether a coordinator has replicated the log up to index.
func (c *coordinator) hasMatched(id, index uint64) bool {
	hasMatched := false
	c.node.WithProgress(func(peerID uint64, _ raft.ProgressType, progress tracker.Progress) {
		hasMatched = hasMatched || peerID == id && progress.Match >= index
	})
	return hasMatched
}

// isUnfitToLead is also true of a coordinator that lacks most links. It may have no relay in
// common with working members, and would expel them before it resigns (M8).
func (d *leader) isUnfitToLead(entry clustermap.Coordinator) bool {
	member := d.getMap().FindMemberByName(entry.Name)
	return d.isResigning(entry) || member != nil && d.leases.detector.LacksMostLinks(member.Incarnation)
}

// transferLeadership hands over if this node is unfit to lead or its clock keeps jumping, and reports
// whether it has just begun to.
func (d *leader) transferLeadership() bool {
	l, c := d.layer, d.coordinator
	isUnfit := d.isUnfitToLead(clustermap.Coordinator{ID: c.identity.ID, Name: l.config.Name})
	if !isUnfit && !d.time.HasJumped() || l.now.Monotonic < d.nextTransferAt {
		return false
	}
	successor := findFunc(c.state.Coordinators.Current, func(entry clustermap.Coordinator) bool {
		return entry.IsRaftVoter && (isUnfit || d.time.HasSteadierClock(entry.Name)) && !d.isUnfitToLead(entry) && !d.isSuspect(entry) && c.hasMatched(entry.ID, c.applied)
	})
	if successor == nil {
		return false
	}
	d.nextTransferAt = l.now.Monotonic + 2*l.config.ElectionTimeout
	c.node.TransferLeader(successor.ID)
	return true
}

// proposeCoordinatorChange proposes the checkpoint of the last change, or else the
// next change (M6). A dropped proposal is decided again later.
func (d *leader) proposeCoordinatorChange() {
	l, c := d.layer, d.coordinator
	set := &c.state.Coordinators
	if set.NeedsCheckpoint {
		d.proposeCheckpoint()
		return
	}
	if l.now.Monotonic < d.nextReviewAt {
		return
	}
	change := d.planCoordinatorChange()
	if change == nil {
		d.renewRegistry()
		// A review scans all members, so its rate falls as the cluster grows.
		d.nextReviewAt = l.now.Monotonic + time.Duration(len(d.getMap().Members))*l.config.EpochIntervalPerMember
		return
	}
	change.CheckpointIndex = set.Marked.Index
	l.logger.Info("changing coordinators", "name", change.Coordinator.Name, "raft_id", change.Coordinator.ID,
		"is_voter", change.Coordinator.IsRaftVoter, "remove", change.Remove)
	_ = c.node.ProposeConfChange(change.toConfChange(d.getMap().GetFormatVersion()))
}

// planCoordinatorChange returns the most urgent step toward a full set of live
// Raft voters in different zones, or nil.
func (d *leader) planCoordinatorChange() *coordinatorChange {
	set := &d.coordinator.state.Coordinators
	raftVoters := set.Current.listRaftVoters()
	dead := findFunc(raftVoters, d.isDead)
	if dead != nil && (len(raftVoters) > defaultRaftVoterCount || len(raftVoters) > minRaftVoterCount && d.mustRemoveThird(*dead)) {
		return &coordinatorChange{Coordinator: *dead, Remove: true}
	}
	// Among an even number, the quorum shrinks too, so this costs nothing even if the node returns.
	if absent := findFunc(raftVoters, d.isAbsent); absent != nil && len(raftVoters) > defaultRaftVoterCount && len(raftVoters)%2 == 0 {
		return &coordinatorChange{Coordinator: *absent, Remove: true}
	}
	if learner := findFunc(set.Current, func(entry clustermap.Coordinator) bool { return !entry.IsRaftVoter }); learner != nil {
		return d.planLearnerChange(*learner)
	}
	staying := d.listStaying(raftVoters)
	zoneCounts := map[string]int{}
	mostPerZone := 0
	for _, raftVoter := range staying {
		// A first coordinator has no zone until planRelocation records it.
		if raftVoter.Zone != "" {
			zoneCounts[raftVoter.Zone]++
			mostPerZone = max(mostPerZone, zoneCounts[raftVoter.Zone])
		}
	}
	target := d.getTargetRaftVoterCount()
	candidates := d.listCandidates(zoneCounts, false)
	if len(candidates) == 0 && (len(raftVoters) < defaultRaftVoterCount || dead != nil) {
		candidates = d.listCandidates(zoneCounts, true)
	}
	if len(candidates) > 0 {
		zoneCount := zoneCounts[candidates[0].Zone]
		improvesSpread := len(staying) == target && zoneCount+1 < mostPerZone
		fillsVacancy := len(staying) < defaultRaftVoterCount ||
			len(staying) < target && zoneCount < clustermap.GetCoordinatorZoneLimit(d.getMap().Members, target)
		if fillsVacancy || improvesSpread {
			candidate := d.selectCandidate(candidates)
			d.layer.observeAddress(candidate.Name, candidate.Address, d.layer.now.Monotonic)
			return &coordinatorChange{Coordinator: clustermap.Coordinator{
				ID: set.Marked.LastID + 1, Name: candidate.Name, Zone: candidate.Zone, Address: candidate.Address, Incarnation: candidate.Incarnation,
			}}
		}
	}
	isOther := func(entry clustermap.Coordinator) bool { return entry.ID != d.coordinator.identity.ID }
	surplus := findFunc(raftVoters, func(entry clustermap.Coordinator) bool { return isOther(entry) && d.isDraining(entry) })
	if surplus == nil && d.mayRemoveRunningVoter(raftVoters, mostPerZone) {
		surplus = findFunc(d.sortByLatestJoin(raftVoters), func(entry clustermap.Coordinator) bool {
			isInLargestZone := len(staying) > target && zoneCounts[entry.Zone] == mostPerZone
			// A demoted Raft voter stays unless it has a successor: a slow third is better than none.
			isReplaced := staying.findByID(entry.ID) == nil && len(staying) >= target
			return isOther(entry) && (isReplaced || isInLargestZone)
		})
	}
	if surplus != nil && len(raftVoters) > d.getMinRaftVoterCount(*surplus) && dead == nil && !slices.ContainsFunc(staying, d.isSuspect) {
		return &coordinatorChange{Coordinator: *surplus, Remove: true}
	}
	return cmp.Or(d.planSuspension(raftVoters), d.planRelocation(raftVoters))
}

// sortByLatestJoin puts first a Raft voter that has returned since it got a successor. All must be members.
func (d *leader) sortByLatestJoin(raftVoters coordinatorList) []clustermap.Coordinator {
	return slices.SortedFunc(slices.Values(raftVoters), func(a, b clustermap.Coordinator) int {
		return cmp.Compare(d.getMap().FindMemberByName(b.Name).Incarnation, d.getMap().FindMemberByName(a.Name).Incarnation)
	})
}

// isAbsent reports whether a coordinator has exited, or is expelled and silent. It may not be dead yet.
func (d *leader) isAbsent(entry clustermap.Coordinator) bool {
	removal := d.findLastRemoval(entry.Name)
	return removal != nil && entry.ID != d.coordinator.identity.ID && (removal.Reason == clustermap.ReasonExited || d.isSuspect(entry))
}

// mayRemoveRunningVoter reports whether a Raft voter that neither fails nor drains may go (M17). Four
// voters need as large a quorum as five, so the fifth goes only if one zone has the majority.
// The target count follows the members, so it is too low while a voter is none.
func (d *leader) mayRemoveRunningVoter(raftVoters coordinatorList, mostPerZone int) bool {
	current := d.getMap()
	if slices.ContainsFunc(raftVoters, func(entry clustermap.Coordinator) bool { return current.FindMemberByName(entry.Name) == nil }) {
		return false
	}
	return len(raftVoters) != clustermap.UsualCoordinatorCount || mostPerZone > clustermap.GetCoordinatorZoneLimit(current.Members, len(raftVoters))
}

// listStaying returns the Raft voters that need no successor. That includes one demoted
// voter in each zone that would otherwise leave the majority to another (D1).
func (d *leader) listStaying(raftVoters coordinatorList) (staying coordinatorList) {
	current := d.getMap()
	demotedZones := clustermap.ListDemotedCoordinatorZones(current.Members)
	for _, entry := range raftVoters {
		member := current.FindMemberByName(entry.Name)
		switch {
		case d.isDead(entry) || d.isDraining(entry):
		// Until the map has a demotion, it does not show whether the zone needs this voter.
		case !d.isResigning(entry) || member != nil && !member.Demotion.DelaysQuorums():
			staying = append(staying, entry)
		case member != nil && !member.Demotion.Has(clustermap.FailedDisk) && slices.Contains(demotedZones, member.Zone):
			staying = append(staying, entry)
			demotedZones = slices.DeleteFunc(demotedZones, func(zone string) bool { return zone == member.Zone })
		}
	}
	return staying
}

// mustRemoveThird reports whether a dead Raft voter goes although only two remain. Otherwise it
// stays until it has a successor, because after its removal the crash of another would leave
// no quorum even when it has returned (M18).
func (d *leader) mustRemoveThird(dead clustermap.Coordinator) bool {
	d.expireRemovals()
	if slices.ContainsFunc(d.removals, func(removal operatorRemoval) bool { return removal.request.Name == dead.Name }) {
		return true
	}
	if len(d.coordinator.state.Coordinators.Current) > defaultRaftVoterCount || len(d.listCandidates(nil, true)) > 0 {
		return false
	}
	// A member that has lost its log can succeed itself only under a new Raft ID.
	if member := d.getMap().FindMemberByName(dead.Name); member != nil && d.isRenewing(member.Incarnation) && !d.leases.detector.HasFailedDisk(member.Incarnation) {
		return true
	}
	return d.hasStopped(dead) && d.getMinRaftVoterCount(dead) == minRaftVoterCount
}

// getMinRaftVoterCount returns how many Raft voters must remain after the removal of
// one that is stopping.
func (d *leader) getMinRaftVoterCount(stopping clustermap.Coordinator) int {
	member := d.getMap().FindMemberByName(stopping.Name)
	if removal := d.findLastRemoval(stopping.Name); removal != nil {
		member = &removal.Member
	}
	if member != nil && member.Decommissioning {
		return minRaftVoterCount
	}
	return defaultRaftVoterCount
}

// planLearnerChange promotes a learner that has caught up, or removes one that has failed.
func (d *leader) planLearnerChange(learner clustermap.Coordinator) *coordinatorChange {
	// Before it first answers, a learner needs several syncs and round trips.
	isStarting := d.isRenewing(learner.Incarnation) && d.getCoordinatorSilence(learner.ID) < learnerStartTimeout
	member := d.getMap().FindMemberByName(learner.Name)
	hasFailedDisk := member != nil && member.Demotion.Has(clustermap.FailedDisk)
	if d.isDead(learner) && !isStarting || d.isDraining(learner) || hasFailedDisk {
		return &coordinatorChange{Coordinator: learner, Remove: true}
	}
	if d.isSuspect(learner) || !d.coordinator.hasMatched(learner.ID, d.coordinator.state.Coordinators.Marked.Index) {
		return nil
	}
	learner.IsRaftVoter = true
	return &coordinatorChange{Coordinator: learner}
}

// planRelocation records the address and zone of a Raft voter that has restarted, or
// that was only named at the creation of the cluster. A zone in the registry
// therefore proves that the Raft voter has had the log (M6).
func (d *leader) planRelocation(raftVoters coordinatorList) *coordinatorChange {
	for _, raftVoter := range raftVoters {
		member := d.getMap().FindMemberByName(raftVoter.Name)
		if member != nil && d.isRenewing(member.Incarnation) && (member.Address != raftVoter.Address || member.Zone != raftVoter.Zone) &&
			(raftVoter.Zone != "" || d.coordinator.hasMatched(raftVoter.ID, 1)) {
			raftVoter.Address, raftVoter.Zone = member.Address, member.Zone
			return &coordinatorChange{Coordinator: raftVoter}
		}
	}
	return nil
}

func (d *leader) getTargetRaftVoterCount() int {
	members := d.getMap().Members
	if len(members) < d.layer.config.LargeClusterSize {
		return defaultRaftVoterCount
	}
	return d.getMap().CountCoordinators()
}

// selectCandidate prefers a member that is in no replica set of a partition, so that leases do not queue behind writes (R12).
func (d *leader) selectCandidate(candidates []*clustermap.Member) *clustermap.Member {
	isVoter := map[string]bool{}
	for _, partition := range d.getMap().Partitions {
		for replica := range partition.ListReplicas() {
			isVoter[replica.Name] = true
		}
	}
	return candidates[max(0, slices.IndexFunc(candidates, func(member *clustermap.Member) bool { return !isVoter[member.Name] }))]
}

// listCandidates returns the healthy members of the zones with the fewest Raft voters, oldest first.
// With acceptsDemoted, any working disk qualifies: a third Raft voter cannot delay a quorum of two.
func (d *leader) listCandidates(zoneCounts map[string]int, acceptsDemoted bool) (best []*clustermap.Member) {
	members := d.getMap().Members
	demotedZones := clustermap.ListDemotedCoordinatorZones(members)
	for index := range members {
		member := &members[index]
		if len(best) > 0 && zoneCounts[member.Zone] > zoneCounts[best[0].Zone] {
			continue
		}
		isDraining := member.Draining || d.leases.members[member.Incarnation].draining
		fillsZone := zoneCounts[member.Zone] == 0 && slices.Contains(demotedZones, member.Zone) && !member.Demotion.Has(clustermap.FailedDisk)
		// A saturated member may be about to be demoted as slow, and Raft's log would fill its link (D1).
		isLate := member.Demotion.DelaysQuorums() || member.Demotion.Has(clustermap.Saturated) && zoneCounts[member.Zone] > 0
		isEligible := !isLate || fillsZone || acceptsDemoted && !member.Demotion.Has(clustermap.FailedDisk)
		if !isDraining && isEligible && d.isRenewing(member.Incarnation) && d.coordinator.state.Coordinators.Current.findByName(member.Name) == nil {
			if len(best) > 0 && zoneCounts[member.Zone] < zoneCounts[best[0].Zone] {
				best = nil
			}
			best = append(best, member)
		}
	}
	return best
}
