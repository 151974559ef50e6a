package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file selects the members that leave their replica sets at the first fault signal (D6). Every
// write waits for each member of its set, and a substitute needs no copy, so a wrong choice costs little.

const (
	// At most one in latenessDivisor members is out of its sets for lateness, so that one zone of three can be.
	latenessDivisor = 3
	// A report of an overdue sync counts after this fraction of OverdueSync.
	overdueDelayDivisor = 5
	// Overdue syncs count while at most one in overdueSyncDivisor members reports one.
	overdueSyncDivisor = 8
)

// lateness is the state of one member.
type lateness struct {
	// signalSince is 0 unless every comparison from then to the latest, at comparedAt, has shown a fault signal.
	signalSince, comparedAt time.Duration
	// overdueSince is 0 unless every renewal since then has reported an overdue sync.
	overdueSince time.Duration
	// isLasting is set if a signal of this demotion has lasted Config.MaxTransientDuration.
	isLasting bool
	hold
}

func (l *lateness) recordSignal(isShown bool, now time.Duration) {
	if l.signalSince, l.comparedAt = cmp.Or(l.signalSince, now), now; !isShown {
		l.signalSince = 0
	}
}

func (l *lateness) recordOverdueSync(isOverdue bool, now time.Duration) {
	if l.overdueSince = cmp.Or(l.overdueSince, now); !isOverdue {
		l.overdueSince = 0
	}
}

// delaysWrites reports whether a member shows a signal that counts for its sets, although it may not for its other roles (D10, D12).
func (s *memberState) delaysWrites() bool {
	roundTrips := &s.histories[roundTripResource]
	return roundTrips.isLate() || s.histories[diskResource].isLate() || s.saturation.timer.hasLasted(roundTrips.minDuration) || s.isStalling
}

// UpdateLateness marks the members that delay writes, those that have been silent longest first. Call it in each tick.
func (d *Detector) UpdateLateness(now, lease time.Duration) {
	var candidates []*memberState
	freeCount, countsOverdueSyncs := len(d.stableMembers)/latenessDivisor, d.areOverdueSyncsRare(now)
	for _, state := range d.stableMembers {
		current := &state.lateness
		isLate := d.showsLateness(state, countsOverdueSyncs, now, lease)
		hasLasted := state.isStalling || state.histories[roundTripResource].timer.duration >= d.config.MaxTransientDuration
		current.isLasting = hasLasted || current.isLasting && current.isActive(now)
		// An overload hides the signal, just when its sets can least afford the member.
		isLate = isLate || current.isLasting && current.isActive(now) && d.IsOverloaded(now) && d.canSpareDemotedMembers
		// Among transient signals, a relapse would take long to count (D10).
		if extraHold := transientHoldFactor * state.histories[roundTripResource].minDuration; isLate && extraHold > 0 && state.demotion.Has(roundTripReasons) {
			current.endsAt = max(current.endsAt, now+d.config.LatenessHold+extraHold)
		}
		switch {
		case state.demotion.Has(clustermap.Slow | clustermap.SlowDisk | clustermap.FailedDisk | clustermap.Saturated):
			freeCount-- // It has left its sets for that reason.
		case current.isActive(now):
			if freeCount--; isLate {
				current.prolong(now)
			}
		case isLate:
			candidates = append(candidates, state)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *memberState) int { return cmp.Compare(a.confirmedAt, b.confirmedAt) })
	for _, state := range candidates[:min(len(candidates), max(freeCount, 0))] {
		state.lateness.begin(d.config.LatenessHold, now)
	}
}

// areOverdueSyncsRare reports whether other members have faster disks. Those that share a disk or a saturated host stall together.
func (d *Detector) areOverdueSyncsRare(now time.Duration) bool {
	overdueCount := 0
	for _, state := range d.stableMembers {
		if state.report.IsSyncOverdue {
			overdueCount++
		}
	}
	return overdueCount <= max(1, len(d.stableMembers)/overdueSyncDivisor) && 2*d.usualSyncDelay <= d.config.OverdueSync && !d.IsOverloaded(now)
}

// showsLateness reports whether a member has a fault signal that neither one short pause
// nor the start of an overload, which some members show first, explains.
func (d *Detector) showsLateness(state *memberState, countsOverdueSyncs bool, now, lease time.Duration) bool {
	current := &state.lateness
	if silence := now - state.confirmedAt; silence >= lease/2 {
		// Without an excuse of its own it is about to be expelled, and after a power cut so are its substitutes.
		return silence >= lease && state.hasRenewed && !state.isInWidespreadSilence && state.excusedUntil >= state.confirmedAt+lease/2
	}
	// An overdue sync waits briefly for the reports of any members that have stalled with it.
	return current.signalSince != 0 && current.comparedAt >= current.signalSince+d.config.LatenessDelay ||
		countsOverdueSyncs && current.overdueSince != 0 && now >= current.overdueSince+d.config.OverdueSync/overdueDelayDivisor+state.histories[diskResource].minDuration
}

// IsLate reports whether the member should be in no open replica set (D6).
func (d *Detector) IsLate(incarnation clustermap.Incarnation, now time.Duration) bool {
	state := d.byIncarnation[incarnation]
	return state != nil && state.lateness.isActive(now)
}
