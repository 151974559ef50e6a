package replication

import (
	"cmp"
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
// is removed from this node. Stale data saves no copy (R6), so it has no delay, which also bounds that after restarts.
func (v *Voter) scheduleDiscard(partition clustermap.PartitionID, now time.Duration) {
	state := &v.partitions[partition]
	switch {
	case v.mustKeepData(v.clusterMap.Partitions[partition]):
		state.discardAt = 0
	case state.isStale:
		v.limitDiscardTime(partition, max(now, 1))
	default:
		v.limitDiscardTime(partition, now+v.config.DiscardDelay)
	}
}

// limitDiscardTime keeps v.discards in the order of their times.
func (v *Voter) limitDiscardTime(partition clustermap.PartitionID, at time.Duration) {
	if state := &v.partitions[partition]; state.discardAt == 0 || at < state.discardAt {
		state.discardAt = at
		index, _ := slices.BinarySearchFunc(v.discards, at+1, func(d scheduledDiscard, at time.Duration) int { return cmp.Compare(d.at, at) })
		v.discards = slices.Insert(v.discards, index, scheduledDiscard{partition: partition, at: at})
	}
}

// DiscardTimes are the monotonic times at which a Voter would discard its partitions.
type DiscardTimes []scheduledDiscard

// ListDiscardTimes is for the Voter of the process's next incarnation.
func (v *Voter) ListDiscardTimes() DiscardTimes {
	return slices.DeleteFunc(slices.Clone(v.discards), func(d scheduledDiscard) bool { return v.partitions[d.partition].discardAt != d.at })
}

// InheritDiscardTimes keeps an expulsion from restarting the delays. It schedules no partition that must be kept.
func (v *Voter) InheritDiscardTimes(times DiscardTimes) {
	for _, inherited := range times {
		if v.partitions[inherited.partition].discardAt != 0 {
			v.limitDiscardTime(inherited.partition, inherited.at)
		}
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
	isDue := func() bool { return len(v.discards) > 0 && (v.discards[0].at <= now || v.store.IsNearReserve()) }
	ignoresBacklog := isDue() && (v.isClearingFailedDisk() || v.store.IsNearReserve())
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
	budget.spend(partitionCost)
	// One entry for each key could take more space than tiny records free.
	if keyCount := v.store.GetSummary(uint32(partition)).KeyCount; keyCount > 0 && v.store.IsNearReserve() && v.clusterMap.HasReplicaSets() {
		v.store.RemoveAll(uint32(partition))
		budget.spend(int(keyCount))
		v.stats.DiscardedCopies += uint64(keyCount)
		return true
	}
	var keys []string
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
