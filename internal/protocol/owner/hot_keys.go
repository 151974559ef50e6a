package owner

import (
	"cmp"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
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

// maxSampledEntriesPerCall bounds the time for which a call keeps the shard from its requests.
const maxSampledEntriesPerCall = 1024

// UseSample measures the traffic of a shard's records. The zero value is empty.
type UseSample struct {
	partitions []partitionSample
	// rankedCount is the number of partitions that Hottest covers.
	rankedCount int
	// Hottest has the records with the most operations since the sample, also
	// those that have left meanwhile. Idle records follow, by their earlier uses.
	Hottest []HotKey
}

// partitionSample holds the use count of every record of one partition at one time.
type partitionSample struct {
	takenAt time.Duration
	entries []*entry
	counts  []uint32
}

// SampleUses adds some partitions to sample, and reports whether it has all. That begins their interval.
func (shard *Shard) SampleUses(sample *UseSample) (isComplete bool) {
	now, partitionCount := shard.host.Now().Monotonic, len(shard.clusterMap.Partitions)
	for entryCount := 0; len(sample.partitions) < partitionCount && entryCount < maxSampledEntriesPerCall; {
		entries := slices.Clone(shard.entries.listPartition(clustermap.PartitionID(len(sample.partitions))))
		counts := make([]uint32, len(entries))
		for index, e := range entries {
			counts[index] = e.useCount.Load()
		}
		sample.partitions = append(sample.partitions, partitionSample{now, entries, counts})
		entryCount += len(entries)
	}
	return len(sample.partitions) >= partitionCount
}

// RankUses ends the interval of some partitions of sample, and reports whether sample.Hottest covers all. That has up to limit keys.
func (shard *Shard) RankUses(sample *UseSample, limit int) (isComplete bool) {
	now := shard.host.Now().Monotonic
	for entryCount := 0; sample.rankedCount < len(sample.partitions) && entryCount < maxSampledEntriesPerCall; sample.rankedCount++ {
		sampled, current := &sample.partitions[sample.rankedCount], shard.entries.listPartition(clustermap.PartitionID(sample.rankedCount))
		rankEntry := func(e *entry, sampledCount uint32) {
			useCount, seconds := e.useCount.Load(), max(now-sampled.takenAt, time.Millisecond).Seconds()
			sample.insertKey(HotKey{e.key, float64(useCount-sampledCount) / seconds, e.getRecentMoves() >= shard.config.Damping.FreeMoves, useCount}, limit)
		}
		for index, e := range sampled.entries {
			rankEntry(e, sampled.counts[index])
		}
		for _, e := range listArrivals(sampled.entries, current) {
			rankEntry(e, 1) // addEntry counts the arrival as a use
		}
		entryCount += max(len(sampled.entries), len(current))
	}
	return sample.rankedCount == len(sample.partitions)
}

func (s *UseSample) insertKey(candidate HotKey, limit int) {
	if len(s.Hottest) < limit || compareHotKeys(candidate, s.Hottest[limit-1]) < 0 {
		index, _ := slices.BinarySearchFunc(s.Hottest, candidate, compareHotKeys)
		s.Hottest = slices.Insert(s.Hottest[:min(len(s.Hottest), limit-1)], index, candidate)
	}
}

// MergeHotKeys returns the first limit of the Hottest of two samples.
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
