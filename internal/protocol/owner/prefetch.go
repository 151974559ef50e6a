package owner

import (
	"runtime"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
)

// Prefetch loads the local records of keys into the processor's cache, and has
// no other effect. A read is a chain of dependent cache misses: the slot, the
// entry, then its key and value. Following one link for every key at a time lets
// the misses of different keys overlap.
// shards has the shard of each key, or nil. There are at most clientapi.MaxPrefetchKeys.
func Prefetch(shards []*Shard, keys []string) {
	var entryBuffer [clientapi.MaxPrefetchKeys]*entry
	entries := guessEntries(entryBuffer[:0], shards, keys)
	var storedKeys [clientapi.MaxPrefetchKeys]string
	var values [clientapi.MaxPrefetchKeys]record.Record
	for index, e := range entries {
		storedKeys[index] = e.key
		values[index], _ = e.readable.load()
	}
	var sum byte
	for index := range entries {
		sum += touchCacheLines(storedKeys[index]) + touchCacheLines(string(values[index]))
	}
	runtime.KeepAlive(sum)
}

// touchCacheLines reads the first cache lines of text.
func touchCacheLines(text string) (sum byte) {
	const cacheLineBytes, maxBytes = 64, 256
	for offset := 0; offset < min(len(text), maxBytes); offset += cacheLineBytes {
		sum += text[offset]
	}
	return sum
}

// guessEntries appends the entries whose hashes equal those of keys. Unlike find
// it reads no entry.
func guessEntries(entries []*entry, shards []*Shard, keys []string) []*entry {
	var hashes [clientapi.MaxPrefetchKeys]uint32
	var segments [clientapi.MaxPrefetchKeys]*entrySlots
	count := 0
	for index, key := range keys {
		if shards[index] == nil {
			continue
		}
		hashes[count] = hashEntryKey(key)
		if segments[count] = shards[index].entries.segments[getSegmentIndex(hashes[count])].Load(); segments[count] != nil {
			count++
		}
	}
	for index, s := range segments[:count] {
		// The compiler keeps an atomic load whose result is unused.
		s.hashes[hashes[index]&s.getMask()].Load()
		s.entries[hashes[index]&s.getMask()].Load()
	}
	for index, s := range segments[:count] {
		hash, mask := hashes[index], s.getMask()
		for slot := hash & mask; ; slot = (slot + 1) & mask {
			e := s.entries[slot].Load()
			if e == nil {
				break
			}
			if s.hashes[slot].Load() == hash {
				entries = append(entries, e)
				break
			}
		}
	}
	return entries
}
