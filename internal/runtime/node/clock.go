package node

import (
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
)

// systemClock implements clock.Clock with the operating system's clocks.
type systemClock struct {
	origin time.Time
	// wallOffset is an injected error, in nanoseconds.
	wallOffset *atomic.Int64
}

func newSystemClock() systemClock { return systemClock{time.Now(), new(atomic.Int64)} }

// getElapsed returns the monotonic part of Now, at half its cost.
func (c systemClock) getElapsed() time.Duration { return time.Since(c.origin) }

// Now implements clock.Clock.
func (c systemClock) Now() clock.Instant {
	now := time.Now()
	return clock.Instant{Monotonic: now.Sub(c.origin), Wall: time.Duration(now.UnixNano() + c.wallOffset.Load())}
}
