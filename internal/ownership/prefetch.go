package ownership

import (
	"runtime"

	"github.com/roamkv/roamkv/internal/record"
)

// MaxPrefetchKeys is the number of keys that one Prefetch loads.
const MaxPrefetchKeys = 32

// Prefetch loads the local records of keys into the processor's cache, and has
// no other effect. A read is a chain of dependent cache misses. Following one
// link for every key at a time lets the misses of different keys overlap.
func (l *Layer) Prefetch(keys []string) {
	const cacheLineBytes, maxValueBytes = 64, 256
	var entries [MaxPrefetchKeys]*entry
	var values [MaxPrefetchKeys]record.Record
	keys = keys[:min(len(keys), MaxPrefetchKeys)]
	for index, key := range keys {
		entries[index] = l.findEntry(key)
	}
	for index, e := range entries[:len(keys)] {
		if e != nil {
			values[index], _ = e.readable.load()
		}
	}
	var sum byte
	for _, value := range values[:len(keys)] {
		for offset := 0; offset < min(len(value), maxValueBytes); offset += cacheLineBytes {
			sum += value[offset]
		}
	}
	runtime.KeepAlive(sum)
}
