package ownership

import (
	"math/bits"
	"time"
)

const (
	firstLatencyBound = 62500 * time.Nanosecond
	// LatencyBoundCount makes the last bound of a LatencyHistogram 8.192 s.
	LatencyBoundCount = 18
)

// LatencyHistogram counts durations in buckets whose bounds double.
type LatencyHistogram struct {
	// Counts is not cumulative. Its last element has no upper bound.
	Counts [LatencyBoundCount + 1]uint64
	// SumSeconds is not a time.Duration, which a busy node could overflow.
	SumSeconds float64
}

// GetLatencyBound returns the inclusive upper bound of a bucket.
func GetLatencyBound(index int) time.Duration { return firstLatencyBound << index }

func (h *LatencyHistogram) addDuration(duration time.Duration) {
	index := bits.Len64(uint64(max(duration-1, 0) / firstLatencyBound))
	h.Counts[min(index, LatencyBoundCount)]++
	h.SumSeconds += duration.Seconds()
}

// recordLatency uses the time of the current event, so it reads no clock.
func (l *Layer) recordLatency(t *task) {
	duration := l.now.Monotonic - t.submittedAt
	switch request := t.request; {
	case request.Action == Acquire:
		l.stats.AcquireLatency.addDuration(duration)
	case request.Action == Execute && len(request.Operations) > 0:
		l.stats.ExecuteLatency.addDuration(duration)
	}
}
