package health

import (
	"slices"
	"time"
)

// This file keeps demotions from causing each other (D11). Every set takes one member of each zone, so the
// work of a demoted or lost member goes to the others of its zone, and each further demotion would add to it.

// A zone is short of members once one in zoneShortageDivisor is out of its sets, which adds half to the work of the others.
const zoneShortageDivisor = 3

// departure is a stable member that has left, and that no member of its zone has replaced.
type departure struct {
	zone string
	// forgottenAt follows the recovery of its records and copies.
	forgottenAt time.Duration
}

// recordDepartures follows SetMembers, before which the members were previous.
func (d *Detector) recordDepartures(previous []*memberState, now time.Duration) {
	wasMember := make(map[*memberState]bool, len(previous))
	for _, state := range previous {
		if wasMember[state] = true; d.byIncarnation[state.incarnation] == nil {
			d.departures = append(d.departures, departure{state.zone, now + transientMemoryFactor*d.config.MaxTransientDuration})
		}
	}
	for _, state := range d.stableMembers {
		if wasMember[state] {
			continue
		}
		if index := slices.IndexFunc(d.departures, func(left departure) bool { return left.zone == state.zone }); index >= 0 {
			d.departures = slices.Delete(d.departures, index, index+1)
		}
	}
}

// markLoadedMembers finds the members that have the work of a third of their zone. It leaves out a
// zone whose demoted members are all still slow without their roles, since that may be slow as a whole.
func (d *Detector) markLoadedMembers(now time.Duration) {
	// In an overload, a departure counts as a demoted member that is prompt.
	type zoneCounts struct{ total, demoted, prompt int }
	byZone := map[string]zoneCounts{}
	d.departures = slices.DeleteFunc(d.departures, func(left departure) bool { return now >= left.forgottenAt })
	if d.IsOverloaded(now) {
		for _, left := range d.departures {
			counts := byZone[left.zone]
			byZone[left.zone] = zoneCounts{counts.total + 1, counts.demoted + 1, counts.prompt + 1}
		}
	}
	for _, state := range d.stableMembers {
		counts := byZone[state.zone]
		if counts.total++; state.demotion.Has(roundTripReasons) {
			if counts.demoted++; !state.histories[roundTripResource].weakTimer.isShown && !state.isStalling {
				counts.prompt++
			}
		}
		byZone[state.zone] = counts
	}
	for _, state := range d.stableMembers {
		counts := byZone[state.zone]
		state.hasZoneLoad = counts.prompt > 0 && zoneShortageDivisor*counts.demoted >= counts.total && !state.demotion.Has(roundTripReasons)
	}
}

// isExplainedByZoneLoad reports whether the work of demoted or lost members can explain the round trips of a member.
func (d *Detector) isExplainedByZoneLoad(state *memberState) bool {
	return state.hasZoneLoad && !state.observed.delays.exceed(max(d.config.PingInterval, overloadDelayFactor*d.usualRoundTrip))
}
