package replication

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// scheduledDiscard is void unless at equals the partition's discardAt.
type scheduledDiscard struct {
	partition clustermap.PartitionID
	at        time.Duration
}

// scheduleDiscard starts or cancels the delay after which the partition's data
// is removed from this node.
func (v *Voter) scheduleDiscard(partition clustermap.PartitionID, now time.Duration) {
	state := &v.partitions[partition]
	switch {
	case v.mustKeepData(v.clusterMap.Partitions[partition]):
		state.discardAt = 0
	case state.discardAt == 0:
		state.discardAt = now + v.config.DiscardDelay
		v.discards = append(v.discards, scheduledDiscard{partition: partition, at: state.discardAt})
	}
}

// mustKeepData reports whether a load or a copy may read this disk. It
// compares names, because readers use the disks of earlier incarnations (R4).
//
// The answer is safe on a stale map. A map that lists this incarnation shows
// every replica that its predecessors still hold, and this incarnation accepts
// writes in a later set only after it has installed a newer map.
func (v *Voter) mustKeepData(configuration *clustermap.Partition) bool {
	return !configuration.IsPlaced() || configuration.NamesNode(v.member.Name)
}

func (v *Voter) advanceDiscards(now time.Duration) {
	budget := workBudget(v.config.WorkPerTick)
	isDue := func() bool { return len(v.discards) > 0 && v.discards[0].at <= now }
	ignoresBacklog := isDue() && v.isClearingFailedDisk()
	for isDue() && !budget.isExhausted() && (ignoresBacklog || !v.store.IsBacklogged()) {
		due := v.discards[0]
		if v.partitions[due.partition].discardAt != due.at || v.discardBatch(due.partition, &budget) {
			v.discards = v.discards[1:]
		}
	}
}

// isClearingFailedDisk reports whether this node's disk has failed, and needs to keep nothing. If the
// disk is full, its backlog ends only once the store is empty.
func (v *Voter) isClearingFailedDisk() bool {
	return v.member.Demotion.Has(clustermap.FailedDisk) && !slices.ContainsFunc(v.clusterMap.Partitions, v.mustKeepData)
}

// discardBatch removes as many copies as budget allows, and reports whether the
// partition is now empty. The sync mark goes first, so that a partly discarded
// disk never qualifies as a source (R8).
func (v *Voter) discardBatch(partition clustermap.PartitionID, budget *workBudget) bool {
	v.assertIsNoReplica(partition)
	if v.store.GetSyncMark(uint32(partition)) != 0 {
		v.store.SetSyncMark(uint32(partition), 0)
	}
	var keys []string
	budget.spend(partitionCost)
	isComplete := true
	v.store.Range(uint32(partition), func(key string, _ versioned.Header) bool {
		keys = append(keys, key)
		budget.spend(mutationCost)
		isComplete = !budget.isExhausted()
		return isComplete
	})
	for _, key := range keys {
		v.store.Remove(uint32(partition), key)
	}
	v.stats.DiscardedCopies += uint64(len(keys))
	return isComplete
}
