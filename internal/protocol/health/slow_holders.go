package health

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file finds the members that should hold no owner log (D13). All reads and writes of two other members wait for a holder,
// and a log moves without a copy or a rebuild. So neither an overload nor the load of its zone (D11) excuses it.

const (
	// minSlowHolderFactor times SlowRoundTrip is about the latency of a write that bypasses a stalled log (L3).
	minSlowHolderFactor = 3
	// Among transient signals, a holder's must last this fraction of the minimum duration of D10.
	holderDurationDivisor = 4
)

// slowHolder is the state of one member.
type slowHolder struct {
	timer signalTimer
	hold
}

func (d *Detector) updateSlowHolders(interval, now, lease time.Duration) {
	maxRoundTrip := max(minSlowHolderFactor*d.config.SlowRoundTrip, slowDelayFactor*d.usualRoundTrip)
	for _, state := range d.stableMembers {
		current := &state.slowHolder
		minDuration := max(d.config.LatenessDelay, state.histories[roundTripResource].minDuration/holderDurationDivisor)
		current.timer.recordSignal(state.observed.delays.exceed(maxRoundTrip), interval, minDuration)
		switch {
		case !current.timer.hasLasted(minDuration):
		case current.isActive(now):
			current.prolong(now)
		case now-state.confirmedAt < lease/2: // The expulsion of a silent member must not wait for another map.
			current.begin(d.config.SaturationHold, now)
		}
	}
}

// ListSlowHolders returns the members that should hold no log. Those that are still slow precede those that are only held back.
func (d *Detector) ListSlowHolders(now time.Duration) []clustermap.Incarnation {
	var slow, recovered []clustermap.Incarnation
	for _, state := range d.stableMembers {
		switch current := &state.slowHolder; {
		case !current.isActive(now):
		case current.timer.duration > 0:
			slow = append(slow, state.incarnation)
		default:
			recovered = append(recovered, state.incarnation)
		}
	}
	return append(slow, recovered...)
}
