package watchdog

import (
	"sync/atomic"
	"time"
)

// StallDetector finds a call that does not return, among any number of concurrent
// ones, without reading a clock for each. New calls join the current generation,
// and a check starts the next one only when all calls of the previous have ended.
type StallDetector struct {
	generation atomic.Uint32
	callCounts [2]atomic.Int64

	// Only the goroutine that calls measureStall uses startedAt, the running time at which the current generation began.
	startedAt time.Duration
}

// BeginCall returns the argument of EndCall.
func (d *StallDetector) BeginCall() (generation uint32) {
	generation = d.generation.Load()
	d.callCounts[generation].Add(1)
	return generation
}

// EndCall follows BeginCall.
func (d *StallDetector) EndCall(generation uint32) { d.callCounts[generation].Add(-1) }

// measureStall returns a lower bound on the age of the oldest call in progress.
func (d *StallDetector) measureStall(runningTime time.Duration) time.Duration {
	if previous := 1 - d.generation.Load(); d.callCounts[previous].Load() <= 0 {
		d.startedAt = runningTime
		d.generation.Store(previous)
	}
	return runningTime - d.startedAt
}
