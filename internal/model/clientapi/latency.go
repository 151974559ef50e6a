package clientapi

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

// AddDuration counts duration in its bucket.
func (h *LatencyHistogram) AddDuration(duration time.Duration) {
	index := bits.Len64(uint64(max(duration-1, 0) / firstLatencyBound))
	h.Counts[min(index, LatencyBoundCount)]++
	h.SumSeconds += duration.Seconds()
}

// Add adds the counts of other.
func (h *LatencyHistogram) Add(other *LatencyHistogram) {
	for index, count := range other.Counts {
		h.Counts[index] += count
	}
	h.SumSeconds += other.SumSeconds
}

// GetLatencyBound returns the inclusive upper bound of a bucket.
func GetLatencyBound(index int) time.Duration { return firstLatencyBound << index }
