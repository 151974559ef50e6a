package membership

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
	"github.com/roamkv/roamkv/internal/protocol/health"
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
		return former
	}
	return &leaseTable{
		term: term, members: map[clustermap.Incarnation]*lease{}, detector: health.NewDetector(config),
		confirmedAt: now, maxUnconfirmedTime: leaseDuration / renewalsPerLease,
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
func (d *leader) getLeaseDuration() time.Duration { return d.coordinator.state.getMaxLeaseDuration() }

func (d *leader) getTableTime() time.Duration {
	sinceRound := d.layer.now.Monotonic - d.leases.confirmedAt
	return d.leases.confirmedTime + min(sinceRound, d.leases.maxUnconfirmedTime)
}

// synchronizeLeases makes the table list exactly the members. It assumes that an
// unlisted member was granted a lease just now (M3), and adds extension to that lease.
func (d *leader) synchronizeLeases(extension time.Duration) {
	current := d.getMap()
	d.leases.detector.SetMembers(current.Members, d.getTableTime(), extension)
	maps.DeleteFunc(d.leases.members, func(incarnation clustermap.Incarnation, _ *lease) bool {
		return !current.IsMember(incarnation)
	})
	for _, member := range current.Members {
		if d.leases.members[member.Incarnation] == nil {
			d.leases.members[member.Incarnation] = &lease{renewedAt: d.getTableTime() + extension, awaitsFirstRenewal: extension > 0}
		}
	}
}

// isRenewing reports whether a member is in good standing and has renewed recently.
func (d *leader) isRenewing(incarnation clustermap.Incarnation) bool {
	entry := d.leases.members[incarnation]
	return entry != nil && entry.hasRenewed && entry.removalReason == 0 && d.getTableTime()-entry.renewedAt < d.getLeaseDuration()/2
}

// isResponsive reports whether others may depend on a member to pass on a map quickly.
func (d *leader) isResponsive(member *clustermap.Member) bool {
	return d.isRenewing(member.Incarnation) && !member.Demotion.ExcludesHomes()
}

func (d *leader) handleLeaseRequest(fromAddress string, request *leaseRequest) {
	current := d.getMap()
	grant := pendingGrant{request.Incarnation, request.SentAt, fromAddress, request.Origin, d.layer.now.Monotonic, d.rounds.started + 1}
	entry := d.leases.members[request.Incarnation]
	if entry != nil && request.Leaving {
		entry.removalReason, entry.relinquished = clustermap.ReasonLeft, true
	}
	if entry == nil || entry.removalReason != 0 {
		d.sendLeaseReply(&grant, 0)
		return
	}
	d.recordHealth(entry, request)
	entry.renewedAt, entry.hasRenewed = d.getTableTime(), true
	entry.draining = entry.draining || request.Draining
	entry.decommissioning = entry.decommissioning || request.Decommissioning
	entry.epoch = max(entry.epoch, request.Epoch)
	entry.time.Update(request.Time, request.SentAt, grant.receivedAt)
	d.inheritAvailability(request)
	entry.awaitsFirstRenewal = false
	d.planner.RecordLogReport(request.Incarnation, &request.Logs)
	for _, report := range request.Reports {
		if int(report.Partition) < len(current.Partitions) {
			d.planner.RecordSync(current, request.Incarnation, report.Partition, report.ConfigNumber, report.Blocked)
		}
	}
	if len(d.rounds.grants) < maxPendingRounds*len(current.Members) {
		d.rounds.grants = append(d.rounds.grants, grant)
	}
}

func (d *leader) startRound() {
	if d.rounds.started-d.rounds.finished < maxPendingRounds {
		d.rounds.started++
		d.noteMissingCheckpoint()
		d.coordinator.node.ReadIndex(binary.BigEndian.AppendUint64(nil, d.rounds.started))
	}
}

// finishRound grants the requests that arrived before an applied round began (M2).
func (d *leader) finishRound(context []byte) {
	if d.rounds.finished = binary.BigEndian.Uint64(context); d.stopIfForked() {
		return
	}
	d.leases.confirmedTime, d.leases.confirmedAt = d.getTableTime(), d.layer.now.Monotonic
	d.leases.maxUnconfirmedTime = d.getLeaseDuration() / renewalsPerLease
	d.layer.noteLeaderContact()
	d.time.Advance(d.layer.expulsions.entries)
	count := 0
	for ; count < len(d.rounds.grants) && d.rounds.grants[count].round <= d.rounds.finished; count++ {
		grant := &d.rounds.grants[count]
		if entry := d.leases.members[grant.incarnation]; entry != nil && entry.removalReason == 0 {
			d.layer.stats.LeaseGrants++
			d.leases.detector.RecordGrant(grant.incarnation, d.getTableTime(), d.layer.now.Monotonic-grant.receivedAt)
			d.sendLeaseReply(grant, d.coordinator.state.getGrantDuration())
		}
	}
	d.rounds.grants = slices.Delete(d.rounds.grants, 0, count)
}

func (d *leader) sendLeaseReply(grant *pendingGrant, duration time.Duration) {
	var clusterTime clustertime.Grant
	if duration > 0 {
		clusterTime = d.time.BuildGrant(grant.receivedAt)
	}
	d.layer.host.Send(grant.replyTo, &leaseReply{
		Incarnation: grant.incarnation, SentAt: grant.sentAt, Duration: duration, Origin: grant.origin,
		Assessment: d.leases.detector.Assess(grant.incarnation, d.getTableTime()),
		Leader:     d.getInfo(), Epoch: d.getMap().Epoch, RegistryIndex: d.layer.discovery.registry.Index, Time: clusterTime,
		AvailableSince: d.layer.reportAvailability(clusterTime.Time),
	})
}

// getExpiryCutoff returns the table time up to which every lease has expired, even
// on a slow clock.
func (d *leader) getExpiryCutoff() time.Duration {
	return d.getTableTime() - time.Duration(float64(d.getLeaseDuration())*(1+d.layer.config.MaxClockDrift))
}

// listDepartures returns the members that may be removed, because they can hold
// no lease (M3, M9), and those that have begun to drain.
func (d *leader) listDepartures() (removed, draining, decommissioning []clustermap.Incarnation) {
	cutoff := d.getExpiryCutoff()
	for _, member := range d.getMap().Members {
		switch entry := d.leases.members[member.Incarnation]; {
		case entry.relinquished || entry.removalReason != 0 && entry.renewedAt <= cutoff:
			removed = append(removed, member.Incarnation)
		case entry.draining && entry.decommissioning && !member.Decommissioning:
			draining, decommissioning = append(draining, member.Incarnation), append(decommissioning, member.Incarnation)
		case entry.draining && !member.Draining:
			draining = append(draining, member.Incarnation)
		}
	}
	return removed, draining, decommissioning
}
