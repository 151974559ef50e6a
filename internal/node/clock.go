package node

import (
	"time"

	"github.com/roamkv/roamkv/internal/clock"
)

// systemClock implements clock.Clock with the operating system's clocks.
type systemClock struct {
	origin time.Time
}

// Now implements clock.Clock.
func (c systemClock) Now() clock.Instant {
	now := time.Now()
	return clock.Instant{Monotonic: now.Sub(c.origin), Wall: time.Duration(now.UnixNano())}
}
