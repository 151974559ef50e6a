package monitor

import (
	"fmt"
	"strconv"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/ownership"
)

const (
	// LoadInterval is the time over which MeasureLoad counts.
	LoadInterval = time.Second
	// statsTimeout limits the wait for the mutexes of the data path.
	statsTimeout = time.Second
)

var errDataPathBusy = fmt.Errorf("%w: the data path did not respond within %v", clientapi.ErrUnavailable, statsTimeout)

// Rates are those of one LoadInterval.
type Rates struct {
	OperationsPerSecond float64 `json:"operations_per_s"`
	CommitsPerSecond    float64 `json:"commits_per_s"`
	MovesPerSecond      float64 `json:"moves_per_s"`
	// FailuresPerSecond counts the requests that timed out or were refused at a limit.
	FailuresPerSecond float64 `json:"failures_per_s"`
}

// Load is the traffic of one LoadInterval.
type Load struct {
	Rates
	ExecuteLatency LatencyCounts `json:"execute_latency_counts,omitzero"`
	AcquireLatency LatencyCounts `json:"acquire_latency_counts,omitzero"`
	SyncLatency    LatencyCounts `json:"sync_latency_counts,omitzero"`
	RoundTrips     LatencyCounts `json:"round_trip_counts,omitzero"`
	HotKeys        []HotKey      `json:"hot_keys,omitempty"`
	// FlappingKeys and FailingKeys cover the last 30 to 60 seconds.
	FlappingKeys []FrequentKey `json:"flapping_keys,omitempty"`
	FailingKeys  []FrequentKey `json:"failing_keys,omitempty"`
	// bypassesLog is set if the owner log was full, or stalled throughout (L2, L3).
	bypassesLog bool
}

// LatencyCounts has the buckets of an clientapi.LatencyHistogram.
type LatencyCounts [clientapi.LatencyBoundCount + 1]uint64

// HotKey is an ownership.HotKey whose key survives JSON.
type HotKey struct {
	Key                 []byte  `json:"key"`
	OperationsPerSecond float64 `json:"operations_per_s"`
	IsContended         bool    `json:"contended"`
}

// FrequentKey is an ownership.FrequentKey that survives JSON.
type FrequentKey struct {
	Key   []byte `json:"key"`
	Count int    `json:"count"`
	Error string `json:"error,omitempty"`
}

func convertFrequentKeys(keys []ownership.FrequentKey) (converted []FrequentKey) {
	for index, key := range keys {
		if converted = append(converted, FrequentKey{Key: []byte(key.Key), Count: key.Count}); key.LastError != nil {
			converted[index].Error = key.LastError.Error()
		}
	}
	return converted
}

// Add adds the rates and the latencies of other.
func (l *Load) Add(other *Load) {
	l.OperationsPerSecond += other.OperationsPerSecond
	l.CommitsPerSecond += other.CommitsPerSecond
	l.MovesPerSecond += other.MovesPerSecond
	l.FailuresPerSecond += other.FailuresPerSecond
	for index := range l.ExecuteLatency {
		l.ExecuteLatency[index] += other.ExecuteLatency[index]
		l.AcquireLatency[index] += other.AcquireLatency[index]
	}
}

// ComputeQuantile returns seconds, or 0 if there are no counts. It interpolates within a bucket.
func (c *LatencyCounts) ComputeQuantile(quantile float64) float64 {
	var rank, lowerBound float64
	for _, count := range c {
		rank += quantile * float64(count)
	}
	for index, count := range c {
		upperBound := clientapi.GetLatencyBound(min(index, clientapi.LatencyBoundCount-1)).Seconds()
		if count > 0 && rank <= float64(count) {
			return lowerBound + (upperBound-lowerBound)*rank/float64(count)
		}
		rank, lowerBound = rank-float64(count), upperBound
	}
	return 0
}

// MeasureLoad takes LoadInterval. Nothing is sampled while nobody asks, and concurrent
// calls share one measurement. hotKeyLimit must be positive.
func (r *Reporter) MeasureLoad(hotKeyLimit int) (Load, error) {
	return readDataPath(r, "load "+strconv.Itoa(hotKeyLimit), LoadInterval+statsTimeout, func() Load {
		self, before, sample, startedAt := r.source.Core.Self(), r.source.GetStats(), r.source.Core.SampleUses(), time.Now()
		select {
		case <-time.After(LoadInterval):
		case <-r.source.Closed:
		}
		after := r.source.GetStats()
		load := computeLoad(&before.Ownership, &after.Ownership, time.Since(startedAt))
		load.SyncLatency = subtractHistograms(&after.Storage.SyncLatency, &before.Storage.SyncLatency)
		load.RoundTrips = subtractHistograms(&after.Links.RoundTrips, &before.Links.RoundTrips)
		load.bypassesLog = after.OwnerLog.Overflows > before.OwnerLog.Overflows ||
			after.OwnerLog.Stalls > 0 && !before.OwnerLog.IsLogging && !after.OwnerLog.IsLogging && len(r.source.Core.Map().Logs) > 0
		keys := r.source.Core.ListProblemKeys(ReportedHotKeyCount)
		load.FlappingKeys, load.FailingKeys = convertFrequentKeys(keys.Flapping), convertFrequentKeys(keys.Failing)
		for _, hotKey := range r.source.Core.FindHotKeys(sample, hotKeyLimit) {
			load.HotKeys = append(load.HotKeys, HotKey{[]byte(hotKey.Key), hotKey.OperationsPerSecond, hotKey.IsContended})
		}
		if self == 0 || r.source.Core.Self() != self {
			return Load{} // the counters restart with each incarnation
		}
		return load
	})
}

func computeLoad(before, after *ownership.Stats, elapsed time.Duration) Load {
	computeRate := func(later, earlier uint64) float64 { return float64(later-min(later, earlier)) / elapsed.Seconds() }
	load := Load{Rates: Rates{
		OperationsPerSecond: computeRate(after.Operations, before.Operations),
		CommitsPerSecond:    computeRate(after.Commits, before.Commits),
		MovesPerSecond:      computeRate(after.MovesIn, before.MovesIn),
		// A timeout can also count as a refusal or an unknown outcome.
		FailuresPerSecond: max(computeRate(after.Timeouts, before.Timeouts),
			computeRate(after.Refusals+after.UnknownOutcomes, before.Refusals+before.UnknownOutcomes)),
	}}
	load.ExecuteLatency = subtractHistograms(&after.ExecuteLatency, &before.ExecuteLatency)
	load.AcquireLatency = subtractHistograms(&after.AcquireLatency, &before.AcquireLatency)
	return load
}

func subtractHistograms(later, earlier *clientapi.LatencyHistogram) (counts LatencyCounts) {
	for index, count := range later.Counts {
		counts[index] = count - min(count, earlier.Counts[index])
	}
	return counts
}

// ReadStats is Stats with a timeout.
func (r *Reporter) ReadStats() Stats {
	stats, err := readDataPath(r, "stats", statsTimeout, r.source.GetStats)
	stats.HasLease, stats.IsMissing = r.source.Core.HasLease(), err != nil
	return stats
}

// readDataPath leaves at most one goroutine for each key waiting on a stuck data path.
func readDataPath[T any](r *Reporter, key string, timeout time.Duration, read func() T) (result T, err error) {
	if r.source.GetDataPathError() != nil {
		return result, errDataPathBusy
	}
	select {
	case shared := <-r.readings.DoChan(key, func() (any, error) { return read(), nil }):
		return shared.Val.(T), nil
	case <-time.After(timeout):
		return result, errDataPathBusy
	}
}
