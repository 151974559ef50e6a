package node

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/support/nonblocking"
)

// systemClock implements clock.Clock with the operating system's clocks.
type systemClock struct {
	origin     time.Time
	slewFilter *clock.SlewFilter
	// wallOffset is an injected error, in nanoseconds.
	wallOffset *atomic.Int64
}

func newSystemClock() systemClock {
	rawOrigin := readRawClock()
	filter := &clock.SlewFilter{ReadRaw: func() time.Duration { return readRawClock() - rawOrigin }}
	return systemClock{time.Now(), filter, new(atomic.Int64)}
}

func readRawClock() time.Duration {
	var now unix.Timespec
	if err := nonblocking.ReadClock(unix.CLOCK_MONOTONIC_RAW, &now); err != nil {
		panic("node: read CLOCK_MONOTONIC_RAW: " + err.Error())
	}
	return time.Duration(now.Nano())
}

// getElapsed costs half as much as Now. It includes slews, so it suits only local
// timeouts, and must not be compared with a result of Now.
func (c systemClock) getElapsed() time.Duration { return time.Since(c.origin) }

// Now implements clock.Clock.
func (c systemClock) Now() clock.Instant {
	now := time.Now()
	return c.slewFilter.Apply(clock.Instant{Monotonic: now.Sub(c.origin), Wall: time.Duration(now.UnixNano() + c.wallOffset.Load())})
}
