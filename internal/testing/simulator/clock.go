package simulator

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
)

// wallOrigin is the true wall time at the start of a run.
const wallOrigin = 1_800_000_000 * time.Second

// machineClock is a machine's view of the simulated time.
type machineClock struct {
	scheduler *scheduler
	// drift is the relative error of both clocks' rate.
	drift float64
	// wallSkew is the error of the wall clock apart from drift.
	wallSkew time.Duration
	// lowestSkew and highestSkew span the arguments of setSkew.
	lowestSkew, highestSkew time.Duration
	// monotonicOffset is arbitrary, and falls with every suspend.
	monotonicOffset time.Duration
	// suspendedAt is the elapsed time at which a suspend in progress began.
	suspendedAt time.Duration
	isSuspended bool
	// suspendedTime is the total duration of the suspends that have ended.
	suspendedTime time.Duration
}

func (c *machineClock) setSkew(skew time.Duration) {
	c.wallSkew, c.lowestSkew, c.highestSkew = skew, min(c.lowestSkew, skew), max(c.highestSkew, skew)
}

func (c *machineClock) getElapsed() time.Duration {
	now := c.scheduler.now
	return now + time.Duration(float64(now)*c.drift)
}

// Now implements clock.Clock.
func (c *machineClock) Now() clock.Instant {
	elapsed := c.getElapsed()
	instant := clock.Instant{Monotonic: c.monotonicOffset + elapsed, Wall: wallOrigin + c.wallSkew + elapsed}
	if c.isSuspended {
		instant.Monotonic = c.monotonicOffset + c.suspendedAt
	}
	return instant
}

// suspend stops the monotonic clock, as Linux does when a machine sleeps.
func (c *machineClock) suspend() { c.isSuspended, c.suspendedAt = true, c.getElapsed() }

func (c *machineClock) resume() {
	if c.isSuspended {
		c.isSuspended = false
		duration := c.getElapsed() - c.suspendedAt
		c.monotonicOffset -= duration
		c.suspendedTime += duration
	}
}
