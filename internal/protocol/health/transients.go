package health

import "time"

// This file tells a slow member from one with a transient delay (D10). In a busy cluster, a garbage collection, a burst or a
// hypervisor delays now one member and now another. A demotion would come after that delay, and pass its work to the next.

const (
	// A transient signal is remembered for transientMemoryFactor times Config.MaxTransientDuration.
	transientMemoryFactor = 8
	// A signal must last all of Config.MaxTransientDuration once one in transientDivisor
	// members, and at least minTransientCount, have had transient ones.
	transientDivisor, minTransientCount = 8, 3
)

// resource is what a fault signal concerns. Delays of round trips say nothing about the disks, so each has its own transients.
type resource int

const (
	roundTripResource resource = iota
	diskResource
	resourceCount
)

// signalTimer rises with the time for which a fault signal shows, and otherwise falls, so that a short gap resets nothing.
type signalTimer struct{ duration time.Duration }

// recordSignal reports whether the signal shows, and has lasted minDuration.
func (t *signalTimer) recordSignal(config *Config, isShown bool, interval, minDuration time.Duration) bool {
	if !isShown {
		t.duration = max(t.duration-interval, 0)
		return false
	}
	t.duration = min(t.duration+interval, 2*config.MaxTransientDuration)
	return t.duration >= minDuration
}

// signalHistory describes one resource of a member.
type signalHistory struct {
	// weakTimer follows the lowest limits of D2, also in an overload, and timer the limits that apply.
	weakTimer, timer signalTimer
	isShown          bool
	// transientUntil ends the memory of the last signal that began while the member had its roles. It is 0 once that has proved lasting.
	transientUntil time.Duration
	// minDuration is how long a signal must last before it counts.
	minDuration time.Duration
}

func (h *signalHistory) beginTransient(config *Config, now time.Duration) {
	h.transientUntil = now + transientMemoryFactor*config.MaxTransientDuration
}

// recordWeakSignal takes the result of each comparison by the lowest limits.
func (d *Detector) recordWeakSignal(state *memberState, kind resource, isShown bool, interval, now time.Duration) {
	history := &state.histories[kind]
	if isShown && !history.isShown && !state.demotion.ExcludesSets() {
		history.beginTransient(&d.config, now)
	}
	history.isShown = isShown
	if history.weakTimer.recordSignal(&d.config, isShown, interval, d.config.MaxTransientDuration) {
		history.transientUntil = 0
	}
}

// updateMinDurations gives each member a time in proportion to the other members with transient signals. Those of its
// own zone do not count while they still show, because they may have one cause.
func (d *Detector) updateMinDurations(now time.Duration) {
	for kind := range resourceCount {
		isTransient := func(state *memberState) bool { return now < state.histories[kind].transientUntil }
		transientCount, shownCounts := 0, map[string]int{}
		for _, state := range d.stableMembers {
			if isTransient(state) {
				if transientCount++; state.histories[kind].isShown {
					shownCounts[state.zone]++
				}
			}
		}
		fullCount := max(minTransientCount, len(d.stableMembers)/transientDivisor)
		for _, state := range d.members {
			history, otherCount := &state.histories[kind], transientCount-shownCounts[state.zone]
			if state.isStable && isTransient(state) && !history.isShown {
				otherCount--
			}
			history.minDuration = d.config.MaxTransientDuration * time.Duration(min(otherCount, fullCount)) / time.Duration(fullCount)
		}
	}
}
