package health

import (
	"math"
	"slices"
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
	// delay is the latest measurement, and maxDelay the highest of the transient signals that are remembered.
	delay, maxDelay time.Duration
	// minDuration is how long a signal must last before it counts.
	minDuration time.Duration
}

func (h *signalHistory) beginTransient(config *Config, now time.Duration) {
	if now >= h.transientUntil {
		h.maxDelay = 0
	}
	h.transientUntil = now + transientMemoryFactor*config.MaxTransientDuration
}

// isLate reports whether the signal counts for D6, and isConfirmed whether it does for D3.
func (h *signalHistory) isLate() bool { return h.timer.hasLasted(h.minDuration) }
func (h *signalHistory) isConfirmed() bool {
	return h.timer.hasLasted(confirmationFactor * h.minDuration)
}

// recordWeakSignal takes the result of each comparison by the lowest limits, and the delay that it compared.
func (d *Detector) recordWeakSignal(state *memberState, kind resource, isShown bool, delay, interval, now time.Duration) {
	history := &state.histories[kind]
	if isShown && !history.weakTimer.isShown && !state.demotion.ExcludesSets() {
		history.beginTransient(&d.config, now)
	}
	if history.delay = delay; isShown {
		history.maxDelay = max(history.maxDelay, delay)
	}
	history.weakTimer.recordSignal(isShown, interval, d.config.getMaxSignalDuration())
	if history.weakTimer.hasLasted(d.config.MaxTransientDuration) {
		history.transientUntil = 0
	}
}

// updateMinDurations gives each member a time in proportion to the others with similar transient signals, apart from one, which may be a second fault.
func (d *Detector) updateMinDurations(kind resource, now time.Duration) {
	transients := slices.DeleteFunc(slices.Clone(d.stableMembers), func(state *memberState) bool { return now >= state.histories[kind].transientUntil })
	fullCount := max(minTransientCount, int(math.Sqrt(float64(len(d.stableMembers)))))
	for _, state := range d.members {
		history, similarCount := &state.histories[kind], 0
		for _, other := range transients {
			// The signals of one zone may have one cause, while they still show.
			transient := &other.histories[kind]
			isSeparate := other != state && (other.zone != state.zone || !transient.weakTimer.isShown)
			if isSeparate && slowDelayFactor*transient.maxDelay >= history.delay {
				if similarCount++; similarCount == fullCount {
					break
				}
			}
		}
		history.minDuration = d.config.MaxTransientDuration * time.Duration(max(similarCount-1, 0)) / time.Duration(fullCount-1)
	}
}
