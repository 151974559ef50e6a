package node

import (
	"sync/atomic"
	"time"
)

// maxCheckInterval limits the time that one check counts, so that a pause of the
// whole process is not blamed on the calls that were in progress.
const maxCheckInterval = 2 * idleTickInterval

// stallDetector finds a call that does not return, among any number of concurrent
// ones, without reading a clock for each. New calls join the current generation,
// and a check starts the next one only when all calls of the previous have ended.
type stallDetector struct {
	generation atomic.Uint32
	callCounts [2]atomic.Int64

	// Only the goroutine that calls measureStall uses these fields.
	checkedAt, stallTime time.Duration
}

// beginCall returns the argument of endCall.
func (d *stallDetector) beginCall() (generation uint32) {
	generation = d.generation.Load()
	d.callCounts[generation].Add(1)
	return generation
}

func (d *stallDetector) endCall(generation uint32) { d.callCounts[generation].Add(-1) }

// measureStall returns a lower bound on the age of the oldest call in progress.
func (d *stallDetector) measureStall(now time.Duration) time.Duration {
	if previous := 1 - d.generation.Load(); d.callCounts[previous].Load() > 0 {
		d.stallTime += min(now-d.checkedAt, maxCheckInterval)
	} else {
		d.stallTime = 0
		d.generation.Store(previous)
	}
	d.checkedAt = now
	return d.stallTime
}
