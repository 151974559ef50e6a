package monitor

import (
	"fmt"
	"strconv"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/support/keycount"
)

const (
	// TrafficInterval is the time over which MeasureTraffic counts.
	TrafficInterval = time.Second
	// pauseCheckInterval is well below the 100 ms period of a CPU quota, whose pauses it must not skip.
	pauseCheckInterval = 20 * time.Millisecond
	// statsTimeout limits the wait for the mutexes of the data path.
	statsTimeout = time.Second
)

var errDataPathBusy = fmt.Errorf("%w: the data path did not respond within %v", clientapi.ErrUnavailable, statsTimeout)

// Rates are those of one TrafficInterval.
type Rates struct {
	OperationsPerSecond float64 `json:"operations_per_s"`
	CommitsPerSecond    float64 `json:"commits_per_s"`
	MovesPerSecond      float64 `json:"moves_per_s"`
	// FailuresPerSecond counts the requests that timed out or were refused at a limit.
	FailuresPerSecond float64 `json:"failures_per_s"`
}

// Traffic describes the requests of one TrafficInterval.
type Traffic struct {
	Rates
	ExecuteLatency LatencyCounts `json:"execute_latency_counts,omitzero"`
	AcquireLatency LatencyCounts `json:"acquire_latency_counts,omitzero"`
	SyncLatency    LatencyCounts `json:"sync_latency_counts,omitzero"`
	RoundTrips     LatencyCounts `json:"round_trip_counts,omitzero"`
	HotKeys        []HotKey      `json:"hot_keys,omitempty"`
	// FlappingKeys and FailingKeys cover the last 30 to 60 seconds.
	FlappingKeys []FrequentKey `json:"flapping_keys,omitempty"`
	FailingKeys  []FrequentKey `json:"failing_keys,omitempty"`
	// PauseSeconds is the longest time for which the process was due to run and did not.
	PauseSeconds float64 `json:"pause_s,omitempty"`
	// bypassesLog is set if the owner log was full, or stalled throughout (L2, L3).
	bypassesLog bool
}

// LatencyCounts has the buckets of an clientapi.LatencyHistogram.
type LatencyCounts [clientapi.LatencyBoundCount + 1]uint64

// HotKey is an owner.HotKey whose key survives JSON.
type HotKey struct {
	Key                 []byte  `json:"key"`
	OperationsPerSecond float64 `json:"operations_per_s"`
	IsContended         bool    `json:"contended"`
}

// FrequentKey is an keycount.FrequentKey that survives JSON.
type FrequentKey struct {
	Key   []byte `json:"key"`
	Count int    `json:"count"`
	Error string `json:"error,omitempty"`
}

func convertFrequentKeys(keys []keycount.FrequentKey) (converted []FrequentKey) {
	for index, key := range keys {
		if converted = append(converted, FrequentKey{Key: []byte(key.Key), Count: key.Count}); key.LastError != nil {
			converted[index].Error = key.LastError.Error()
		}
	}
	return converted
}

// Add adds the rates and the latencies of other.
func (t *Traffic) Add(other *Traffic) {
	t.OperationsPerSecond += other.OperationsPerSecond
	t.CommitsPerSecond += other.CommitsPerSecond
	t.MovesPerSecond += other.MovesPerSecond
	t.FailuresPerSecond += other.FailuresPerSecond
	for index := range t.ExecuteLatency {
		t.ExecuteLatency[index] += other.ExecuteLatency[index]
		t.AcquireLatency[index] += other.AcquireLatency[index]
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

// MeasureTraffic takes TrafficInterval. Nothing is sampled while nobody asks, and concurrent
// calls share one measurement. hotKeyLimit must be positive.
func (r *Reporter) MeasureTraffic(hotKeyLimit int) (Traffic, error) {
	return readDataPath(r, "traffic "+strconv.Itoa(hotKeyLimit), TrafficInterval+statsTimeout, func() Traffic {
		self, before, sample, startedAt := r.source.Core.Self(), r.source.GetStats(), r.source.Core.SampleUses(), time.Now()
		longestPause := r.measureLongestPause()
		after := r.source.GetStats()
		traffic := computeTraffic(&before.Ownership, &after.Ownership, time.Since(startedAt))
		traffic.PauseSeconds = longestPause.Seconds()
		traffic.SyncLatency = subtractHistograms(&after.Storage.SyncLatency, &before.Storage.SyncLatency)
		traffic.RoundTrips = subtractHistograms(&after.Links.RoundTrips, &before.Links.RoundTrips)
		traffic.bypassesLog = after.OwnerLog.Overflows > before.OwnerLog.Overflows ||
			after.OwnerLog.Stalls > 0 && !before.OwnerLog.IsLogging && !after.OwnerLog.IsLogging && len(r.source.Core.Map().Logs) > 0
		keys := r.source.Core.ListProblemKeys(ReportedHotKeyCount)
		traffic.FlappingKeys, traffic.FailingKeys = convertFrequentKeys(keys.Flapping), convertFrequentKeys(keys.Failing)
		for _, hotKey := range r.source.Core.FindHotKeys(sample, hotKeyLimit) {
			traffic.HotKeys = append(traffic.HotKeys, HotKey{[]byte(hotKey.Key), hotKey.OperationsPerSecond, hotKey.IsContended})
		}
		if self == 0 || r.source.Core.Self() != self {
			return Traffic{} // the counters restart with each incarnation
		}
		return traffic
	})
}

// measureLongestPause takes TrafficInterval. A node under a CPU quota sends its pings and starts
// its syncs only while it runs, so their times do not show that it is starved.
func (r *Reporter) measureLongestPause() (longest time.Duration) {
	for endAt := time.Now().Add(TrafficInterval); time.Now().Before(endAt); {
		dueAt := time.Now().Add(pauseCheckInterval)
		select {
		case <-time.After(pauseCheckInterval):
			longest = max(longest, time.Since(dueAt))
		case <-r.source.Closed:
			return longest
		}
	}
	return longest
}

func computeTraffic(before, after *owner.Stats, elapsed time.Duration) Traffic {
	computeRate := func(later, earlier uint64) float64 { return float64(later-min(later, earlier)) / elapsed.Seconds() }
	traffic := Traffic{Rates: Rates{
		OperationsPerSecond: computeRate(after.Operations, before.Operations),
		CommitsPerSecond:    computeRate(after.Commits, before.Commits),
		MovesPerSecond:      computeRate(after.MovesIn, before.MovesIn),
		// A timeout can also count as a refusal or an unknown outcome.
		FailuresPerSecond: max(computeRate(after.Timeouts, before.Timeouts),
			computeRate(after.Refusals+after.UnknownOutcomes, before.Refusals+before.UnknownOutcomes)),
	}}
	traffic.ExecuteLatency = subtractHistograms(&after.ExecuteLatency, &before.ExecuteLatency)
	traffic.AcquireLatency = subtractHistograms(&after.AcquireLatency, &before.AcquireLatency)
	return traffic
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
	if findLongest := r.findLongestUpdateQueue.Load(); findLongest != nil {
		stats.WaitingUpdates = (*findLongest)()
	}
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
