package replication

import (
	"encoding/binary"
	"iter"
	"unsafe"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/sharding"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/support/prefetch"
)

// A node has a Voter for each shard. They share the store, and each gets only the messages of its partitions.

// minShardCopyWindow lets one copy of a shard go on while another waits for a slow source.
const minShardCopyWindow = 2

// ForVoterShard returns the configuration of one of the Voters that share the limits of c.
func (c Config) ForVoterShard(shard sharding.Assignment) Config {
	c.voterShard = shard
	c.CopyWindow = max(shard.DivideLimit(c.CopyWindow), min(c.CopyWindow, minShardCopyWindow))
	for _, limit := range []*int{&c.MaxPendingAcknowledgements, &c.MaxPendingLoads, &c.MaxPendingPages, &c.MaxTrackedMisses, &c.WorkPerTick, &c.MaxUnsyncedCopyBytes, &c.MaxExpiryHintsPerTick} {
		*limit = shard.DivideLimit(*limit)
	}
	return c
}

// listPartitions iterates over the partitions of the Voter's shard.
func (v *Voter) listPartitions() iter.Seq2[clustermap.PartitionID, *clustermap.Partition] {
	return func(yield func(clustermap.PartitionID, *clustermap.Partition) bool) {
		shard, partitions := v.config.voterShard, v.clusterMap.Partitions
		for index := shard.Index; index < len(partitions); index += shard.GetCount() {
			if !yield(clustermap.PartitionID(index), partitions[index]) {
				return
			}
		}
	}
}

// FindPartition returns the partition of a message of a voter kind. The result may be out of range.
func FindPartition(message wire.Message, partitionCount int) clustermap.PartitionID {
	switch message := message.(type) {
	case *WriteRequest:
		return clustermap.HashKey(message.Key, partitionCount)
	case interface{ getKey() string }:
		return clustermap.HashKey(message.getKey(), partitionCount)
	default:
		return message.(interface{ getPartition() clustermap.PartitionID }).getPartition()
	}
}

func (m *Claim) getKey() string                               { return m.Key }
func (e *Exchange) getPartition() clustermap.PartitionID      { return e.Partition }
func (m *TombstoneList) getPartition() clustermap.PartitionID { return m.Partition }

// PeekKey returns the key of a write, a load or a confirmation without decoding the rest. It aliases frame.
func PeekKey(frame []byte) (key string, found bool) {
	header, body, err := wire.SplitFrame(frame)
	if err != nil || header.Kind != KindWriteRequest && header.Kind != KindLoadRequest && header.Kind != KindConfirmRequest {
		return "", false
	}
	_, keyOffset := binary.Uvarint(body) // ConfigNumber
	if header.Kind == KindWriteRequest && header.Version < 6 {
		keyOffset++ // IsSpare
	}
	if keyOffset <= 0 || keyOffset >= len(body) {
		return "", false
	}
	length, lengthBytes := binary.Uvarint(body[keyOffset:])
	if lengthBytes <= 0 || length > uint64(len(body)-keyOffset-lengthBytes) {
		return "", false
	}
	return unsafe.String(unsafe.SliceData(body[keyOffset+lengthBytes:]), length), true
}

// Prefetch makes the next requests for keys cheaper, and has no other effect.
func (v *Voter) Prefetch(keys []string) {
	v.prefetched = v.prefetched[:0]
	for _, key := range keys {
		partition := v.clusterMap.HashKey(key)
		v.prefetched = append(v.prefetched, uint32(partition))
		prefetch.Object(&v.partitions[partition])
		prefetch.Object(v.clusterMap.Partitions[partition])
	}
	v.store.Prefetch(v.prefetched, keys)
}
