package node

import (
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/support/nonblocking"
	"github.com/roamkv/roamkv/internal/support/timesync"
)

// systemClock implements clock.Clock with the operating system's clocks.
type systemClock struct {
	origin         time.Time
	slewFilter     *clock.SlewFilter
	suspendCounter *clock.SuspendCounter
	// wallOffset is an injected error, in nanoseconds.
	wallOffset *atomic.Int64
	// injectedSynchronization, unless it holds nil, replaces the answer of the kernel.
	injectedSynchronization *atomic.Pointer[bool]
}

func newSystemClock() systemClock {
	timesync.IsSynchronized() // The first call may fork, which must not delay a renewal.
	rawOrigin := readRawClock()
	filter := &clock.SlewFilter{ReadRaw: func() time.Duration { return readRawClock() - rawOrigin }}
	origin := time.Now()
	counter := &clock.SuspendCounter{
		ReadMonotonic: func() time.Duration { return time.Since(origin) },
		ReadBootTime:  func() time.Duration { return readBootTime(origin) },
	}
	return systemClock{origin, filter, counter, new(atomic.Int64), new(atomic.Pointer[bool])}
}

func (c systemClock) isWallClockSynchronized() bool {
	if injected := c.injectedSynchronization.Load(); injected != nil {
		return *injected
	}
	return timesync.IsSynchronized()
}

func readRawClock() time.Duration { return readClock(unix.CLOCK_MONOTONIC_RAW) }

func readClock(clockID int32) time.Duration {
	var now unix.Timespec
	if err := nonblocking.ReadClock(clockID, &now); err != nil {
		panic(fmt.Sprintf("node: read clock %d: %v", clockID, err))
	}
	return time.Duration(now.Nano())
}

// getElapsed costs half as much as Now. It includes slews, so it suits only local
// timeouts, and must not be compared with a result of Now.
func (c systemClock) getElapsed() time.Duration { return time.Since(c.origin) }

// Now implements clock.Clock.
func (c systemClock) Now() clock.Instant {
	now := time.Now()
	slewed := clock.Instant{Monotonic: now.Sub(c.origin), Wall: time.Duration(now.UnixNano() + c.wallOffset.Load())}
	instant := c.slewFilter.Apply(slewed)
	instant.Suspended = c.suspendCounter.GetTotal(slewed)
	return instant
}
