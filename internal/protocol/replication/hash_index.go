package replication

import (
	"math"
	"slices"
	"strings"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// A hashIndex is built with about keysPerSlot keys in each slot, and again once it has maxKeysPerSlot.
const (
	keysPerSlot    = 16
	maxKeysPerSlot = 4 * keysPerSlot
)

// hashIndex orders the keys of one partition by hash, so that a page of a copy visits only its
// own (R5). It has every key of the store, and may have removed ones. A Voter builds it for a copy
// of several pages, and keeps it while the configuration number is current.
type hashIndex struct {
	// slots divide the hashes into equal ranges.
	slots    [][]indexedKey
	keyCount int
}

type indexedKey struct {
	fullHash uint64
	key      string
}

func buildHashIndex(entries []indexEntry) *hashIndex {
	index := &hashIndex{slots: make([][]indexedKey, 1+len(entries)/keysPerSlot), keyCount: len(entries)}
	counts, rest := make([]int, len(index.slots)), make([]indexedKey, len(entries))
	for _, entry := range entries {
		counts[index.findSlot(entry.getHash())]++
	}
	for slot, count := range counts {
		index.slots[slot], rest = rest[:0:count], rest[count:]
	}
	for _, entry := range entries {
		slot := &index.slots[index.findSlot(entry.getHash())]
		*slot = append(*slot, indexedKey{entry.fullHash, entry.Key})
	}
	return index
}

func (x *hashIndex) findSlot(hash uint32) int {
	return int(uint64(hash) * uint64(len(x.slots)) / (math.MaxUint32 + 1))
}

func (x *hashIndex) addKey(key string) {
	entry := makeIndexEntry(key, versioned.Version{})
	if slot := &x.slots[x.findSlot(entry.getHash())]; !slices.Contains(*slot, indexedKey{entry.fullHash, key}) {
		*slot = append(*slot, indexedKey{entry.fullHash, strings.Clone(key)})
		x.keyCount++
	}
}

// putCopy is the only caller of Store.Put, which keeps every hashIndex complete.
func (v *Voter) putCopy(partition clustermap.PartitionID, key string, copied versioned.Copy) {
	v.store.Put(uint32(partition), key, copied)
	if index := v.copies.indexes[partition]; index != nil {
		if index.addKey(key); index.keyCount > maxKeysPerSlot*len(index.slots) {
			delete(v.copies.indexes, partition)
		}
	}
}

// listIndex returns, in any order, the partition's keys whose hash is from firstHash to lastHash,
// and the cost of finding them. The next call overwrites the result.
func (v *Voter) listIndex(partition clustermap.PartitionID, firstHash, lastHash uint32) (entries []indexEntry, cost int) {
	if v.partitions[partition].isStale {
		return nil, partitionCost
	}
	if index := v.copies.indexes[partition]; index != nil {
		entries, cost = v.readIndexedKeys(partition, index.slots[index.findSlot(firstHash):index.findSlot(lastHash)+1])
	} else if entries, cost = v.readAllKeys(partition); lastHash < math.MaxUint32 {
		if v.copies.indexes == nil {
			v.copies.indexes = map[clustermap.PartitionID]*hashIndex{}
		}
		v.copies.indexes[partition] = buildHashIndex(entries)
	}
	v.indexBuffer = slices.DeleteFunc(entries, func(entry indexEntry) bool { return entry.getHash() < firstHash || entry.getHash() > lastHash })
	return v.indexBuffer, partitionCost + cost
}

func (v *Voter) readAllKeys(partition clustermap.PartitionID) (entries []indexEntry, cost int) {
	entries = v.indexBuffer[:0]
	v.store.Range(uint32(partition), func(key string, header versioned.Header) bool {
		entries = append(entries, makeIndexEntry(key, header.Version))
		return true
	})
	return entries, len(entries)
}

func (v *Voter) readIndexedKeys(partition clustermap.PartitionID, slots [][]indexedKey) (entries []indexEntry, cost int) {
	entries = v.indexBuffer[:0]
	for _, slot := range slots {
		cost += len(slot)
		for _, indexed := range slot {
			if header, found := v.store.GetHeader(uint32(partition), indexed.key); found {
				entries = append(entries, indexEntry{KeyVersion{Key: indexed.key, Version: header.Version}, indexed.fullHash})
			}
		}
	}
	return entries, cost
}
