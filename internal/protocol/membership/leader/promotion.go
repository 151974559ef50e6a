package leader

import (
	"cmp"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/coordinator"
	"github.com/roamkv/roamkv/internal/protocol/membership/member"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
	"github.com/roamkv/roamkv/internal/support/find"
)

const learnerStartTimeout = 2 * member.LogWriteTimeout

// NoteCoordinator records that the coordinator id has taken part in Raft.
func (l *Leader) NoteCoordinator(id uint64) { l.coordinatorHeardAt[id] = l.getTableTime() }

// getCoordinatorSilence returns for how long a coordinator has not taken part in
// Raft, counted from the first call at the earliest.
func (l *Leader) getCoordinatorSilence(id uint64) time.Duration {
	if _, found := l.coordinatorHeardAt[id]; !found || id == l.coordinator.Identity.ID {
		l.NoteCoordinator(id)
	}
	return l.getTableTime() - l.coordinatorHeardAt[id]
}

// isDead waits a little longer than an expulsion, which is more urgent and
// should not queue behind the removal of the coordinator.
func (l *Leader) isDead(entry clustermap.Coordinator) bool {
	return l.getCoordinatorSilence(entry.ID) > l.getLeaseDuration()*5/4
}

func (l *Leader) isSuspect(entry clustermap.Coordinator) bool {
	return l.getCoordinatorSilence(entry.ID) > l.member.Config.ElectionTimeout/2
}

// isResigning reports whether a coordinator should be replaced (M9, D1).
func (l *Leader) isResigning(entry clustermap.Coordinator) bool {
	record := l.demotions.records[entry.Name]
	return record != nil && record.reasons.DelaysQuorums() || l.isDraining(entry)
}

func (l *Leader) isDraining(entry clustermap.Coordinator) bool {
	if entry.ID == l.coordinator.Identity.ID {
		return l.member.IsDraining()
	}
	return l.coordinator.IsResigning(entry.ID)
}

// isUnfitToLead is also true of a coordinator that lacks most links. It may have no relay in
// common with working members, and would expel them before it resigns (M8).
func (l *Leader) isUnfitToLead(entry clustermap.Coordinator) bool {
	member := l.getMap().FindMemberByName(entry.Name)
	return l.isResigning(entry) || member != nil && l.leases.detector.LacksMostLinks(member.Incarnation)
}

// transferLeadership hands over if this node is unfit to lead or its clock keeps jumping, and reports
// whether it has just begun to.
func (l *Leader) transferLeadership() bool {
	m, c := l.member, l.coordinator
	isUnfit := l.isUnfitToLead(clustermap.Coordinator{ID: c.Identity.ID, Name: m.Config.Name})
	if !isUnfit && !l.time.HasJumped() || m.Now.Monotonic < l.nextTransferAt {
		return false
	}
	successor := find.First(c.State.Coordinators.Current, func(entry clustermap.Coordinator) bool {
		return entry.IsRaftVoter && (isUnfit || l.time.HasSteadierClock(entry.Name)) && !l.isUnfitToLead(entry) && !l.isSuspect(entry) && c.HasMatched(entry.ID, c.Applied)
	})
	if successor == nil {
		return false
	}
	l.nextTransferAt = m.Now.Monotonic + 2*m.Config.ElectionTimeout
	c.Node.TransferLeader(successor.ID)
	return true
}

// proposeCoordinatorChange proposes the checkpoint of the last change, or else the
// next change (M6). A dropped proposal is decided again later.
func (l *Leader) proposeCoordinatorChange() {
	m, c := l.member, l.coordinator
	set := &c.State.Coordinators
	if set.NeedsCheckpoint {
		l.proposeCheckpoint()
		return
	}
	if m.Now.Monotonic < l.nextReviewAt {
		return
	}
	change := l.planCoordinatorChange()
	if change == nil {
		l.renewRegistry()
		// A review scans all members, so its rate falls as the cluster grows.
		l.nextReviewAt = m.Now.Monotonic + time.Duration(len(l.getMap().Members))*m.Config.EpochIntervalPerMember
		return
	}
	change.CheckpointIndex = set.Marked.Index
	m.Logger.Info("changing coordinators", "name", change.Coordinator.Name, "raft_id", change.Coordinator.ID,
		"is_voter", change.Coordinator.IsRaftVoter, "remove", change.Remove)
	_ = c.Node.ProposeConfChange(change.ToConfChange(l.getMap().GetFormatVersion()))
}

// planCoordinatorChange returns the most urgent step toward a full set of live
// Raft voters in different zones, or nil.
func (l *Leader) planCoordinatorChange() *coordinator.Change {
	set := &l.coordinator.State.Coordinators
	raftVoters := set.Current.ListRaftVoters()
	dead := find.First(raftVoters, l.isDead)
	if dead != nil && !l.keepsFourth(*dead) && (len(raftVoters) > messages.DefaultRaftVoterCount || len(raftVoters) > messages.MinRaftVoterCount && l.mustRemoveThird(*dead)) {
		return &coordinator.Change{Coordinator: *dead, Remove: true}
	}
	// Among an even number, the quorum shrinks too, so this costs nothing even if the node returns.
	if absent := find.First(raftVoters, l.isAbsent); absent != nil && !l.keepsFourth(*absent) && len(raftVoters) > messages.DefaultRaftVoterCount && len(raftVoters)%2 == 0 {
		return &coordinator.Change{Coordinator: *absent, Remove: true}
	}
	if learner := find.First(set.Current, func(entry clustermap.Coordinator) bool { return !entry.IsRaftVoter }); learner != nil {
		return l.planLearnerChange(*learner)
	}
	staying := l.listStaying(raftVoters)
	zoneCounts := map[string]int{}
	mostPerZone := 0
	for _, raftVoter := range staying {
		// A first coordinator has no zone until planRelocation records it.
		if raftVoter.Zone != "" {
			zoneCounts[raftVoter.Zone]++
			mostPerZone = max(mostPerZone, zoneCounts[raftVoter.Zone])
		}
	}
	target := l.GetTargetRaftVoterCount()
	candidates := l.listCandidates(zoneCounts, false)
	if len(candidates) == 0 && (len(raftVoters) < messages.DefaultRaftVoterCount || dead != nil) {
		candidates = l.listCandidates(zoneCounts, true)
	}
	if len(candidates) > 0 {
		zoneCount := zoneCounts[candidates[0].Zone]
		improvesSpread := len(staying) == target && zoneCount+1 < mostPerZone
		fillsVacancy := len(staying) < messages.DefaultRaftVoterCount ||
			len(staying) < target && zoneCount < clustermap.GetCoordinatorZoneLimit(l.getMap().Members, target)
		// A member that has just joined may be the better successor of a running voter.
		awaitsJoiner := dead == nil && len(staying) < len(raftVoters) && l.hasUnrenewedJoiner()
		if (fillsVacancy || improvesSpread) && !awaitsJoiner {
			candidate := l.SelectCandidate(candidates)
			l.member.ObserveAddress(candidate.Name, candidate.Address, l.member.Now.Monotonic)
			return &coordinator.Change{Coordinator: clustermap.Coordinator{
				ID: set.Marked.LastID + 1, Name: candidate.Name, Zone: candidate.Zone, Address: candidate.Address, Incarnation: candidate.Incarnation,
			}}
		}
	}
	isOther := func(entry clustermap.Coordinator) bool { return entry.ID != l.coordinator.Identity.ID }
	surplus := find.First(raftVoters, func(entry clustermap.Coordinator) bool { return isOther(entry) && l.isDraining(entry) })
	if surplus == nil && l.mayRemoveRunningVoter(raftVoters, mostPerZone) {
		surplus = find.First(l.sortByLatestJoin(raftVoters), func(entry clustermap.Coordinator) bool {
			isInLargestZone := len(staying) > target && zoneCounts[entry.Zone] == mostPerZone
			// A demoted Raft voter stays unless it has a successor: a slow third is better than none.
			isReplaced := staying.FindByID(entry.ID) == nil && len(staying) >= target
			return isOther(entry) && (isReplaced || isInLargestZone)
		})
	}
	if surplus != nil && !l.keepsFourth(*surplus) && len(raftVoters) > l.getMinRaftVoterCount(*surplus) && dead == nil && !slices.ContainsFunc(staying, l.isSuspect) {
		return &coordinator.Change{Coordinator: *surplus, Remove: true}
	}
	return cmp.Or(l.planSuspension(raftVoters), l.planRelocation(raftVoters))
}

func (l *Leader) hasUnrenewedJoiner() bool {
	return slices.ContainsFunc(l.getMap().Members, func(entry clustermap.Member) bool {
		return entry.IsStable() && l.leases.members[entry.Incarnation].awaitsFirstRenewal
	})
}

// sortByLatestJoin puts first a Raft voter that has returned since it got a successor. All must be members.
func (l *Leader) sortByLatestJoin(raftVoters messages.CoordinatorList) []clustermap.Coordinator {
	return slices.SortedFunc(slices.Values(raftVoters), func(a, b clustermap.Coordinator) int {
		return cmp.Compare(l.getMap().FindMemberByName(b.Name).Incarnation, l.getMap().FindMemberByName(a.Name).Incarnation)
	})
}

// isAbsent reports whether a coordinator has exited, or is expelled and silent. It may not be dead yet.
func (l *Leader) isAbsent(entry clustermap.Coordinator) bool {
	removal := l.findLastRemoval(entry.Name)
	return removal != nil && entry.ID != l.coordinator.Identity.ID && (removal.Reason == clustermap.ReasonExited || l.isSuspect(entry))
}

// mayRemoveRunningVoter reports whether a Raft voter that neither fails nor drains may go (M17). Four
// voters need as large a quorum as five, so the fifth goes only if one zone has the majority.
// The target count follows the members, so it is too low while a voter is none.
func (l *Leader) mayRemoveRunningVoter(raftVoters messages.CoordinatorList, mostPerZone int) bool {
	current := l.getMap()
	if slices.ContainsFunc(raftVoters, func(entry clustermap.Coordinator) bool { return current.FindMemberByName(entry.Name) == nil }) {
		return false
	}
	return len(raftVoters) != clustermap.UsualCoordinatorCount || mostPerZone > clustermap.GetCoordinatorZoneLimit(current.Members, len(raftVoters))
}

// listStaying returns the Raft voters that need no successor. That includes one demoted
// voter in each zone that would otherwise leave the majority to another (D1).
func (l *Leader) listStaying(raftVoters messages.CoordinatorList) (staying messages.CoordinatorList) {
	current := l.getMap()
	demotedZones := clustermap.ListDemotedCoordinatorZones(current.Members)
	for _, entry := range raftVoters {
		member := current.FindMemberByName(entry.Name)
		switch {
		case l.isDead(entry) || l.isDraining(entry):
		// Until the map has a demotion, it does not show whether the zone needs this voter.
		case !l.isResigning(entry) || member != nil && !member.Demotion.DelaysQuorums():
			staying = append(staying, entry)
		case member != nil && !member.Demotion.Has(clustermap.FailedDisk) && slices.Contains(demotedZones, member.Zone):
			staying = append(staying, entry)
			demotedZones = slices.DeleteFunc(demotedZones, func(zone string) bool { return zone == member.Zone })
		}
	}
	return staying
}

// keepsFourth reports whether entry stays as one of four Raft voters, because several members have
// just failed. All others may follow, and three coordinators restart only together (M17).
func (l *Leader) keepsFourth(entry clustermap.Coordinator) bool {
	const minFailureCount = 2
	return len(l.coordinator.State.Coordinators.Current.ListRaftVoters()) == messages.DefaultRaftVoterCount+1 &&
		l.countRecentDepartures() >= minFailureCount && !l.isBeingRemoved(entry)
}

// countRecentDepartures returns how many stable nodes are absent that left within failureWindow, and may return.
func (l *Leader) countRecentDepartures() int {
	const failureWindow = 10 * time.Second
	isAbsent, now := map[string]bool{}, time.Unix(0, int64(l.member.Now.Wall))
	for _, removal := range l.member.GetStableExpulsions() {
		if now.Sub(removal.Time).Abs() < failureWindow && !removal.Decommissioning && l.getMap().FindMemberByName(removal.Name) == nil {
			isAbsent[removal.Name] = true
		}
	}
	return len(isAbsent)
}

func (l *Leader) isBeingRemoved(entry clustermap.Coordinator) bool {
	l.expireRemovals()
	return slices.ContainsFunc(l.removals, func(removal operatorRemoval) bool { return removal.request.Name == entry.Name })
}

// mustRemoveThird reports whether a dead Raft voter goes although only two remain. Otherwise it
// stays until it has a successor, because after its removal the crash of another would leave
// no quorum even when it has returned (M18).
func (l *Leader) mustRemoveThird(dead clustermap.Coordinator) bool {
	if l.isBeingRemoved(dead) {
		return true
	}
	if len(l.coordinator.State.Coordinators.Current) > messages.DefaultRaftVoterCount || len(l.listCandidates(nil, true)) > 0 {
		return false
	}
	// A member that has lost its log can succeed itself only under a new Raft ID.
	if member := l.getMap().FindMemberByName(dead.Name); member != nil && l.isRenewing(member.Incarnation) && !l.leases.detector.HasFailedDisk(member.Incarnation) {
		return true
	}
	return l.hasStopped(dead) && l.getMinRaftVoterCount(dead) == messages.MinRaftVoterCount
}

// getMinRaftVoterCount returns how many Raft voters must remain after the removal of
// one that is stopping.
func (l *Leader) getMinRaftVoterCount(stopping clustermap.Coordinator) int {
	member := l.getMap().FindMemberByName(stopping.Name)
	if removal := l.findLastRemoval(stopping.Name); removal != nil {
		member = &removal.Member
	}
	if member != nil && member.Decommissioning {
		return messages.MinRaftVoterCount
	}
	return messages.DefaultRaftVoterCount
}

// planLearnerChange promotes a learner that has caught up, or removes one that has failed.
func (l *Leader) planLearnerChange(learner clustermap.Coordinator) *coordinator.Change {
	// Before it first answers, a learner needs several syncs and round trips.
	isStarting := l.isRenewing(learner.Incarnation) && l.getCoordinatorSilence(learner.ID) < learnerStartTimeout
	member := l.getMap().FindMemberByName(learner.Name)
	hasFailedDisk := member != nil && member.Demotion.Has(clustermap.FailedDisk)
	if l.isDead(learner) && !isStarting || l.isDraining(learner) || hasFailedDisk {
		return &coordinator.Change{Coordinator: learner, Remove: true}
	}
	if l.isSuspect(learner) || !l.coordinator.HasMatched(learner.ID, l.coordinator.State.Coordinators.Marked.Index) {
		return nil
	}
	learner.IsRaftVoter = true
	return &coordinator.Change{Coordinator: learner}
}

// planRelocation records the address and zone of a Raft voter that has restarted, or
// that was only named at the creation of the cluster. A zone in the registry
// therefore proves that the Raft voter has had the log (M6).
func (l *Leader) planRelocation(raftVoters messages.CoordinatorList) *coordinator.Change {
	for _, raftVoter := range raftVoters {
		member := l.getMap().FindMemberByName(raftVoter.Name)
		if member != nil && l.isRenewing(member.Incarnation) && (member.Address != raftVoter.Address || member.Zone != raftVoter.Zone) &&
			(raftVoter.Zone != "" || l.coordinator.HasMatched(raftVoter.ID, 1)) {
			raftVoter.Address, raftVoter.Zone = member.Address, member.Zone
			return &coordinator.Change{Coordinator: raftVoter}
		}
	}
	return nil
}

// GetTargetRaftVoterCount returns how many Raft voters the members should have (M17).
func (l *Leader) GetTargetRaftVoterCount() int {
	if l.getMap().CountStableMembers() < l.member.Config.LargeClusterSize {
		return messages.DefaultRaftVoterCount
	}
	return l.getMap().CountCoordinators()
}

// SelectCandidate prefers a member that is in no replica set of a partition, so that leases do not queue behind writes (R12).
func (l *Leader) SelectCandidate(candidates []*clustermap.Member) *clustermap.Member {
	isVoter := map[string]bool{}
	for _, partition := range l.getMap().Partitions {
		for replica := range partition.ListReplicas() {
			isVoter[replica.Name] = true
		}
	}
	return candidates[max(0, slices.IndexFunc(candidates, func(member *clustermap.Member) bool { return !isVoter[member.Name] }))]
}

// listCandidates returns the healthy stable members of the zones with the fewest Raft voters, oldest first.
// With acceptsDemoted, any working disk qualifies: a third Raft voter cannot delay a quorum of two.
func (l *Leader) listCandidates(zoneCounts map[string]int, acceptsDemoted bool) (best []*clustermap.Member) {
	demotedZones := clustermap.ListDemotedCoordinatorZones(l.getMap().Members)
	for member := range l.getMap().ListStableMembers() {
		if len(best) > 0 && zoneCounts[member.Zone] > zoneCounts[best[0].Zone] {
			continue
		}
		isDraining := member.Draining || l.leases.members[member.Incarnation].draining
		fillsZone := zoneCounts[member.Zone] == 0 && slices.Contains(demotedZones, member.Zone) && !member.Demotion.Has(clustermap.FailedDisk)
		// A saturated member may be about to be demoted as slow, and Raft's log would fill its link (D1).
		isLate := member.Demotion.DelaysQuorums() || member.Demotion.Has(clustermap.Saturated) && zoneCounts[member.Zone] > 0
		isEligible := !isLate || fillsZone || acceptsDemoted && !member.Demotion.Has(clustermap.FailedDisk)
		if !isDraining && isEligible && l.isRenewing(member.Incarnation) && l.coordinator.State.Coordinators.Current.FindByName(member.Name) == nil {
			if len(best) > 0 && zoneCounts[member.Zone] < zoneCounts[best[0].Zone] {
				best = nil
			}
			best = append(best, member)
		}
	}
	return best
}
