package command

import (
	"hash/crc32"
	"slices"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
)

// This file splits a partition whose keys exceed one page of SCAN. A cursor is a number and cannot
// hold a key, so each page reads the whole partition, and keeps the keys of a range of hash buckets.

const (
	bucketCount = 1 << 16
	// A cursor has its partition in the low bits, and its first bucket above them.
	cursorPartitionBits = 32
)

func splitScanCursor(cursor uint64) (partition, firstBucket uint64) {
	return cursor & (1<<cursorPartitionBits - 1), cursor >> cursorPartitionBits
}

func joinScanCursor(partition, firstBucket uint64) uint64 {
	return firstBucket<<cursorPartitionBits | partition
}

// keyRange has those keys of one partition whose bucket is at least firstBucket, and below endBucket.
type keyRange struct {
	firstBucket, endBucket uint64
	keys                   []string
	keyBytes               int
}

func (r *keyRange) excludesKey(key string) bool {
	if r.endBucket-r.firstBucket == bucketCount {
		return false
	}
	bucket := uint64(crc32.ChecksumIEEE([]byte(key)) % bucketCount)
	return bucket < r.firstBucket || bucket >= r.endBucket
}

// addKeys halves the range until its keys have at most maxBytes, or it has one bucket. It returns the change of keyBytes.
func (r *keyRange) addKeys(keys []string, maxBytes int) (addedBytes int) {
	previousBytes := r.keyBytes
	keys = slices.DeleteFunc(keys, r.excludesKey)
	r.keys, r.keyBytes = append(r.keys, keys...), r.keyBytes+codec.MeasureArguments(keys)
	for r.keyBytes > maxBytes && r.endBucket-r.firstBucket > 1 {
		r.endBucket = (r.firstBucket + r.endBucket) / 2
		r.keys = slices.DeleteFunc(r.keys, r.excludesKey)
		r.keyBytes = codec.MeasureArguments(r.keys)
	}
	return r.keyBytes - previousBytes
}
