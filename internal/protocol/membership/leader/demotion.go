package leader

import (
	"cmp"
	"maps"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/member"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

const (
	// minDemotingMemberCount is the smallest cluster in which a member can be compared with others.
	minDemotingMemberCount = 3
	// DemotionDivisor limits the demoted members to this fraction of all (D4). Slow members
	// have their own limit, which lets one zone of three be slow.
	DemotionDivisor     = 8
	slowDemotionDivisor = 3
	// maxFlappingBackoffFactor limits the back-off of a flapping member and the delay of its rejoin, in
	// multiples of DemotionBackoff. The first such delay is shorter by the same factor.
	maxFlappingBackoffFactor = 4
	// The back-off of a slow member grows by relapseFactor, at most twice. It may be slow only
	// under its roles, as with a CPU quota, and then each attempt to restore them delays others.
	relapseFactor = 8
	// DemotionMemoryFactor is how long the leader remembers a back-off after its
	// end, in the same unit.
	DemotionMemoryFactor = 16
	// persistenceFactor is how long a member is slow before others copy its partitions, in the same unit.
	persistenceFactor = 8
	// persistenceBytesPerSecond lengthens that time for a member that stores much, so that a copy costs little beside the slowness.
	persistenceBytesPerSecond = 10 << 20
	// crashLoopRestartCount restarts without a drain, each within the leader's memory, are a crash loop (D5).
	crashLoopRestartCount = 3

	slowReasons = clustermap.Slow | clustermap.SlowDisk
	// DetectorReasons begin and end by the timers of health.Detector.
	DetectorReasons = clustermap.Saturated | clustermap.Late
	// sharedLimitReasons delay no request, and so must not take the slot of a slow member (D4).
	sharedLimitReasons = clustermap.SlowDisk | clustermap.Flapping
)

// demotionRecord is the recent history of one node. It outlives incarnations.
type demotionRecord struct {
	// reasons is what the map should show, apart from DetectorReasons.
	reasons clustermap.Demotion
	// isStable selects the members with which it shares the limits of D4.
	isStable bool
	// faultDurations rise with the time for which a fault signal shows, and otherwise fall.
	faultDurations map[clustermap.Demotion]time.Duration
	// slowTime is how long this demotion has been confirmed for slowness, outside overloads.
	slowTime time.Duration
	// The demotion ends at confirmedAt plus backoff.
	confirmedAt, backoff time.Duration
	wasExpelled          bool
	// A node that has resigned, that never renewed, or that is expelled again while it is slow, stays out until rejoinAt (M8, D7).
	rejoinDelay, rejoinAt time.Duration
	// missedAdmission is set if the last incarnation never renewed.
	missedAdmission bool
	// restartCount counts the processes that followed a crash. The last joined with restartToken.
	restartCount int
	restartToken uint64
}

func (r *demotionRecord) endDemotion(reasons clustermap.Demotion) {
	if r.reasons &^= reasons; !r.reasons.Has(slowReasons) {
		r.reasons &^= clustermap.Persistent
	}
}

// addSlowTime decides when others copy the partitions of a slow member. Until then it only lacks the
// latest writes, which a substitute has, so a copy would add load and no redundancy (D1).
func (r *demotionRecord) addSlowTime(interval, maxSlowTime time.Duration) {
	if r.slowTime += interval; r.slowTime >= maxSlowTime {
		r.reasons |= clustermap.Persistent
	}
}

// demotionTable is the leader's state for D3 to D5. Its times are in lease table time.
type demotionTable struct {
	records       map[string]*demotionRecord
	reviewedAt    time.Duration
	wasOverloaded bool
}

func (l *Leader) getDemotionRecord(member *clustermap.Member) *demotionRecord {
	record := l.demotions.records[member.Name]
	if record == nil {
		// An earlier leader's demotion begins its back-off anew.
		record = &demotionRecord{reasons: member.Demotion &^ DetectorReasons, faultDurations: map[clustermap.Demotion]time.Duration{}, confirmedAt: l.getTableTime()}
		if record.reasons != 0 {
			record.backoff = l.member.Config.DemotionBackoff
		}
		l.demotions.records[member.Name] = record
	}
	record.isStable = member.IsStable()
	return record
}

// reviewDemotions runs once per renewal interval.
func (l *Leader) reviewDemotions() {
	table, now, interval := l.demotions, l.getTableTime(), l.getLeaseDuration()/member.RenewalsPerLease
	if now < table.reviewedAt+interval {
		return
	}
	table.reviewedAt = now
	found := l.compareReports()
	for _, member := range l.getMap().Members {
		if shown := found[member.Incarnation]; shown|member.Demotion != 0 || table.records[member.Name] != nil {
			record := l.getDemotionRecord(&member)
			if l.reviewMember(record, shown, interval); (record.reasons & shown).Has(slowReasons) && !l.IsOverloaded() {
				copyTime := time.Duration(l.leases.detector.GetStoredBytes(member.Incarnation)/persistenceBytesPerSecond) * time.Second
				record.addSlowTime(interval, max(persistenceFactor*l.member.Config.DemotionBackoff, copyTime))
			}
		}
	}
	maps.DeleteFunc(table.records, func(name string, record *demotionRecord) bool {
		isExpired := now > record.confirmedAt+record.backoff+DemotionMemoryFactor*l.member.Config.DemotionBackoff
		// A duration falls only while its node is a member.
		return isExpired && (len(record.faultDurations) == 0 || l.getMap().FindMemberByName(name) == nil)
	})
}

// reviewMember demotes for the fault signals that have lasted DemotionDelay, and ends a
// demotion that none has confirmed for the length of its back-off (D3).
func (l *Leader) reviewMember(record *demotionRecord, shown clustermap.Demotion, interval time.Duration) {
	delay := l.member.Config.DemotionDelay
	if l.getTableTime() >= record.confirmedAt+record.backoff {
		record.reasons, record.slowTime = 0, 0
	}
	// A partition may be waiting for any disk that works, so this reason has no back-off.
	record.reasons &^= clustermap.FailedDisk &^ shown
	for _, reason := range []clustermap.Demotion{clustermap.Slow, clustermap.SlowDisk, clustermap.FailedDisk} {
		switch duration := record.faultDurations[reason]; {
		case !shown.Has(reason) && duration <= interval:
			delete(record.faultDurations, reason)
		case !shown.Has(reason):
			record.faultDurations[reason] -= interval
		case duration < delay:
			record.faultDurations[reason] += interval
		case record.reasons.Has(reason) || l.reserveDemotion(record, reason, 0):
			l.demote(record, reason)
		}
	}
}

// demote begins or confirms a demotion. Each new one lengthens the back-off.
func (l *Leader) demote(record *demotionRecord, reason clustermap.Demotion) {
	switch base := l.member.Config.DemotionBackoff; {
	case record.reasons == 0 && reason.Has(slowReasons):
		record.backoff = min(max(base, relapseFactor*record.backoff), relapseFactor*relapseFactor*base)
	case record.reasons == 0 || reason == clustermap.Flapping:
		record.backoff = max(base, record.backoff, min(2*record.backoff, maxFlappingBackoffFactor*base))
	}
	record.reasons, record.confirmedAt = record.reasons|reason, l.getTableTime()
}

// reserveDemotion reports whether the limit allows one more member to be demoted
// for reason (D4). To that end it cuts short a back-off that has outlasted the candidate's own,
// so two members that relapse do not displace each other for ever. Ephemeral members neither raise
// the limit of the stable ones nor use it up (M26). joinerCount is 1 if the candidate is not yet a member.
func (l *Leader) reserveDemotion(candidate *demotionRecord, reason clustermap.Demotion, joinerCount int) bool {
	members := l.getMap().Members
	memberCount := len(members) + joinerCount
	if candidate.isStable {
		memberCount = l.getMap().CountStableMembers() + joinerCount
	}
	counted, limit := sharedLimitReasons, max(1, memberCount/DemotionDivisor)
	switch {
	case reason == clustermap.FailedDisk:
		return true
	case memberCount < minDemotingMemberCount:
		return false
	case reason == clustermap.Slow:
		counted, limit = reason, memberCount/slowDemotionDivisor
	}
	var recovered *demotionRecord
	for index := range members {
		if record := l.demotions.records[members[index].Name]; record != nil && record != candidate && record.isStable == candidate.isStable && record.reasons.Has(counted) {
			limit--
			if l.getTableTime() > record.confirmedAt+max(l.member.Config.DemotionBackoff, candidate.backoff) {
				recovered = record
			}
		}
	}
	if limit == 0 && recovered != nil {
		recovered.endDemotion(counted)
		limit++
	}
	return limit > 0
}

// followDemotions acts on a committed change, while the lease table still has its expelled members.
func (l *Leader) followDemotions(previous *clustermap.Map, change *messages.MapChange) {
	for _, incarnation := range change.Delta.Removed {
		switch member, entry := previous.FindMember(incarnation), l.leases.members[incarnation]; {
		case entry == nil:
		case entry.removalReason == clustermap.ReasonLeft:
			delete(l.demotions.records, member.Name)
		case entry.removalReason == clustermap.ReasonExited:
			record := l.getDemotionRecord(member)
			record.confirmedAt, record.missedAdmission = l.getTableTime(), false
		default:
			l.recordExpulsion(member, entry)
		}
	}
	for _, member := range change.Delta.Members {
		if before := cmp.Or(previous.FindMember(member.Incarnation), new(clustermap.Member)); before.Demotion != member.Demotion {
			attributes := []any{"name", member.Name, "reasons", member.Demotion.String()}
			l.member.Logger.Warn("demotion changed", append(attributes, l.leases.detector.ListEvidence(member.Incarnation)...)...)
		}
	}
}

// recordExpulsion prepares the demotion of a member's next incarnation, unless
// this is its first expulsion and a passing silence explains it (D5).
func (l *Leader) recordExpulsion(member *clustermap.Member, entry *lease) {
	isCutOff := entry.removalReason == clustermap.ReasonUnreachable || entry.awaitsFirstRenewal
	// A pause ends by itself, but a slow member would be as slow at once, and each of its rejoins adds work (D7).
	record := l.demotions.records[member.Name]
	if isCutOff || record != nil && record.wasExpelled && member.Demotion.Has(clustermap.Slow) {
		l.delayRejoin(l.getDemotionRecord(member))
	}
	if entry.hasFailedWithOthers {
		return // The expulsion says nothing about this member.
	}
	record = l.getDemotionRecord(member)
	if isCutOff || record.wasExpelled {
		l.demote(record, clustermap.Flapping)
	}
	clear(record.faultDurations)
	record.wasExpelled, record.confirmedAt, record.missedAdmission = true, l.getTableTime(), entry.awaitsFirstRenewal
}

// delayRejoin keeps an expelled node out, for twice as long as the last time.
func (l *Leader) delayRejoin(record *demotionRecord) {
	base := l.member.Config.DemotionBackoff
	record.rejoinDelay = min(max(2*record.rejoinDelay, base/maxFlappingBackoffFactor), maxFlappingBackoffFactor*base)
	record.confirmedAt, record.rejoinAt = l.getTableTime(), l.getTableTime()+record.rejoinDelay
}

func (l *Leader) mayRejoin(name string) bool {
	record := l.demotions.records[name]
	return record == nil || l.getTableTime() >= record.rejoinAt
}

// recordRestart ends the history of a node's process, and demotes a crash loop (D5).
func (l *Leader) recordRestart(record *demotionRecord, joinToken uint64) {
	previous := *record
	*record = demotionRecord{
		faultDurations: map[clustermap.Demotion]time.Duration{}, rejoinDelay: previous.rejoinDelay, restartCount: previous.restartCount + 1, restartToken: joinToken,
	}
	if record.restartCount >= crashLoopRestartCount {
		record.backoff = previous.backoff
		l.demote(record, clustermap.Flapping)
	}
}

// getJoinerDemotion returns the demotion with which a node joins. A process that
// missed its admission cannot be told from a new one, and so keeps its history.
func (l *Leader) getJoinerDemotion(request *messages.JoinRequest) clustermap.Demotion {
	record := l.demotions.records[request.Name]
	if record == nil {
		return 0
	}
	if !request.IsRejoin && !record.missedAdmission && request.Token != record.restartToken {
		l.recordRestart(record, request.Token)
	}
	record.isStable = !request.IsEphemeral
	for _, reasons := range []clustermap.Demotion{clustermap.Slow, sharedLimitReasons} {
		if record.reasons.Has(reasons) && !l.reserveDemotion(record, reasons, 1) {
			record.endDemotion(reasons)
		}
	}
	record.confirmedAt = l.getTableTime()
	return record.reasons
}

// listDemotionChanges returns the demotions that the map does not yet show.
func (l *Leader) listDemotionChanges() (changes map[clustermap.Incarnation]clustermap.Demotion) {
	current, now := l.getMap(), l.getTableTime()
	for index := range current.Members {
		member := &current.Members[index]
		reasons := member.Demotion &^ DetectorReasons
		if record := l.demotions.records[member.Name]; record != nil {
			reasons = record.reasons
		}
		if !reasons.Has(clustermap.Slow) && l.leases.detector.IsSaturated(member.Incarnation, now) {
			reasons |= clustermap.Saturated
		}
		if current.HasReplicaSets() && !reasons.ExcludesSets() && l.leases.detector.IsLate(member.Incarnation, now) {
			reasons |= clustermap.Late
		}
		if reasons.Has(DetectorReasons) && l.isKnownHealthy(member.Incarnation) {
			reasons &^= DetectorReasons
		}
		if reasons != member.Demotion {
			if changes == nil {
				changes = map[clustermap.Incarnation]clustermap.Demotion{}
			}
			changes[member.Incarnation] = reasons
		}
	}
	return changes
}
