package health

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file finds the members that stall again and again (D12), as under a hypervisor or a CPU quota. Most of their
// round trips are prompt, so the median misses them, but each stall delays all writes of their sets.

// updateStalls compares the peaks of the round trips. In an overload those are queues.
func (d *Detector) updateStalls(interval, now time.Duration) {
	var lowestPeaks []time.Duration
	for _, state := range d.stableMembers {
		if peaks := state.observed.peaks; len(peaks) > 0 {
			lowestPeaks = append(lowestPeaks, peaks[0])
		}
	}
	limit, minDuration := max(d.config.SlowRoundTrip, slowDelayFactor*findUsualDelay(lowestPeaks)), d.config.MaxTransientDuration
	for _, state := range d.stableMembers {
		isShown := state.observed.peaks.exceed(limit) && !d.isExplainedByZoneLoad(state) && !d.IsOverloaded(now)
		state.stallTimer.recordSignal(isShown, interval, minDuration*3/2)
		state.isStalling = state.stallTimer.duration >= minDuration || state.demotion.Has(clustermap.Late) && state.stallTimer.duration >= minDuration/2
	}
}
