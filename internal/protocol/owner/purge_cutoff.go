package owner

import (
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file keeps a record's floors valid across the purge of its tombstone (O19).

// setPurgedFloors starts the metadata of a record whose load found nothing.
func (shard *Shard) setPurgedFloors(p *pipeline) {
	m, partition := p.latest.getMetadata(), shard.clusterMap.Partitions[p.entry.partition]
	m.Floor = max(0, partition.PurgeCutoff-shard.config.BatchWindow.Milliseconds())
	m.RequestFloor = uint64(max(0, partition.PurgeCutoff-shard.config.getLogConfig().GetRepeatPeriod().Milliseconds()))
}

// getFloorDeadline returns the lowest cutoff from which setPurgedFloors covers the floor
// and the batches of m, or 0 if the cutoff of partition does.
func (shard *Shard) getFloorDeadline(m *recordMetadata, partition clustermap.PartitionID) int64 {
	floor, deadline := m.Floor, shard.config.getLogConfig().GetRetentionEnd(int64(m.RequestFloor))
	for index := range m.Batches {
		floor = max(floor, m.Batches[index].CreatedAt)
	}
	if floor != 0 {
		deadline = max(deadline, floor+shard.config.BatchWindow.Milliseconds())
	}
	if deadline <= shard.clusterMap.Partitions[partition].PurgeCutoff {
		return 0
	}
	return deadline
}

// lacksCreationTime reports whether request must wait for cluster time before it is forwarded (T3).
func (origins *originTable) lacksCreationTime(request *Request) bool {
	return request.GetAction() != clientapi.Acquire && !origins.now.IsSynchronized()
}
