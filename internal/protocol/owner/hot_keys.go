package owner

import (
	"cmp"
	"slices"
	"time"
)

// HotKey is a record and its traffic on this node.
type HotKey struct {
	Key                 string
	OperationsPerSecond float64
	// IsContended is set while damping holds the record on this node.
	IsContended bool
	// useCount counts the uses since the record arrived.
	useCount uint32
}

// UseSample holds the use count of every owned record at one time.
type UseSample struct {
	takenAt time.Duration
	entries []*entry
	counts  []uint32
}

// SampleUses begins the interval that FindHotKeys ends.
func (shard *Shard) SampleUses() UseSample {
	sample := UseSample{shard.host.Now().Monotonic, slices.Clone(shard.entries.all), make([]uint32, len(shard.entries.all))}
	for index, e := range sample.entries {
		sample.counts[index] = e.useCount.Load()
	}
	return sample
}

// FindHotKeys returns up to limit records with the most operations since sample, also
// those that have left meanwhile. Idle records follow, by their earlier uses.
func (shard *Shard) FindHotKeys(sample UseSample, limit int) (hottest []HotKey) {
	seconds := max(shard.host.Now().Monotonic-sample.takenAt, time.Millisecond).Seconds()
	rankEntry := func(e *entry, sampledCount uint32) {
		useCount := e.useCount.Load()
		candidate := HotKey{e.key, float64(useCount-sampledCount) / seconds, e.getRecentMoves() >= shard.config.Damping.FreeMoves, useCount}
		if len(hottest) == limit && compareHotKeys(candidate, hottest[limit-1]) >= 0 {
			return
		}
		index, _ := slices.BinarySearchFunc(hottest, candidate, compareHotKeys)
		hottest = slices.Insert(hottest[:min(len(hottest), limit-1)], index, candidate)
	}
	for index, e := range sample.entries {
		rankEntry(e, sample.counts[index])
	}
	for _, e := range listArrivals(sample.entries, shard.entries.all) {
		rankEntry(e, 1) // addEntry counts the arrival as a use
	}
	return hottest
}

// MergeHotKeys returns the first limit of two results of FindHotKeys.
func MergeHotKeys(first, second []HotKey, limit int) []HotKey {
	merged := slices.Concat(first, second)
	slices.SortStableFunc(merged, compareHotKeys)
	return merged[:min(len(merged), limit)]
}

func compareHotKeys(a, b HotKey) int {
	return cmp.Or(cmp.Compare(b.OperationsPerSecond, a.OperationsPerSecond), cmp.Compare(b.useCount, a.useCount))
}

// listArrivals returns the entries that only current has. It hashes only those whose
// index has changed.
func listArrivals(previous, current []*entry) (arrivals []*entry) {
	wasOwned := map[*entry]bool{}
	for index, e := range previous {
		if index >= len(current) || current[index] != e {
			wasOwned[e] = true
		}
	}
	for index, e := range current {
		if (index >= len(previous) || previous[index] != e) && !wasOwned[e] {
			arrivals = append(arrivals, e)
		}
	}
	return arrivals
}
