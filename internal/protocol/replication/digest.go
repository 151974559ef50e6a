package replication

import (
	"github.com/zeebo/xxh3"

	"github.com/roamkv/roamkv/internal/model/versioned"
)

// maxBucketCount limits the digests of one CompareRequest.
const maxBucketCount = 4096

// indexEntry is a key of the store, with the hash that copying pages by.
type indexEntry struct {
	KeyVersion
	fullHash uint64
}

// getHash returns the upper half of fullHash. The lower bits choose the
// partition, so they do not spread the keys of one partition.
func (e *indexEntry) getHash() uint32 { return uint32(e.fullHash >> 32) }

func (e *indexEntry) getBucket(bucketCount int) int { return int(e.getHash() % uint32(bucketCount)) }

func makeIndexEntry(key string, version versioned.Version) indexEntry {
	return indexEntry{KeyVersion: KeyVersion{Key: key, Version: version}, fullHash: xxh3.HashString(key)}
}

// computeDigests sums a hash of each key and version into the key's bucket. A
// version names one value for ever (R1), so equal digests mean equal data. The
// configuration number is the seed, so that a collision would not recur.
func computeDigests(entries []indexEntry, bucketCount int, number uint64) []uint64 {
	digests := make([]uint64, bucketCount)
	for index := range entries {
		entry := &entries[index]
		digests[entry.getBucket(bucketCount)] += versioned.HashVersion(entry.fullHash, entry.Version, number)
	}
	return digests
}
