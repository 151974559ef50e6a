package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// roundTripReasons are the demotions that round trips can cause.
const roundTripReasons = clustermap.Slow | clustermap.Saturated | clustermap.Late

// FaultSignals holds the reasons for a demotion that the latest reports show.
type FaultSignals map[clustermap.Incarnation]clustermap.Demotion

// observation summarizes what its observers report about one member. A faulty zone is an
// end of five ninths of all links. So the best observation must agree, which neither a
// slow observer nor one bad link can raise.
type observation struct {
	// delays has every observer's median, and peaks its longest recent round trip.
	delays, peaks sortedDelays
	// hasFastLink is set if some observer measures little more than its link's baseline.
	hasFastLink bool
}

// sortedDelays has one measurement of each observer, in ascending order.
type sortedDelays []time.Duration

func (s *sortedDelays) add(delay time.Duration) {
	index, _ := slices.BinarySearch(*s, delay)
	*s = slices.Insert(*s, index, delay)
}

// getMedian returns the lower of two, and 0 for none.
func (s sortedDelays) getMedian() time.Duration {
	if len(s) == 0 {
		return 0
	}
	return s[(len(s)-1)/2]
}

// exceed reports whether most observers measure more than limit, and none under half of it.
// The medians of a throttled member vary, and the lowest of three is often just below limit.
func (s sortedDelays) exceed(limit time.Duration) bool {
	return len(s) >= minObserverCount && s.getMedian() > limit && s[0] > limit/2
}

// CompareReports finds the slow members and disks (D2), and updates the overload signal (D4).
func (d *Detector) CompareReports(now, lease time.Duration) FaultSignals {
	interval := min(now-d.comparedAt, lease)
	d.comparedAt = now
	d.collectObservations()
	// The stable members carry the load of all, so they are compared only with each other (M26).
	usualRoundTrip, areStableLate := summarizeRoundTrips(d.stableMembers)
	overallRoundTrip, areAllLate := summarizeRoundTrips(d.members)
	if d.usualRoundTrip = usualRoundTrip; areStableLate || areAllLate {
		d.RecordOverload(now, lease)
	}
	d.updateUsualDiskDelays()
	for _, state := range d.stableMembers {
		d.recordWeakSignal(state, roundTripResource, d.hasSlowRoundTrips(state, slowDelayFactor, overallRoundTrip), state.observed.delays.getMedian(), interval, now)
		diskDelay := max(state.report.SyncDelay, state.report.ReadDelay)
		d.recordWeakSignal(state, diskResource, d.hasSlowDisk(state, slowDelayFactor) || state.report.IsSyncOverdue, diskDelay, interval, now)
	}
	d.updateMinDurations(roundTripResource, now)
	d.updateMinDurations(diskResource, now)
	d.markLoadedMembers(now)
	d.updateStalls(interval, now)

	signals := FaultSignals{}
	for _, state := range d.members {
		factor := time.Duration(slowDelayFactor)
		// An overload must not restore a demoted member, which would be demoted again after it. But while
		// writes lack a copy or a zone without that member, it stays demoted only by the usual limits.
		if slowReasons := state.demotion & (clustermap.Slow | clustermap.SlowDisk); d.IsOverloaded(now) && (slowReasons == 0 || d.canSpareDemotedMembers) {
			factor, signals[state.incarnation] = overloadDelayFactor, slowReasons
		}
		isSlow := d.hasSlowRoundTrips(state, factor, overallRoundTrip) && !d.isExplainedByZoneLoad(state)
		roundTrips, disk := &state.histories[roundTripResource], &state.histories[diskResource]
		if roundTrips.timer.recordSignal(isSlow, interval, d.config.getMaxSignalDuration()); roundTrips.isConfirmed() {
			signals[state.incarnation] |= clustermap.Slow
		}
		if !state.isStable {
			continue // It has no disk.
		}
		if disk.timer.recordSignal(d.hasSlowDisk(state, factor), interval, d.config.getMaxSignalDuration()); disk.isConfirmed() {
			signals[state.incarnation] |= clustermap.SlowDisk
		}
		if state.report.IsDiskFailed {
			// Its last sync must not demote it as slow once it works again.
			signals[state.incarnation] = signals[state.incarnation]&^clustermap.SlowDisk | clustermap.FailedDisk
		}
	}
	d.updateSaturation(interval, now, lease)
	d.updateSlowHolders(interval, now, lease)
	d.recordHandoverDelays(max(usualRoundTrip, overallRoundTrip), interval)
	for _, state := range d.members {
		state.lateness.recordSignal(signals[state.incarnation] != 0 || state.delaysWrites(), now)
	}
	return signals
}

func (d *Detector) updateUsualDiskDelays() {
	var syncDelays, readDelays []time.Duration
	for _, state := range d.stableMembers {
		if state.report.SyncDelay > 0 && !state.demotion.Has(clustermap.SlowDisk) {
			syncDelays = append(syncDelays, state.report.SyncDelay)
		}
		if state.report.ReadDelay > 0 {
			readDelays = append(readDelays, state.report.ReadDelay)
		}
	}
	// In an idle cluster only a demoted member syncs, so the others' last delay must serve.
	d.usualSyncDelay = cmp.Or(findUsualDelay(syncDelays), d.usualSyncDelay)
	// A reader also waits for a processor after each read, so the minimum rises in an overload too.
	d.usualReadDelay = max(findUsualDelay(readDelays), SlowRead/slowDelayFactor)
}

// hasSlowRoundTrips compares an ephemeral member with all others, whose usual round trip is overallRoundTrip.
func (d *Detector) hasSlowRoundTrips(state *memberState, factor, overallRoundTrip time.Duration) bool {
	compared, comparedRoundTrip := d.stableMembers, d.usualRoundTrip
	if !state.isStable {
		compared, comparedRoundTrip = d.members, overallRoundTrip
	}
	return state.observed.delays.exceed(max(d.config.SlowRoundTrip, factor*comparedRoundTrip)) && state.observed.delays.exceed(factor*findUsualRoundTripWithout(state, compared))
}

func (d *Detector) hasSlowDisk(state *memberState, factor time.Duration) bool {
	return d.usualSyncDelay > 0 && state.report.SyncDelay > max(d.config.SlowSync, factor*d.usualSyncDelay) || state.report.ReadDelay > factor*d.usualReadDelay
}

// ListEvidence returns the latest measurements of a member, and the usual ones, as attributes for a log.
func (d *Detector) ListEvidence(incarnation clustermap.Incarnation) []any {
	state := d.byIncarnation[incarnation]
	if state == nil {
		return nil
	}
	return []any{
		"round_trips", state.observed.delays, "usual_round_trip", d.usualRoundTrip, "peaks", state.observed.peaks,
		"sync", state.report.SyncDelay, "usual_sync", d.usualSyncDelay, "read", state.report.ReadDelay, "usual_read", d.usualReadDelay,
	}
}

// summarizeRoundTrips returns the usual round trip of members, and whether most of them answer late.
func summarizeRoundTrips(members []*memberState) (usualRoundTrip time.Duration, areMostLate bool) {
	var roundTrips []time.Duration
	lateCount := 0
	for _, state := range members {
		if observed := state.observed; len(observed.delays) > 0 {
			if roundTrips = append(roundTrips, observed.delays[0]); len(observed.delays) >= minObserverCount && !observed.hasFastLink {
				lateCount++
			}
		}
	}
	return findUsualDelay(roundTrips), lateCount > 0 && 2*lateCount >= len(members)
}

// findUsualRoundTripWithout ignores what observer has measured. At the start of an overload, the member whose report is
// oldest would otherwise be the only one that no observer finds fast. In a larger cluster it observes too few for that.
func findUsualRoundTripWithout(observer *memberState, members []*memberState) time.Duration {
	if len(members) > 3*len(observer.report.RoundTrips) {
		return 0
	}
	var roundTrips []time.Duration
	for _, state := range members {
		delays := state.observed.delays
		if len(delays) > 1 && slices.ContainsFunc(observer.report.RoundTrips, func(own RoundTrip) bool { return own.Peer == state.incarnation && own.Delay == delays[0] }) {
			delays = delays[1:]
		}
		if len(delays) > 0 {
			roundTrips = append(roundTrips, delays[0])
		}
	}
	return findUsualDelay(roundTrips)
}

// collectObservations also notes the suspected members. It ignores reports about expelled
// ones, which outlast them by a renewal.
func (d *Detector) collectObservations() {
	for _, state := range d.members {
		state.observed, state.isSuspected = observation{}, false
	}
	for _, observer := range d.members {
		for _, peer := range observer.report.Unreachable {
			if state := d.byIncarnation[peer]; state != nil {
				state.isSuspected = true
			}
		}
		for _, roundTrip := range observer.report.RoundTrips {
			if state := d.byIncarnation[roundTrip.Peer]; state != nil {
				observed := &state.observed
				observed.delays.add(roundTrip.Delay)
				observed.peaks.add(roundTrip.Peak)
				observed.hasFastLink = observed.hasFastLink || !d.config.showsQueue(roundTrip.Delay, roundTrip.Baseline)
			}
		}
	}
}

// findUsualDelay returns the highest of delays without their upper third, so that one zone
// of three can be slow. It returns 0 for a single delay, and sorts delays.
func findUsualDelay(delays []time.Duration) time.Duration {
	if len(delays) < 2 {
		return 0
	}
	slices.Sort(delays)
	return delays[len(delays)*2/3-1]
}
