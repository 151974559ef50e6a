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
	// monotonicOffset is arbitrary.
	monotonicOffset time.Duration
	// suspendedAt is the elapsed time at which a suspend in progress began.
	suspendedAt time.Duration
	isSuspended bool
	// suspendedTime is the total duration of the suspends that have ended.
	suspendedTime time.Duration
	// bootedAt is the simulated time of the last power loss.
	bootedAt time.Duration

	slew clockSlew
	// filter belongs to the running process.
	filter *clock.SlewFilter
}

// clockSlew is the effect of a time daemon on both clocks.
type clockSlew struct {
	// The latest slew adds rate from startedAt to endsAt, and the earlier ones have added completed.
	rate                         float64
	startedAt, endsAt, completed time.Duration
	// limit bounds the magnitude of every result of getOffset so far.
	limit time.Duration
}

func (s *clockSlew) getOffset(now time.Duration) time.Duration {
	return s.completed + time.Duration(s.rate*float64(min(now, s.endsAt)-s.startedAt))
}

// beginSlew replaces any slew in progress. A suspend interrupts it.
func (c *machineClock) beginSlew(rate float64, duration time.Duration) {
	now := c.getRunningTime()
	c.slew = clockSlew{rate, now, now + duration, c.slew.getOffset(now), c.slew.limit}
	c.slew.limit = max(c.slew.limit, c.slew.getOffset(c.slew.endsAt).Abs())
}

// startProcess makes the monotonic clock continue from monotonic.
func (c *machineClock) startProcess(monotonic time.Duration) {
	c.resume()
	c.monotonicOffset = monotonic - c.getRunningTime()
	c.filter = &clock.SlewFilter{ReadRaw: c.readRaw}
}

func (c *machineClock) readRaw() time.Duration { return c.monotonicOffset + c.getRunningTime() }

// getRunningTime is getElapsed without the suspends.
func (c *machineClock) getRunningTime() time.Duration {
	if c.isSuspended {
		return c.suspendedAt - c.suspendedTime
	}
	return c.getElapsed() - c.suspendedTime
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
	instant := clock.Instant{Monotonic: c.readRaw(), Wall: wallOrigin + c.wallSkew + c.getElapsed()}
	if c.slew.limit == 0 {
		return instant
	}
	return c.filter.Apply(instant.Add(c.slew.getOffset(c.getRunningTime())))
}

func (c *machineClock) reboot() { c.bootedAt = c.scheduler.now }

// readBootClock includes slews and suspends, but no step.
func (c *machineClock) readBootClock() (bootID uint64, uptime time.Duration) {
	return uint64(c.bootedAt) + 1, c.getElapsed() + c.slew.getOffset(c.getRunningTime()) - c.bootedAt
}

// suspend stops the monotonic clock, as Linux does when a machine sleeps.
func (c *machineClock) suspend() { c.isSuspended, c.suspendedAt = true, c.getElapsed() }

func (c *machineClock) resume() {
	if c.isSuspended {
		c.isSuspended = false
		c.suspendedTime += c.getElapsed() - c.suspendedAt
	}
}
