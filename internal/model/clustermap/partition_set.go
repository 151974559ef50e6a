package clustermap

import (
	"bytes"
	"iter"
	"slices"
)

const bitsPerByte = 8

// PartitionSet is an immutable bitmap of partitions. Its zero value is empty.
type PartitionSet string

// MakePartitionSet returns the set of partitions, which must not be empty.
func MakePartitionSet(partitions []PartitionID) PartitionSet {
	bitmap := make([]byte, slices.Max(partitions)/bitsPerByte+1)
	for _, partition := range partitions {
		bitmap[partition/bitsPerByte] |= 1 << (partition % bitsPerByte)
	}
	return PartitionSet(bitmap)
}

// MakeComplementSet returns the set of the first partitionCount partitions, less those in excluded.
func MakeComplementSet(partitionCount int, excluded iter.Seq[PartitionID]) PartitionSet {
	bitmap := make([]byte, (partitionCount+bitsPerByte-1)/bitsPerByte)
	for partition := range partitionCount {
		bitmap[partition/bitsPerByte] |= 1 << (partition % bitsPerByte)
	}
	for partition := range excluded {
		bitmap[partition/bitsPerByte] &^= 1 << (partition % bitsPerByte)
	}
	for len(bitmap) > 0 && bitmap[len(bitmap)-1] == 0 {
		bitmap = bitmap[:len(bitmap)-1]
	}
	return PartitionSet(bitmap)
}

// Contains reports whether partition is in s.
func (s PartitionSet) Contains(partition PartitionID) bool {
	index := int(partition / bitsPerByte)
	return index < len(s) && s[index]&(1<<(partition%bitsPerByte)) != 0
}

// Union returns the partitions that are in s or in other.
func (s PartitionSet) Union(other PartitionSet) PartitionSet {
	if len(s) < len(other) {
		s, other = other, s
	}
	if other == "" {
		return s
	}
	bitmap := []byte(s)
	for index := range len(other) {
		bitmap[index] |= other[index]
	}
	return PartitionSet(bitmap)
}

// Intersect returns the partitions that are in s and in other.
func (s PartitionSet) Intersect(other PartitionSet) PartitionSet {
	bitmap := []byte(s[:min(len(s), len(other))])
	for index := range bitmap {
		bitmap[index] &= other[index]
	}
	return PartitionSet(bytes.TrimRight(bitmap, "\x00"))
}
