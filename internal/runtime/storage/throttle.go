package storage

import "time"

const (
	minThrottleRunTime = 50 * time.Microsecond
	throttlePauseTime  = time.Millisecond
	// maxThrottleDoublings makes a run as long as the runtime's time slice.
	maxThrottleDoublings = 8
)

// throttle spreads a compaction over time. The runtime preempts a goroutine only
// after 10 ms, and until then no other runs on its processor. See
// journal/design/overload.md.
type throttle struct {
	runTime  time.Duration
	runStart time.Time
}

// newThrottle doubles the run time for each half segment by which compaction is
// behind, so that it takes only the share of the processor that it needs.
func newThrottle(excessBytes, segmentBytes int64) throttle {
	doublings := min(max(2*excessBytes/segmentBytes, 0), maxThrottleDoublings)
	return throttle{runTime: minThrottleRunTime << doublings, runStart: time.Now()}
}

// pauseIfDue sleeps at the end of each run. runtime.Gosched would not do: the
// scheduler polls the network only when no goroutine is runnable.
func (t *throttle) pauseIfDue() {
	if time.Since(t.runStart) >= t.runTime {
		time.Sleep(throttlePauseTime)
		t.runStart = time.Now()
	}
}
