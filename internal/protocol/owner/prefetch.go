package owner

import (
	"runtime"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/support/prefetch"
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

// maxPrefetchedBytes of a value are loaded before a write. The processor's own prefetcher follows a longer copy.
const maxPrefetchedBytes = 1 << 10

// PrefetchRequests is Prefetch for requests that are about to be submitted. It also loads what a write needs.
func PrefetchRequests(shard *Shard, requests []*Request) {
	var entryBuffer [clientapi.MaxPrefetchKeys]*entry
	var shardBuffer [clientapi.MaxPrefetchKeys]*Shard
	var keyBuffer [clientapi.MaxPrefetchKeys]string
	entries, shards, keys := entryBuffer[:0], shardBuffer[:0], keyBuffer[:0]
	for _, request := range requests {
		if execute := request.AsExecute(); execute != nil && execute.Hint.entry != nil {
			entries = append(entries, execute.Hint.entry)
		} else {
			shards, keys = append(shards, shard), append(keys, request.Key)
		}
	}
	entries = guessEntries(entries, shards, keys)
	for _, e := range entries {
		prefetch.Object(e)
	}
	// A write that must wait for a slot would lose its record from the cache again.
	valueBytes := maxPrefetchedBytes
	if shard.IsBacklogged() {
		valueBytes = 1
	}
	for _, e := range entries {
		if e.shard == shard {
			e.prefetchContents(valueBytes)
		}
	}
}

// prefetchContents requires the lock of the entry's shard.
func (e *entry) prefetchContents(valueBytes int) {
	prefetch.Head(e.handle)
	prefetch.String(e.key, 1)
	prefetch.String(e.metadata, 1)
	prefetch.String(string(e.readable.get()), valueBytes)
}

// Prefetch implements admission.Prefetcher. It reads no request, which its caller may be withdrawing.
func (w *waitingKey) Prefetch(stage int) {
	switch {
	case stage == 0:
		prefetch.Object(w)
	case len(w.tasks) == 0:
	case stage == 1:
		prefetch.Object(w.tasks[0])
		prefetch.Object(w.entry)
		prefetch.Object(w.execute)
		prefetch.String(w.key, 1)
	default:
		prefetch.Object(w.tasks[0].request)
		if w.entry != nil {
			w.entry.prefetchContents(maxPrefetchedBytes)
		}
	}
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
