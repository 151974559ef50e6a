// Package sharding says which of a node's shards has a partition or has issued an id (docs/protocol/shards.md).
package sharding

import "github.com/roamkv/roamkv/internal/model/clustermap"

// MaxCount is the highest number of shards, so that a Set can hold all.
const MaxCount = 32

// Assignment names one of Count shards. Its zero value is the only shard of its node.
type Assignment struct{ Index, Count int }

// GetCount returns the number of shards, which is at least 1.
func (a Assignment) GetCount() int { return max(a.Count, 1) }

// IsLast reports whether no shard has a higher index.
func (a Assignment) IsLast() bool { return a.Index == a.GetCount()-1 }

// HasPartition reports whether partition belongs to the shard (S1).
func (a Assignment) HasPartition(partition clustermap.PartitionID) bool {
	return FindIndex(partition, a.GetCount()) == a.Index
}

// MakeID returns an id that rises with serial, and for which FindIndex returns a.Index (S2).
func (a Assignment) MakeID(serial uint64) uint64 {
	return serial*uint64(a.GetCount()) + uint64(a.Index)
}

// GetSerial is the inverse of MakeID.
func (a Assignment) GetSerial(id uint64) uint64 { return id / uint64(a.GetCount()) }

// DivideLimit returns the shard's share of a limit of the node, rounded up.
func (a Assignment) DivideLimit(limit int) int { return (limit-1)/a.GetCount() + 1 }

// FindIndex returns which of shardCount shards has a partition, or has made an id.
func FindIndex[T clustermap.PartitionID | uint64](partitionOrID T, shardCount int) int {
	return int(partitionOrID % T(shardCount))
}

// Set has a bit for each shard.
type Set uint32

// Contains reports whether the shard at index is in s.
func (s Set) Contains(index int) bool { return s&(1<<index) != 0 }

// With returns s with the shard at index if isMember is set, and otherwise without it.
func (s Set) With(index int, isMember bool) Set {
	if isMember {
		return s | 1<<index
	}
	return s &^ (1 << index)
}
