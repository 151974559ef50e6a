package owner

import (
	"hash/maphash"
	"math/bits"
	"sync/atomic"

	"github.com/roamkv/roamkv/internal/support/collections"
)

// entryTable finds entries by key, for one writer and any number of lock-free
// readers. It takes 12 bytes per slot and allocates only when it grows.
//
// A reader that overlaps the writer may miss an entry, or find one that was
// just removed. Neither serves a local read, so the reader submits a request.
type entryTable struct {
	slots atomic.Pointer[entrySlots]
	// all has the entries in a reproducible order. Only the writer may use it.
	all collections.IndexedSet[*entry]
}

// entrySlots is probed linearly. Its length is a power of two, and an empty slot
// has no entry. The hashes save a probe the cache misses of comparing keys.
type entrySlots struct {
	hashes  []atomic.Uint32
	entries []atomic.Pointer[entry]
}

var entryHashSeed = maphash.MakeSeed()

func hashEntryKey(key string) uint32 { return uint32(maphash.String(entryHashSeed, key)) }

func (t *entryTable) find(key string) *entry {
	if s := t.slots.Load(); s != nil {
		_, e := s.findSlot(key)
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
	if s := t.slots.Load(); s == nil || len(t.all) >= len(s.entries)*3/4 {
		t.growSlots()
	}
	t.slots.Load().fillSlot(hashEntryKey(e.key), e)
	t.all.Add(e)
}

// remove empties the slot of e, and moves back the later ones whose probes crossed it.
func (t *entryTable) remove(e *entry) {
	s := t.slots.Load()
	empty, _ := s.findSlot(e.key)
	mask := s.getMask()
	for slot := (empty + 1) & mask; s.entries[slot].Load() != nil; slot = (slot + 1) & mask {
		if hash := s.hashes[slot].Load(); (slot-hash)&mask >= (slot-empty)&mask {
			s.storeSlot(empty, hash, s.entries[slot].Load())
			empty = slot
		}
	}
	s.entries[empty].Store(nil)
	t.all.Remove(e)
}

func (t *entryTable) growSlots() {
	slotCount := 1 << bits.Len(uint(len(t.all)*4/3+4))
	grown := &entrySlots{hashes: make([]atomic.Uint32, slotCount), entries: make([]atomic.Pointer[entry], slotCount)}
	if s := t.slots.Load(); s != nil {
		for slot := range s.entries {
			if e := s.entries[slot].Load(); e != nil {
				grown.fillSlot(s.hashes[slot].Load(), e)
			}
		}
	}
	t.slots.Store(grown)
}

func (s *entrySlots) getMask() uint32 { return uint32(len(s.entries) - 1) }

func (s *entrySlots) findSlot(key string) (slot uint32, e *entry) {
	hash, mask := hashEntryKey(key), s.getMask()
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
