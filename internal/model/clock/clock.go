// Package clock defines time as the protocol packages see it. It never reads
// the system clock, so that the simulator can supply its own.
package clock

import "time"

const (
	// MaxJump is the largest change of the difference between a node's two clocks
	// that leaves it synchronized (T3).
	MaxJump = time.Second
	// MaxUnreportedJump is the same for a jump forward that no reported suspend explains. It
	// may be a suspend that a hypervisor hides, by which new deadlines would be early.
	MaxUnreportedJump = 2 * minSuspend
)

// Instant is one reading of a node's two clocks, and of cluster time. Timeouts
// use Monotonic, leases use Monotonic and Wall, and every deadline that is
// stored or sent uses Cluster. See docs/protocol/time.md.
type Instant struct {
	// Monotonic is the time since an arbitrary origin. It never decreases, no time
	// daemon changes its rate, and it may stand still while the machine is suspended.
	Monotonic time.Duration
	// Wall is the time since the Unix epoch. It may be wrong, and jump in either direction.
	Wall time.Duration
	// Slew is the sum of the gradual corrections that Wall includes and Monotonic does not.
	Slew time.Duration
	// Suspended is the sum of the suspends that the kernel has reported. It omits
	// those that a hypervisor hides.
	Suspended time.Duration
	// Cluster is the cluster time since the Unix epoch. It may decrease. It is 0
	// in a machine's own readings, and while the node is unsynchronized (T3).
	Cluster time.Duration
	// IsAhead is set while Cluster is so far ahead of the members' wall clocks
	// that a client's absolute deadline would pass early (T7).
	IsAhead bool
}

// Add returns the instant that is duration later.
func (i Instant) Add(duration time.Duration) Instant {
	i.Monotonic += duration
	i.Wall += duration
	if i.IsSynchronized() {
		i.Cluster += duration
	}
	return i
}

// Before reports whether i precedes deadline on both clocks. A lease checked
// this way is voided by a suspend, which only the wall clock counts.
func (i Instant) Before(deadline Instant) bool {
	return i.Monotonic < deadline.Monotonic && i.Wall-i.Slew < deadline.Wall-deadline.Slew
}

// IsSynchronized reports whether i has a cluster time. Without one, a node must
// not create a deadline (T3).
func (i Instant) IsSynchronized() bool { return i.Cluster != 0 }

// UnixMilli returns the cluster time in milliseconds since the Unix epoch. It is
// 0 unless i is synchronized, so that no deadline has passed.
func (i Instant) UnixMilli() int64 { return i.Cluster.Milliseconds() }

// GetElapsedSince returns the time since earlier, with the suspends that the machine has counted.
func (i Instant) GetElapsedSince(earlier Instant) time.Duration {
	return i.Monotonic - earlier.Monotonic + i.Suspended - earlier.Suspended
}

// HasJumpedSince reports whether the two clocks have moved apart since earlier, by more than
// MaxJump or MaxUnreportedJump (T3).
func (i Instant) HasJumpedSince(earlier Instant) bool {
	elapsed := i.Monotonic - earlier.Monotonic
	jump := i.Wall - earlier.Wall - (i.Slew - earlier.Slew) - elapsed
	return max(jump, -jump) > MaxJump || jump-(i.Suspended-earlier.Suspended) > MaxUnreportedJump
}

// WithClusterTime returns i with the cluster time of reference, advanced by the
// elapsed time. It returns i unchanged if reference is unsynchronized, or if
// the clocks have jumped since (T3).
func (i Instant) WithClusterTime(reference Instant) Instant {
	if reference.IsSynchronized() && !i.HasJumpedSince(reference) {
		i.Cluster, i.IsAhead = reference.Cluster+i.GetElapsedSince(reference), reference.IsAhead
	}
	return i
}

// Clock is a source of instants that is safe for concurrent use.
type Clock interface {
	Now() Instant
}
