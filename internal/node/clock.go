package node

import (
	"time"

	"github.com/roamkv/roamkv/internal/clock"
)

// systemClock implements clock.Clock with the operating system's clocks.
type systemClock struct {
	origin time.Time
}

// getElapsed returns the monotonic part of Now, at half its cost.
func (c systemClock) getElapsed() time.Duration { return time.Since(c.origin) }

// Now implements clock.Clock.
func (c systemClock) Now() clock.Instant {
	now := time.Now()
	return clock.Instant{Monotonic: now.Sub(c.origin), Wall: time.Duration(now.UnixNano())}
}
