package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file selects the members that shed work (B10). It reads the same round trips as the
// search for slow members, but acts sooner and in an overload too: a saturated member
// gives up only roles that move without a copy, so a wrong choice costs little.

const (
	// A member is saturated above saturationFactor times the usual round trip, and minSaturationFactor
	// times SlowRoundTrip. Lower limits mark members of an evenly overloaded cluster (journal/design/saturation.md).
	saturationFactor, minSaturationFactor = 8, 5
	// At most one in saturationDivisor members sheds work, which adds a third to that of the others.
	saturationDivisor = 4
)

// saturation is the state of one member.
type saturation struct {
	// lateSince is 0 unless its round trips have been late in every comparison since then.
	lateSince time.Duration
	timer     signalTimer
	hold
}

// updateSaturation marks the members whose round trips have been far above the usual one
// for SaturationDelay, the slowest first.
func (d *Detector) updateSaturation(interval, now, lease time.Duration) {
	maxRoundTrip := max(minSaturationFactor*d.config.SlowRoundTrip, saturationFactor*d.usualRoundTrip)
	var candidates []*memberState
	freeCount := len(d.stableMembers) / saturationDivisor
	for _, state := range d.stableMembers {
		current := &state.saturation
		isShown := state.observed.delays.exceed(maxRoundTrip) && !d.isExplainedByZoneLoad(state)
		current.timer.recordSignal(isShown, interval, d.config.getMaxSignalDuration())
		if current.timer.hasLasted(confirmationFactor * state.histories[roundTripResource].minDuration) {
			current.lateSince = cmp.Or(current.lateSince, now)
		} else {
			current.lateSince = 0
		}
		isLate := current.lateSince != 0 && now >= current.lateSince+d.config.SaturationDelay
		switch {
		case state.demotion.Has(clustermap.Slow): // It has shed the same roles, and more.
			current.endsAt = min(current.endsAt, now)
			freeCount--
		case current.isActive(now):
			if freeCount--; isLate {
				current.prolong(now)
			}
		case isLate && now-state.confirmedAt < lease/2: // The expulsion of a silent member must not wait for another map.
			candidates = append(candidates, state)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *memberState) int {
		return cmp.Compare(b.observed.delays[0], a.observed.delays[0])
	})
	for _, state := range candidates[:min(len(candidates), max(freeCount, 0))] {
		state.saturation.begin(d.config.SaturationHold, now)
	}
}

// IsSaturated reports whether the member should shed work (B10).
func (d *Detector) IsSaturated(incarnation clustermap.Incarnation, now time.Duration) bool {
	state := d.byIncarnation[incarnation]
	return state != nil && state.saturation.isActive(now)
}
