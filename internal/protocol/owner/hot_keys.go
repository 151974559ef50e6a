package owner

import (
	"cmp"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/support/prefetch"
)

// HotKey is a record and its traffic on this node.
type HotKey struct {
	Key                 string
	OperationsPerSecond float64
	// IsContended is set while damping holds the record on this node.
	IsContended bool
	// useCount counts the uses since the record arrived.
	useCount uint32
	entry    *entry
}

// EntryList has the records that a shard owned at one time, by partition. Only making it needs the
// shard's lock, and that visits no record, so a measurement does not delay requests.
type EntryList [][]*entry

// ListEntries copies 8 bytes for each record.
func (shard *Shard) ListEntries() EntryList {
	list, buffer := make(EntryList, len(shard.entries.byPartition)), make([]*entry, 0, shard.entries.count)
	for partition, entries := range shard.entries.byPartition {
		buffer = append(buffer, entries...)
		list[partition] = buffer[len(buffer)-len(entries):]
	}
	return list
}

func (l EntryList) getPartition(partition int) []*entry {
	if partition >= len(l) {
		return nil
	}
	return l[partition]
}

// UseSample measures the traffic of a shard's records. The zero value is empty.
type UseSample struct {
	takenAt time.Duration
	entries EntryList
	// counts has the use count of each of entries, in their order.
	counts []uint32
	// Hottest has the records with the most operations since the sample, also
	// those that have left meanwhile. Idle records follow, by their earlier uses.
	Hottest []HotKey
}

// NewUseSample begins an interval at the monotonic time now. It needs no lock.
func NewUseSample(list EntryList, now time.Duration) UseSample {
	entryCount := 0
	for _, entries := range list {
		entryCount += len(entries)
	}
	sample := UseSample{takenAt: now, entries: list, counts: make([]uint32, 0, entryCount)}
	for _, entries := range list {
		for _, e := range entries {
			sample.counts = append(sample.counts, e.useCount.Load())
		}
	}
	return sample
}

// RankUses ends the interval, and sets Hottest to up to limit keys. It needs no lock.
func (s *UseSample) RankUses(current EntryList, now time.Duration, limit int) {
	counts, seconds := s.counts, max(now-s.takenAt, time.Millisecond).Seconds()
	rankEntry := func(e *entry, sampledCount uint32) {
		useCount := e.useCount.Load()
		s.insertKey(HotKey{OperationsPerSecond: float64(useCount-sampledCount) / seconds, useCount: useCount, entry: e}, limit)
	}
	for partition := range max(len(s.entries), len(current)) {
		sampled := s.entries.getPartition(partition)
		for _, e := range sampled {
			prefetch.Object(&e.useCount)
		}
		for index, e := range sampled {
			rankEntry(e, counts[index])
		}
		counts = counts[len(sampled):]
		for _, e := range listArrivals(sampled, current.getPartition(partition)) {
			rankEntry(e, 1) // addEntry counts the arrival as a use
		}
	}
	for index := range s.Hottest {
		s.Hottest[index].Key = s.Hottest[index].entry.key
	}
}

// MarkContendedKeys completes Hottest. It requires the lock of the shard.
func (s *UseSample) MarkContendedKeys() {
	for index := range s.Hottest {
		e := s.Hottest[index].entry
		s.Hottest[index].IsContended = e.getRecentMoves() >= e.shard.config.Damping.FreeMoves
	}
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
