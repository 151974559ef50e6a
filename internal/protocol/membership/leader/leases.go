package leader

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
	"github.com/roamkv/roamkv/internal/protocol/health"
	"github.com/roamkv/roamkv/internal/protocol/membership/member"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

const (
	// joinGraceLeases is how many extra lease durations a new member has for its
	// first renewal.
	joinGraceLeases = 2
	// maxPendingRounds limits the ReadIndex rounds that await a quorum.
	maxPendingRounds = 64
)

// leaseTable is the leader's record of the members' leases.
//
// Its times are in table time, which passes with the monotonic clock but stops
// shortly after the last successful ReadIndex round. A leader that stalls or is
// cut off therefore sees no silence (M3). Table time never runs faster than the
// clock, so a lease that has expired in table time has really expired.
type leaseTable struct {
	term    uint64
	members map[clustermap.Incarnation]*lease
	// confirmedTime is the table time at confirmedAt, when the last round succeeded.
	confirmedTime, confirmedAt time.Duration
	// maxUnconfirmedTime is how far table time can pass confirmedTime. It changes only
	// together with that, because a rise in between would make table time jump.
	maxUnconfirmedTime time.Duration
	detector           *health.Detector
	// demotions outlasts a term with the table, or a coordinator's crash loop would prevent every demotion.
	demotions demotionTable
	// leftTokens has the join tokens of the members that have most recently left, oldest first (M7).
	leftTokens []uint64
}

// lease is what the leader knows about one member.
type lease struct {
	// renewedAt is no earlier than the start of any lease that the member holds.
	renewedAt       time.Duration
	hasRenewed      bool
	draining        bool
	decommissioning bool
	// awaitsFirstRenewal is set from a join that this leader admitted until the member renews.
	awaitsFirstRenewal bool
	// removalReason is set once the leader has stopped granting to the member.
	removalReason clustermap.Reason
	relinquished  bool
	// hasFailedWithOthers is set with removalReason if many members were silent (D5).
	hasFailedWithOthers bool
	time                clustertime.Sample
	// epoch is that of the newest map that the member has reported.
	epoch uint64
}

// newLeaseTable returns an empty table, or former if no other leader can have
// granted a lease since. The restart of another coordinator thus does not delay
// expulsions, although it forces an election (M6).
func newLeaseTable(config health.Config, term uint64, former *leaseTable, now, leaseDuration time.Duration) *leaseTable {
	if former != nil && former.term+1 == term {
		former.term = term
		former.detector.BeginTerm()
		return former
	}
	return &leaseTable{
		term: term, members: map[clustermap.Incarnation]*lease{}, detector: health.NewDetector(config),
		confirmedAt: now, maxUnconfirmedTime: leaseDuration / member.RenewalsPerLease,
		demotions: demotionTable{records: map[string]*demotionRecord{}},
	}
}

// pendingGrant is a lease request that awaits a ReadIndex round.
type pendingGrant struct {
	incarnation     clustermap.Incarnation
	sentAt          clock.Instant
	replyTo, origin string
	receivedAt      time.Duration
	// round is the first round that began after the request arrived.
	round uint64
}

// roundQueue batches lease requests into ReadIndex rounds (M2).
type roundQueue struct {
	started, finished uint64
	// grants is in order of arrival.
	grants []pendingGrant
}

// getLeaseDuration returns the longest lease that a member can hold.
func (l *Leader) getLeaseDuration() time.Duration { return l.coordinator.State.GetMaxLeaseDuration() }

func (l *Leader) getTableTime() time.Duration {
	sinceRound := l.member.Now.Monotonic - l.leases.confirmedAt
	return l.leases.confirmedTime + min(sinceRound, l.leases.maxUnconfirmedTime)
}

// synchronizeLeases makes the table list exactly the members. It assumes that an
// unlisted member was granted a lease just now (M3), and adds extension to that lease.
func (l *Leader) synchronizeLeases(extension time.Duration) {
	current := l.getMap()
	l.leases.detector.SetMembers(current.Members, l.getTableTime(), extension)
	maps.DeleteFunc(l.leases.members, func(incarnation clustermap.Incarnation, _ *lease) bool {
		return !current.IsMember(incarnation)
	})
	for _, member := range current.Members {
		if l.leases.members[member.Incarnation] == nil {
			l.leases.members[member.Incarnation] = &lease{renewedAt: l.getTableTime() + extension, awaitsFirstRenewal: extension > 0}
		}
	}
}

// isRenewing reports whether a member is in good standing and has renewed recently.
func (l *Leader) isRenewing(incarnation clustermap.Incarnation) bool {
	entry := l.leases.members[incarnation]
	return entry != nil && entry.hasRenewed && entry.removalReason == 0 && l.getTableTime()-entry.renewedAt < l.getLeaseDuration()/2
}

// isResponsive reports whether others may depend on a member to pass on a map quickly.
func (l *Leader) isResponsive(member *clustermap.Member) bool {
	return l.isRenewing(member.Incarnation) && !member.Demotion.ExcludesHomes()
}

func (l *Leader) handleLeaseRequest(fromAddress string, request *messages.LeaseRequest) {
	current := l.getMap()
	grant := pendingGrant{request.Incarnation, request.SentAt, fromAddress, request.Origin, l.member.Now.Monotonic, l.rounds.started + 1}
	entry := l.leases.members[request.Incarnation]
	if entry != nil && request.Leaving {
		l.recordLeftToken(request.Incarnation)
		entry.removalReason, entry.relinquished = clustermap.ReasonLeft, true
	}
	if entry != nil && l.withdrawsResignation(entry, request) {
		entry.removalReason = 0
	}
	if entry == nil || entry.removalReason != 0 {
		l.sendLeaseReply(&grant, 0)
		return
	}
	l.recordHealth(entry, request)
	entry.renewedAt, entry.hasRenewed = l.getTableTime(), true
	entry.draining = entry.draining || request.Draining
	entry.decommissioning = entry.decommissioning || request.Decommissioning
	entry.epoch = max(entry.epoch, request.Epoch)
	entry.time.Update(request.Time, request.SentAt, grant.receivedAt)
	l.member.InheritAvailability(request)
	entry.awaitsFirstRenewal = false
	l.planner.RecordLogReport(request.Incarnation, &request.Logs)
	l.recordLeaderlessEpoch(request.LeaderlessEpoch)
	l.recordFormat5Loss(request.Format5Loss)
	if request.HadEmptyDisk {
		l.planner.RecordEmptyStart(request.Incarnation)
	}
	l.planner.RecordDiskEpoch(request.Incarnation, request.DiskEpoch)
	for _, report := range request.Reports {
		if int(report.Partition) < len(current.Partitions) {
			l.planner.RecordSync(current, request.Incarnation, report.Partition, report.ConfigNumber, report.Blocked)
		}
	}
	if len(l.rounds.grants) < maxPendingRounds*len(current.Members) {
		l.rounds.grants = append(l.rounds.grants, grant)
	}
}

// StartRound begins a ReadIndex round, unless too many are pending (M2).
func (l *Leader) StartRound() {
	if l.rounds.started-l.rounds.finished < maxPendingRounds {
		l.rounds.started++
		l.noteMissingCheckpoint()
		l.coordinator.Node.ReadIndex(binary.BigEndian.AppendUint64(nil, l.rounds.started))
	}
}

// FinishRound grants the requests that arrived before an applied round began (M2).
func (l *Leader) FinishRound(context []byte) {
	if l.rounds.finished = binary.BigEndian.Uint64(context); l.stopIfForked() {
		return
	}
	l.leases.confirmedTime, l.leases.confirmedAt = l.getTableTime(), l.member.Now.Monotonic
	l.leases.maxUnconfirmedTime = l.getLeaseDuration() / member.RenewalsPerLease
	l.member.NoteLeaderContact()
	l.time.Advance(l.member.GetRecentExpulsions())
	count := 0
	for ; count < len(l.rounds.grants) && l.rounds.grants[count].round <= l.rounds.finished; count++ {
		grant := &l.rounds.grants[count]
		if entry := l.leases.members[grant.incarnation]; entry != nil && entry.removalReason == 0 {
			l.member.Counters.LeaseGrants++
			l.leases.detector.RecordGrant(grant.incarnation, l.getTableTime(), l.member.Now.Monotonic-grant.receivedAt)
			l.sendLeaseReply(grant, l.coordinator.State.GetGrantDuration())
		}
	}
	l.rounds.grants = slices.Delete(l.rounds.grants, 0, count)
}

func (l *Leader) sendLeaseReply(grant *pendingGrant, duration time.Duration) {
	var clusterTime clustertime.Grant
	if duration > 0 {
		clusterTime = l.time.BuildGrant(grant.receivedAt)
	}
	l.member.Host.Send(grant.replyTo, &messages.LeaseReply{
		Incarnation: grant.incarnation, SentAt: grant.sentAt, Duration: duration, Origin: grant.origin,
		Assessment: l.leases.detector.Assess(grant.incarnation, l.getTableTime()),
		Leader:     l.getInfo(), Epoch: l.getMap().Epoch, RegistryIndex: l.member.GetRegistry().Index, Time: clusterTime,
		AvailableSince: l.member.ReportAvailability(clusterTime.Time),
	})
}

// getExpiryCutoff returns the table time up to which every lease has expired, even
// on a slow clock.
func (l *Leader) getExpiryCutoff() time.Duration {
	return l.getTableTime() - time.Duration(float64(l.getLeaseDuration())*(1+l.member.Config.MaxClockDrift))
}

// awaitsFurtherExpiries reports whether a large cluster postpones the removals that are due, because others follow within
// a renewal's interval, as after the loss of a rack. Each map costs every member milliseconds, and no rebuild could end before the last (M3).
func (l *Leader) awaitsFurtherExpiries(cutoff time.Duration) bool {
	if l.getMap().GetSizeFactor() == 1 {
		return false
	}
	firstExpired, firstRemaining := cutoff, l.getTableTime()
	for _, entry := range l.leases.members {
		if entry.renewedAt > cutoff {
			firstRemaining = min(firstRemaining, entry.renewedAt)
		} else if entry.removalReason != 0 {
			firstExpired = min(firstExpired, entry.renewedAt)
		}
	}
	return firstRemaining <= firstExpired+l.getLeaseDuration()/(member.RenewalsPerLease-1)
}

// listDepartures returns the members that may be removed, because they can hold
// no lease (M3, M9), and those that have begun to drain.
func (l *Leader) listDepartures() (removed, draining, decommissioning []clustermap.Incarnation) {
	cutoff := l.getExpiryCutoff()
	isPostponed := l.awaitsFurtherExpiries(cutoff)
	for _, member := range l.getMap().Members {
		switch entry := l.leases.members[member.Incarnation]; {
		case entry.relinquished || entry.removalReason != 0 && entry.renewedAt <= cutoff && !isPostponed:
			removed = append(removed, member.Incarnation)
		case entry.draining && entry.decommissioning && !member.Decommissioning:
			draining, decommissioning = append(draining, member.Incarnation), append(decommissioning, member.Incarnation)
		case entry.draining && !member.Draining:
			draining = append(draining, member.Incarnation)
		}
	}
	return removed, draining, decommissioning
}
