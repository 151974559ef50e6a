package clock

import (
	"sync/atomic"
	"time"
)

// minSuspend is the shortest suspend that a SuspendCounter tells from the delay between two readings.
const minSuspend = 10 * time.Millisecond

// SuspendCounter computes Instant.Suspended (T4).
//
// Only CLOCK_BOOTTIME tells a suspend from a step of the wall clock, but Go needs a system
// call for it. So the counter reads it only after the wall clock has jumped.
//
// It is safe for concurrent use, and takes no lock.
type SuspendCounter struct {
	// ReadBootTime reads a clock that differs from ReadMonotonic only by counting suspends.
	ReadMonotonic, ReadBootTime func() time.Duration
	latest                      atomic.Pointer[suspendReading]
}

type suspendReading struct {
	// wallOffset and bootOffset are relative to the monotonic clock.
	wallOffset, bootOffset time.Duration
	total                  time.Duration
}

// GetTotal returns the sum of the suspends since its first call. now must be from ReadMonotonic and the wall clock.
func (c *SuspendCounter) GetTotal(now Instant) time.Duration {
	wallOffset := now.Wall - now.Monotonic
	for {
		latest := c.latest.Load()
		if latest != nil && (wallOffset-latest.wallOffset).Abs() < minSuspend {
			return latest.total
		}
		next := &suspendReading{wallOffset: wallOffset, bootOffset: c.readBootOffset()}
		if latest != nil {
			next.total = latest.total
			if suspend := min(next.bootOffset-latest.bootOffset, wallOffset-latest.wallOffset); suspend >= minSuspend {
				next.total += suspend
			}
		}
		if c.latest.CompareAndSwap(latest, next) {
			return next.total
		}
	}
}

// readBootOffset repeats a reading during which the thread was descheduled.
func (c *SuspendCounter) readBootOffset() time.Duration {
	for {
		before := c.ReadMonotonic()
		bootTime := c.ReadBootTime()
		if c.ReadMonotonic()-before < minSuspend/2 {
			return bootTime - before
		}
	}
}
