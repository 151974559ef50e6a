package measure

import (
	"encoding/json"
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// The range of histograms. Shorter and longer latencies are clamped.
const (
	resolution = 16 * time.Nanosecond
	maxLatency = 10 * time.Minute
)

// Histogram counts latencies, infinite ones included. The zero value is empty.
type Histogram struct {
	// Finite is nil while it would be empty.
	Finite        *buckets `json:",omitempty"`
	InfiniteCount int64    `json:",omitempty"`
	// MaxFinite is exact.
	MaxFinite time.Duration `json:",omitempty"`
}

// buckets gives a hdrhistogram.Histogram a compact JSON form.
type buckets struct{ *hdrhistogram.Histogram }

func (b *buckets) MarshalJSON() ([]byte, error) {
	encoded, err := b.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	if err != nil {
		return nil, err
	}
	return json.Marshal(string(encoded))
}

func (b *buckets) UnmarshalJSON(text []byte) (err error) {
	var encoded string
	if err := json.Unmarshal(text, &encoded); err != nil {
		return err
	}
	b.Histogram, err = hdrhistogram.Decode([]byte(encoded))
	return err
}

// Infinite is the latency of an operation that never succeeded.
const Infinite = time.Duration(math.MaxInt64)

// The significant digits of histograms. The timeline has thousands of them.
const (
	fineDigits   = 2
	coarseDigits = 1
)

func (h *Histogram) addLatency(latency time.Duration, digitCount int) {
	if latency == Infinite {
		h.InfiniteCount++
		return
	}
	if h.Finite == nil {
		h.Finite = &buckets{hdrhistogram.New(int64(resolution), int64(maxLatency), digitCount)}
	}
	h.MaxFinite = max(h.MaxFinite, latency)
	_ = h.Finite.RecordValue(int64(min(max(latency, 0), maxLatency))) // fails only out of range
}

// Merge adds the latencies of other.
func (h *Histogram) Merge(other *Histogram) {
	h.InfiniteCount += other.InfiniteCount
	h.MaxFinite = max(h.MaxFinite, other.MaxFinite)
	switch {
	case other.Finite == nil:
	case h.Finite == nil:
		h.Finite = &buckets{other.Finite.Clone()}
	default:
		h.Finite.Merge(other.Finite.Histogram)
	}
}

// CountAll returns the number of latencies.
func (h *Histogram) CountAll() int64 {
	if h.Finite == nil {
		return h.InfiniteCount
	}
	return h.InfiniteCount + h.Finite.TotalCount()
}

// GetQuantile returns the latency at quantile, which may be Infinite. It is 0
// for an empty histogram.
func (h *Histogram) GetQuantile(quantile float64) time.Duration {
	rank := int64(math.Ceil(quantile * float64(h.CountAll())))
	switch finiteCount := h.CountAll() - h.InfiniteCount; {
	case rank > finiteCount:
		return Infinite
	case rank == finiteCount:
		return h.MaxFinite
	default:
		return min(h.MaxFinite, time.Duration(h.Finite.ValueAtPercentile(100*float64(rank)/float64(finiteCount))))
	}
}
