package owner

import (
	"hash/maphash"
	"math/bits"
	"sync/atomic"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/support/collections"
)

// segmentBits splits the table, so that a growth moves only a small part of the entries.
const segmentBits = 6

// entryTable finds entries by key, for one writer and any number of lock-free
// readers. It takes 12 bytes per slot and allocates only when it grows.
//
// A reader that overlaps the writer may miss an entry, or find one that was
// just removed. Neither serves a local read, so the reader submits a request.
type entryTable struct {
	// segments is indexed by the high bits of a key's hash.
	segments [1 << segmentBits]atomic.Pointer[entrySlots]

	// Only the writer may use the other fields.
	segmentCounts [1 << segmentBits]int32
	count         int
	// recent is in the table, or nil. A request looks for its entry several times.
	recent *entry
	// byPartition has the entries in a reproducible order. It ends at the highest partition that has had one.
	byPartition []collections.IndexedSet[*entry]
}

// entryCursor is a position in an entryTable that stays usable while the table changes.
type entryCursor struct{ partition, index int }

// entrySlots is probed linearly. Its length is a power of two, and an empty slot
// has no entry. The hashes save a probe the cache misses of comparing keys.
type entrySlots struct {
	hashes  []atomic.Uint32
	entries []atomic.Pointer[entry]
}

var entryHashSeed = maphash.MakeSeed()

func hashEntryKey(key string) uint32 { return uint32(maphash.String(entryHashSeed, key)) }

func getSegmentIndex(hash uint32) uint32 { return hash >> (32 - segmentBits) }

// find is for the writer.
func (t *entryTable) find(key string) *entry {
	if t.recent == nil || t.recent.key != key {
		t.recent = t.findConcurrently(key)
	}
	return t.recent
}

// setRecent makes the next find of e cheap. It ignores an entry that is not in the table.
func (t *entryTable) setRecent(e *entry) {
	if e != nil && &e.shard.entries == t && !e.isRemoved {
		t.recent = e
	}
}

func (t *entryTable) findConcurrently(key string) *entry {
	hash := hashEntryKey(key)
	if s := t.segments[getSegmentIndex(hash)].Load(); s != nil {
		_, e := s.findSlot(hash, key)
		return e
	}
	return nil
}

func (t *entryTable) findServing(key string) *entry {
	if e := t.find(key); e != nil && e.isServing() {
		return e
	}
	return nil
}

// add inserts an entry whose key is absent.
func (t *entryTable) add(e *entry) {
	hash := hashEntryKey(e.key)
	segment, count := &t.segments[getSegmentIndex(hash)], &t.segmentCounts[getSegmentIndex(hash)]
	if s := segment.Load(); s == nil || int(*count) >= len(s.entries)*3/4 {
		segment.Store(growSlots(s, int(*count)))
	}
	segment.Load().fillSlot(hash, e)
	*count++
	t.count++
	t.recent = e
	for len(t.byPartition) <= int(e.partition) {
		t.byPartition = append(t.byPartition, nil)
	}
	t.byPartition[e.partition].Add(e)
}

// remove empties the slot of e, and moves back the later ones whose probes crossed it.
func (t *entryTable) remove(e *entry) {
	removedHash := hashEntryKey(e.key)
	s := t.segments[getSegmentIndex(removedHash)].Load()
	empty, _ := s.findSlot(removedHash, e.key)
	mask := s.getMask()
	for slot := (empty + 1) & mask; s.entries[slot].Load() != nil; slot = (slot + 1) & mask {
		if hash := s.hashes[slot].Load(); (slot-hash)&mask >= (slot-empty)&mask {
			s.storeSlot(empty, hash, s.entries[slot].Load())
			empty = slot
		}
	}
	s.entries[empty].Store(nil)
	t.segmentCounts[getSegmentIndex(removedHash)]--
	t.count--
	t.recent, e.isRemoved = nil, true
	t.byPartition[e.partition].Remove(e)
}

// listPartition returns the entries of partition. The result is valid until the table changes.
func (t *entryTable) listPartition(partition clustermap.PartitionID) []*entry {
	if int(partition) >= len(t.byPartition) {
		return nil
	}
	return t.byPartition[partition]
}

// visitAll iterates over the entries, none of which may be added or removed meanwhile.
func (t *entryTable) visitAll(yield func(*entry) bool) {
	for _, entries := range t.byPartition {
		for _, e := range entries {
			if !yield(e) {
				return
			}
		}
	}
}

// takeNext returns the entry at cursor, and advances that. The table must not be empty. A partition is visited
// from its end, so neither a removal nor an arrival keeps the cursor from an entry that stays.
func (t *entryTable) takeNext(cursor *entryCursor) *entry {
	for cursor.index = min(cursor.index, len(t.listPartition(clustermap.PartitionID(cursor.partition)))); cursor.index == 0; {
		cursor.partition = (cursor.partition + 1) % len(t.byPartition)
		cursor.index = len(t.byPartition[cursor.partition])
	}
	cursor.index--
	return t.byPartition[cursor.partition][cursor.index]
}

// growSlots returns a copy of s, which may be nil, with space for more than count entries.
func growSlots(s *entrySlots, count int) *entrySlots {
	slotCount := 1 << bits.Len(uint(count*4/3+4))
	grown := &entrySlots{hashes: make([]atomic.Uint32, slotCount), entries: make([]atomic.Pointer[entry], slotCount)}
	if s != nil {
		for slot := range s.entries {
			if e := s.entries[slot].Load(); e != nil {
				grown.fillSlot(s.hashes[slot].Load(), e)
			}
		}
	}
	return grown
}

func (s *entrySlots) getMask() uint32 { return uint32(len(s.entries) - 1) }

func (s *entrySlots) findSlot(hash uint32, key string) (slot uint32, e *entry) {
	mask := s.getMask()
	for slot = hash & mask; ; slot = (slot + 1) & mask {
		if e = s.entries[slot].Load(); e == nil || s.hashes[slot].Load() == hash && e.key == key {
			return slot, e
		}
	}
}

func (s *entrySlots) fillSlot(hash uint32, e *entry) {
	slot := hash & s.getMask()
	for s.entries[slot].Load() != nil {
		slot = (slot + 1) & s.getMask()
	}
	s.storeSlot(slot, hash, e)
}

func (s *entrySlots) storeSlot(slot, hash uint32, e *entry) {
	s.hashes[slot].Store(hash)
	s.entries[slot].Store(e)
}
