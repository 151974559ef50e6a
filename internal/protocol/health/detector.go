package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// Detector is the leader's judgement of the members. It is not safe for concurrent use.
//
// Each member has one deadline: a lease after the later of its last complete renewal and
// its last excuse. Excuses do not add up, and all end MaxSilence after that renewal:
//
//	Evidence                                    Counts
//	a starvation notice from its watcher        always
//	a heartbeat from its watcher                in an overload, or if it is demoted as slow
//	a heartbeat or renewal that says that it    for PeerTimeout, and if it is demoted as slow,
//	receives frames but no grant                until PeerTimeout after the last one
//	it has no watcher                           in an overload, for ten leases
//	over a tenth of the members are silent      for a lease, and until another of them returns
//
// The handshakes after many joins excuse like an overload.
// A lost machine has a watcher that sends nothing, so it gets no excuse however loaded the
// cluster is. All times are on a clock that stops while the leader itself is stalled (M3).
type Detector struct {
	config Config
	// members is in the order of the map. Only stableMembers have roles to give up, and count in majorities (M26).
	members, stableMembers []*memberState
	byIncarnation          map[clustermap.Incarnation]*memberState

	overloadedUntil, comparedAt time.Duration
	// These are what two thirds of the stable members achieve (D2).
	usualRoundTrip, usualSyncDelay, usualReadDelay time.Duration
	departures                                     []departure
	// connectedAt estimates when the members that have joined will have connected to each other.
	connectedAt time.Duration
	// canSpareDemotedMembers is set if the others can form full replica sets, in as many zones as all can.
	canSpareDemotedMembers bool
	// hasResignation is set if the latest ListFailures found a member in a minority.
	hasResignation bool
}

// memberState is what the leader knows about the health of one member.
type memberState struct {
	incarnation clustermap.Incarnation
	demotion    clustermap.Demotion
	report      Report
	zone        string
	isStable    bool

	hasRenewed, hasWatcher, isSuspected bool
	// isInherited is set if it has neither joined nor renewed in the leader's present term.
	isInherited bool
	// isSlow omits a demotion that came during an excused silence, because it may be an effect of that.
	isSlow bool
	// hasRejoinedSlow is set if an expulsion has not ended its slowness (D7).
	hasRejoinedSlow bool
	// confirmedAt is the last renewal which showed that the member also receives grants.
	renewedAt, confirmedAt time.Duration
	// grantDueAt is when its renewals should show the oldest unconfirmed grant, or 0.
	grantDueAt time.Duration
	// firstPauseAt is the first renewal since its last new grant that counted because of a pause, or 0.
	firstPauseAt time.Duration
	// excusedUntil is the end of the silence that does not count.
	excusedUntil time.Duration
	// isInWidespreadSilence is set from a silence of many members until its next complete renewal.
	isInWidespreadSilence bool
	// resignedAt is when its present resignation began to count, and starvedUntil
	// follows a starvation notice.
	resignedAt, starvedUntil time.Duration
	// blockingTime rises while it is too slow to hand its records over, and otherwise falls (D7).
	blockingTime time.Duration
	saturation   saturation
	lateness     lateness
	slowHolder   slowHolder
	// isStalling is set while stallTimer has reached Config.MaxTransientDuration, or half of it if the member is late (D12).
	isStalling bool
	stallTimer signalTimer
	histories  [resourceCount]signalHistory
	// hasZoneLoad is set while it has the work of many demoted members of its zone (D11).
	hasZoneLoad bool
	// observed is the result of the latest comparison.
	observed observation
}

// NewDetector returns a detector without members.
func NewDetector(config Config) *Detector { return &Detector{config: config} }

// SetMembers follows the map. A member that is new to the detector is silent from
// gracePeriod after now. With a gracePeriod, it has just joined.
func (d *Detector) SetMembers(members []clustermap.Member, now, gracePeriod time.Duration) {
	previous, previousStable := d.byIncarnation, d.stableMembers
	d.members, d.stableMembers, d.byIncarnation = d.members[:0], nil, make(map[clustermap.Incarnation]*memberState, len(members))
	for index := range members {
		member := &members[index]
		state := previous[member.Incarnation]
		if state == nil {
			state = &memberState{incarnation: member.Incarnation, confirmedAt: now + gracePeriod, report: Report{IsDiskFailed: member.Demotion.Has(clustermap.FailedDisk), DiskSpace: member.DiskSpace}}
			state.isInherited = gracePeriod == 0
			state.hasRejoinedSlow = member.GetProcess() != member.Incarnation && member.Demotion.Has(clustermap.Slow)
			if member.Demotion.Has(clustermap.Saturated) {
				state.saturation.begin(d.config.SaturationHold, now) // An earlier leader's hold begins anew.
			}
			if member.Demotion.Has(clustermap.Late) {
				state.lateness.begin(d.config.LatenessHold, now)
				state.stallTimer.duration = d.config.MaxTransientDuration // Stalls would take longer than that hold to show again.
			}
			if member.Demotion.Has(roundTripReasons) {
				state.histories[roundTripResource].beginTransient(&d.config, now)
				state.histories[roundTripResource].maxDelay = d.config.PingInterval // The earlier leader had the measurement.
			}
			if gracePeriod > 0 {
				// A node whose round trip exceeds a lease would otherwise be expelled after every join.
				state.grantDueAt = now + d.config.PeerTimeout
				d.connectedAt = min(max(d.connectedAt, now)+d.config.PingInterval/2, now+d.config.ConnectionTimeout)
			}
		}
		state.demotion, state.zone = member.Demotion, member.Zone
		state.hasRejoinedSlow = state.hasRejoinedSlow && member.Demotion.Has(clustermap.Slow)
		state.isSlow = member.Demotion.Has(clustermap.Slow) && (state.isSlow || state.excusedUntil <= state.confirmedAt)
		d.members, d.byIncarnation[member.Incarnation] = append(d.members, state), state
		if state.isStable = member.IsStable(); state.isStable {
			d.stableMembers = append(d.stableMembers, state)
		}
	}
	d.recordDepartures(previousStable, now)
	d.canSpareDemotedMembers = canSpareDemotedMembers(members)
}

func canSpareDemotedMembers(members []clustermap.Member) bool {
	zones, healthyZones, healthyCount := map[string]bool{}, map[string]bool{}, 0
	for index := range members {
		member := &members[index]
		if !member.IsStable() {
			continue
		}
		if zones[member.Zone] = true; !member.Demotion.DelaysQuorums() {
			healthyZones[member.Zone] = true
			healthyCount++
		}
	}
	return healthyCount >= clustermap.ReplicaCount && len(healthyZones) >= min(len(zones), clustermap.MaxZoneCount)
}

// BeginTerm follows the leader's re-election. Its clock has stood still meanwhile, so earlier renewals only seem recent.
func (d *Detector) BeginTerm() {
	for _, state := range d.members {
		state.isInherited = true
	}
}

// ListUnconfirmed returns the stable members that have not renewed in the leader's term, or not for half of lease.
func (d *Detector) ListUnconfirmed(now, lease time.Duration) (incarnations []clustermap.Incarnation) {
	for _, state := range d.stableMembers {
		if state.isInherited || now-state.confirmedAt >= lease/2 {
			incarnations = append(incarnations, state.incarnation)
		}
	}
	return incarnations
}

// Renewal is what the leader learns from a member's request for a lease.
type Renewal struct {
	Report Report
	// HasNewGrant says that the member has received a grant since the last renewal that arrived.
	HasNewGrant bool
	// HasWatcher says that the heartbeats of its exit watcher arrive.
	HasWatcher bool
	// IsReceiving is as in RecordHeartbeat.
	IsReceiving bool
}

// RecordRenewal takes the report of a member. A renewal that lacks an overdue grant counts
// as silence, because its sender receives nothing (M3).
func (d *Detector) RecordRenewal(incarnation clustermap.Incarnation, renewal Renewal, now, lease time.Duration) {
	state := d.byIncarnation[incarnation]
	// After a pause, the member may renew before it reads the grant.
	wasPaused := state.hasRenewed && now-state.renewedAt >= lease/2
	if renewal.HasNewGrant {
		state.grantDueAt, state.firstPauseAt = 0, 0
	} else if wasPaused && now >= state.grantDueAt {
		// Renewals that pass through only one of several relays resemble a series of pauses.
		if state.firstPauseAt = cmp.Or(state.firstPauseAt, now); now-state.firstPauseAt < d.config.PeerTimeout {
			state.grantDueAt = 0
		}
	}
	if !state.report.IsInMinority {
		state.resignedAt = now
	}
	state.isInherited = false
	state.lateness.recordOverdueSync(renewal.Report.IsSyncOverdue, now)
	state.report, state.renewedAt, state.hasRenewed, state.hasWatcher = renewal.Report, now, true, renewal.HasWatcher
	if state.grantDueAt != 0 && now >= state.grantDueAt {
		if renewal.IsReceiving { // The watcher's connection may be stalled, or there may be no watcher.
			d.RecordHeartbeat(incarnation, true, now)
		}
		return
	}
	state.confirmedAt, state.isSlow = now, state.demotion.Has(clustermap.Slow)
	if state.isInWidespreadSilence {
		state.isInWidespreadSilence = false
		for _, other := range d.members {
			if other.isInWidespreadSilence {
				d.excuseSilence(other, min(now, other.confirmedAt+2*lease))
			}
		}
	}
}

// RecordGrant notes a grant, for which a round trip to the coordinators took roundDuration.
func (d *Detector) RecordGrant(incarnation clustermap.Incarnation, now, roundDuration time.Duration) {
	state := d.byIncarnation[incarnation]
	state.grantDueAt = cmp.Or(state.grantDueAt, now+2*roundDuration)
}

// RecordStarvation notes that a member uses the CPU, but that its membership layer does not run (M14).
func (d *Detector) RecordStarvation(incarnation clustermap.Incarnation, now time.Duration) {
	if state := d.byIncarnation[incarnation]; state != nil {
		state.starvedUntil = now + d.config.MaxSilence
		d.excuseSilence(state, now)
	}
}

// RecordHeartbeat notes that a member's membership layer runs. Unless queues can explain
// its silence, its connections have failed, which is no excuse (M14). A resignation says that they have.
//
// A queue takes PeerTimeout to show as an overload or a demotion. Until then it explains only the
// silence of a member that isReceiving frames. A full queue also drops packets, and TCP's retransmission
// timeouts then stall all connections of a slow member for longer than a lease.
func (d *Detector) RecordHeartbeat(incarnation clustermap.Incarnation, isReceiving bool, now time.Duration) {
	switch state := d.byIncarnation[incarnation]; {
	case state == nil || state.report.IsInMinority:
	case isReceiving && state.demotion.Has(clustermap.Slow):
		d.excuseSilence(state, now+d.config.PeerTimeout)
	case d.expectsDelays(now) || state.isSlow:
		d.excuseSilence(state, now)
	case isReceiving:
		d.excuseSilence(state, min(now, state.confirmedAt+d.config.PeerTimeout))
	}
}

// excuseSilence postpones an expulsion, which is always safe. It grants no lease.
func (d *Detector) excuseSilence(state *memberState, until time.Duration) {
	state.excusedUntil = max(state.excusedUntil, min(until, state.confirmedAt+d.config.MaxSilence))
}

// Failure is a member to which the leader must stop granting leases.
type Failure struct {
	Incarnation clustermap.Incarnation
	Reason      clustermap.Reason
	// IsWidespread is set if many members were silent at once, which says little about this one (D5).
	IsWidespread bool
}

// ListFailures returns the members that have been silent for timeout, which is a lease and
// its margin, the slow owners, and those whose resignations count. It skips those for which isLeaving is true.
func (d *Detector) ListFailures(now, timeout time.Duration, isLeaving func(clustermap.Incarnation) bool) []Failure {
	var silent []*memberState
	isSettled := true
	for _, state := range d.members {
		if isLeaving(state.incarnation) {
			isSettled = isSettled && !state.isStable
		} else if now-state.confirmedAt >= timeout/2 {
			silent, isSettled = append(silent, state), isSettled && !state.isStable
		}
	}
	isWidespread := len(silent) > max(1, len(d.members)/widespreadFractionDivisor) || countStable(silent) > max(1, len(d.stableMembers)/widespreadFractionDivisor)
	for _, state := range silent {
		if isWidespread {
			state.isInWidespreadSilence = true
			d.excuseSilence(state, state.confirmedAt+timeout)
		}
		// A member that has not renewed with this leader may be its dead predecessor.
		if d.expectsDelays(now) && state.hasRenewed && !state.hasWatcher {
			d.excuseSilence(state, min(now, state.confirmedAt+unverifiedDelayLeases*timeout))
		}
	}
	return slices.Concat(d.listSlowOwners(isLeaving), listSilentMembers(silent, now, timeout), d.listResignations(isSettled, now, timeout))
}

func countStable(members []*memberState) (stableCount int) {
	for _, state := range members {
		if state.isStable {
			stableCount++
		}
	}
	return stableCount
}

// listSilentMembers lets the members that failed together leave in one epoch.
func listSilentMembers(silent []*memberState, now, timeout time.Duration) (failures []Failure) {
	getSilence := func(state *memberState) time.Duration { return now - max(state.confirmedAt, state.excusedUntil) }
	if !slices.ContainsFunc(silent, func(state *memberState) bool { return getSilence(state) >= timeout }) {
		return nil
	}
	for _, state := range silent {
		if now-state.confirmedAt >= timeout && getSilence(state) >= timeout/2 {
			failures = append(failures, Failure{state.incarnation, clustermap.ReasonSilent, state.isInWidespreadSilence})
		}
	}
	return failures
}

// listResignations accepts those that have outlasted the longest interval between two tests (M8).
// A starved member's must last MaxSilence, because its control loop may run while the readers of its connections do not.
//
// A member may be in a minority only because it lacks a peer that is worse off. So only those
// with the most failing links leave, and every resignation starts again unless the membership
// is settled, with no stable member silent or leaving. A member that has not tested all of its links
// may lack as many, so a resignation also waits for those tests, for up to MaxSilence.
func (d *Detector) listResignations(isSettled bool, now, timeout time.Duration) (failures []Failure) {
	var resigning []*memberState
	maxFailingCount, hasUntestedLinks := 0, false
	for _, state := range d.members {
		maxFailingCount, hasUntestedLinks = max(maxFailingCount, state.report.FailingLinkCount), hasUntestedLinks || state.isStable && state.report.HasUntestedLinks
		// A member that lacks most links resigns once they have timed out.
		if state.report.IsInMinority || d.LacksMostLinks(state.incarnation) {
			resigning = append(resigning, state)
		}
	}
	d.hasResignation = slices.ContainsFunc(resigning, func(state *memberState) bool { return state.report.IsInMinority })
	worst := slices.DeleteFunc(slices.Clone(resigning), func(state *memberState) bool { return state.report.FailingLinkCount < maxFailingCount })
	if !isSettled || !d.leavesMajority(resigning, countStable(worst)) {
		for _, state := range resigning {
			state.resignedAt = now
		}
	}
	for _, state := range worst {
		duration, isCertain := state.renewedAt-state.resignedAt, now >= state.starvedUntil && !hasUntestedLinks
		if state.report.IsInMinority && (duration >= d.config.MaxSilence || duration >= timeout*maxBackoffFactor/testsPerLease && isCertain) {
			failures = append(failures, Failure{Incarnation: state.incarnation, Reason: clustermap.ReasonUnreachable})
		}
	}
	return failures
}

// leavesMajority reports whether most stable members stay, if worstCount of them leave and then all of resigning
// that are still in a minority. Otherwise no majority would remain for them to rejoin.
func (d *Detector) leavesMajority(resigning []*memberState, worstCount int) bool {
	followerCount := 0
	for _, state := range resigning {
		if state.isStable && 2*(state.report.FailingLinkCount-worstCount) > len(d.stableMembers)-worstCount {
			followerCount++
		}
	}
	return 2*max(worstCount, followerCount) < len(d.stableMembers)
}

// LacksMostLinks reports whether a member has said that most of its direct links to stable members are failing.
func (d *Detector) LacksMostLinks(incarnation clustermap.Incarnation) bool {
	state := d.byIncarnation[incarnation]
	return state != nil && 2*state.report.FailingLinkCount > len(d.stableMembers)
}

// HasFailedDisk reports whether a member says so or is demoted for that, which follows later.
func (d *Detector) HasFailedDisk(incarnation clustermap.Incarnation) bool {
	state := d.byIncarnation[incarnation]
	return state != nil && (state.report.IsDiskFailed || state.demotion.Has(clustermap.FailedDisk))
}

// GetDiskSpace returns what the member has last reported, or else what the map showed.
func (d *Detector) GetDiskSpace(incarnation clustermap.Incarnation) clustermap.DiskSpace {
	return d.byIncarnation[incarnation].report.DiskSpace
}

// GetStoredBytes returns what the member has last reported as the size of its replicas.
func (d *Detector) GetStoredBytes(incarnation clustermap.Incarnation) int64 {
	return d.byIncarnation[incarnation].report.StoredBytes
}

// Assess returns what a grant tells the member.
func (d *Detector) Assess(incarnation clustermap.Incarnation, now time.Duration) Assessment {
	state := d.byIncarnation[incarnation]
	return Assessment{IsOverloaded: d.IsOverloaded(now), IsSuspected: state != nil && state.isSuspected, NeedsLinkTests: d.hasResignation}
}

// IsOverloaded reports whether most members have recently answered late (D4).
func (d *Detector) IsOverloaded(now time.Duration) bool { return now < d.overloadedUntil }

// RecordOverload begins or prolongs an overload.
func (d *Detector) RecordOverload(now, lease time.Duration) {
	d.overloadedUntil = now + overloadMemoryLeases*lease
}

// expectsDelays is also true while many new members connect to each other, at the pace of
// connectToPeers. Their first requests start all remaining handshakes at once, before
// their watchers have connected and before their links have baselines (M16).
func (d *Detector) expectsDelays(now time.Duration) bool {
	return d.IsOverloaded(now) || now+d.config.PeerTimeout < d.connectedAt
}
