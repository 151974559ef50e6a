package health

// This file keeps demotions from causing each other (D11). Every set takes one member of each zone, so the
// work of a demoted member goes to the others of its zone, and each further demotion would add to it.

// A zone is short of members once one in zoneShortageDivisor is out of its sets, which adds half to the work of the others.
const zoneShortageDivisor = 3

// markLoadedMembers finds the members that have the work of a third of their zone. It leaves out a
// zone whose demoted members are all still slow without their roles, since that may be slow as a whole.
func (d *Detector) markLoadedMembers() {
	type zoneCounts struct{ total, demoted, prompt int }
	byZone := map[string]zoneCounts{}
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

// isExplainedByZoneLoad reports whether the work of demoted members can explain the round trips of a member.
func (d *Detector) isExplainedByZoneLoad(state *memberState) bool {
	return state.hasZoneLoad && !state.observed.delays.exceed(max(d.config.PingInterval, overloadDelayFactor*d.usualRoundTrip))
}
