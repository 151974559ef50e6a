// Package clock defines time as the protocol packages see it. It never reads
// the system clock, so that the simulator can supply its own.
package clock

import "time"

// Instant is one reading of a node's two clocks.
type Instant struct {
	// Monotonic is the time since an arbitrary origin. It never decreases, and
	// may stand still while the machine is suspended.
	Monotonic time.Duration
	// Wall is the time since the Unix epoch. It may jump in either direction.
	Wall time.Duration
}

// Add returns the instant that is duration later on both clocks.
func (i Instant) Add(duration time.Duration) Instant {
	return Instant{Monotonic: i.Monotonic + duration, Wall: i.Wall + duration}
}

// Before reports whether i precedes deadline on both clocks. A lease checked
// this way is voided by a suspend, which only the wall clock counts.
func (i Instant) Before(deadline Instant) bool {
	return i.Monotonic < deadline.Monotonic && i.Wall < deadline.Wall
}

// UnixMilli returns the wall time in milliseconds since the Unix epoch.
func (i Instant) UnixMilli() int64 { return i.Wall.Milliseconds() }

// Clock is a source of instants that is safe for concurrent use.
type Clock interface {
	Now() Instant
}
