package health

import (
	"math"
	"time"
)

// This file tells a slow member from one with a transient delay (D10). In a busy cluster, a garbage collection, a burst or a
// hypervisor delays now one member and now another. A demotion would come after that delay, and pass its work to the next.

const (
	// A transient signal is remembered for transientMemoryFactor times Config.MaxTransientDuration.
	transientMemoryFactor = 8
	// A signal must last all of Config.MaxTransientDuration once the square root of the
	// member count, and at least minTransientCount, have had transient ones.
	minTransientCount = 3
	// The time of a signal counts once for each Config.PingInterval in the round trip, up to maxSignalWeight times.
	maxSignalWeight = 4
	// A member loses more than its sets only once its signal has lasted confirmationFactor times as long,
	// since leaving them may be enough, and each move of a home costs a rebuild.
	confirmationFactor = 2
	// A member is late for longer by transientHoldFactor times what its next signal would have to last.
	transientHoldFactor = 2
)

// resource is what a fault signal concerns. Delays of round trips say nothing about the disks, so each has its own transients.
type resource int

const (
	roundTripResource resource = iota
	diskResource
	resourceCount
)

// signalTimer rises with the time for which a fault signal shows, and otherwise falls, so that a short gap resets nothing.
type signalTimer struct {
	isShown  bool
	duration time.Duration
}

func (t *signalTimer) recordSignal(isShown bool, interval, maxDuration time.Duration) {
	if t.isShown = isShown; isShown {
		t.duration = min(t.duration+interval, maxDuration)
	} else {
		t.duration = max(t.duration-interval, 0)
	}
}

// hasLasted is false unless the signal showed in the latest comparison.
func (t *signalTimer) hasLasted(minDuration time.Duration) bool {
	return t.isShown && t.duration >= minDuration
}

// getMaxSignalDuration leaves a margin above the longest time that a signal must last.
func (c *Config) getMaxSignalDuration() time.Duration {
	return (confirmationFactor + 1) * c.MaxTransientDuration
}

// signalHistory describes one resource of a member.
type signalHistory struct {
	// weakTimer follows the lowest limits of D2, also in an overload, and timer the limits that apply.
	weakTimer, timer signalTimer
	// transientUntil ends the memory of the last signal that began while the member had its roles. It is 0 once that has proved lasting.
	transientUntil time.Duration
	// minDuration is how long a signal must last before it counts.
	minDuration time.Duration
}

func (h *signalHistory) beginTransient(config *Config, now time.Duration) {
	h.transientUntil = now + transientMemoryFactor*config.MaxTransientDuration
}

// isLate reports whether the signal counts for D6, and isConfirmed whether it does for D3.
func (h *signalHistory) isLate() bool { return h.timer.hasLasted(h.minDuration) }
func (h *signalHistory) isConfirmed() bool {
	return h.timer.hasLasted(confirmationFactor * h.minDuration)
}

// weighInterval lets the signal of a congested member (B5) count sooner, since its sets commit almost nothing meanwhile.
func (d *Detector) weighInterval(state *memberState, interval time.Duration) time.Duration {
	weight := time.Duration(1)
	for weight < maxSignalWeight && state.observed.delays.exceed((weight+1)*d.config.PingInterval) {
		weight++
	}
	return weight * interval
}

// recordWeakSignal takes the result of each comparison by the lowest limits.
func (d *Detector) recordWeakSignal(state *memberState, kind resource, isShown bool, interval, now time.Duration) {
	history := &state.histories[kind]
	if isShown && !history.weakTimer.isShown && !state.demotion.ExcludesSets() {
		history.beginTransient(&d.config, now)
	}
	history.weakTimer.recordSignal(isShown, interval, d.config.getMaxSignalDuration())
	if history.weakTimer.hasLasted(d.config.MaxTransientDuration) {
		history.transientUntil = 0
	}
}

// updateMinDurations gives each member a time in proportion to the other members with transient signals, apart from
// one, which may be a second fault. Those of its own zone do not count while they still show, because they may have one cause.
func (d *Detector) updateMinDurations(now time.Duration) {
	for kind := range resourceCount {
		isTransient := func(state *memberState) bool { return now < state.histories[kind].transientUntil }
		transientCount, shownCounts := 0, map[string]int{}
		for _, state := range d.stableMembers {
			if isTransient(state) {
				if transientCount++; state.histories[kind].weakTimer.isShown {
					shownCounts[state.zone]++
				}
			}
		}
		fullCount := max(minTransientCount, int(math.Sqrt(float64(len(d.stableMembers)))))
		for _, state := range d.members {
			history, otherCount := &state.histories[kind], transientCount-shownCounts[state.zone]
			if state.isStable && isTransient(state) && !history.weakTimer.isShown {
				otherCount--
			}
			history.minDuration = d.config.MaxTransientDuration * time.Duration(min(max(otherCount-1, 0), fullCount-1)) / time.Duration(fullCount-1)
		}
	}
}
