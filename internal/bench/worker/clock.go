package worker

import (
	"context"
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// LocalClockUncertainty bounds the difference between Clocks on one machine.
const LocalClockUncertainty = 20 * time.Microsecond

// Clock reads the cluster clock: the monotonic clock of the first machine.
type Clock struct {
	origin time.Time
	// originReading is the cluster clock's reading at origin.
	originReading time.Duration
}

// NewClock returns a clock that is offset ahead of this machine's monotonic
// clock. Go hides that clock's origin, so NewClock finds it from the tightest
// of many paired readings, and Now then needs no system call.
func NewClock(offset time.Duration) (Clock, error) {
	var clock Clock
	shortest := time.Duration(math.MaxInt64)
	for range 200 {
		var reading unix.Timespec
		before := time.Now()
		if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading); err != nil {
			return clock, err
		}
		if elapsed := time.Since(before); elapsed < shortest {
			shortest = elapsed
			clock = Clock{origin: before, originReading: time.Duration(reading.Nano()) - elapsed/2 + offset}
		}
	}
	return clock, nil
}

// Now returns the current reading.
func (c Clock) Now() time.Duration { return c.originReading + time.Since(c.origin) }

// SleepUntil waits until the clock reaches deadline, or returns the cause of the end of ctx.
func (c Clock) SleepUntil(ctx context.Context, deadline time.Duration) error {
	timer := time.NewTimer(deadline - c.Now())
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
