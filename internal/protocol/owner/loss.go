package owner

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/support/collections"
)

// This file writes the owned records of a partition again once its disks may have lost writes (R24).

// storageState says whether the disks have the committed copy of an entry.
type storageState uint8

const (
	stored storageState = iota
	// unstored means that the copy is neither read nor handed over, and that no patch is based on it.
	unstored
	// rewriting is unstored while the write that ends that is in flight.
	rewriting
)

// A tick starts up to maxRewritesPerTick rewrites, less one for each busy record, but at least minRewritesPerTick.
const minRewritesPerTick, maxRewritesPerTick = 16, 1024

// rewriter makes entries unstored, and starts the writes of those that no request uses.
type rewriter struct {
	*shardState
	entries    *entryTable
	pipelines  *collections.IndexedSet[*pipeline]
	replicator Replicator
	owner      rewritingOwner

	// partitions has the unstored entries. One that has been written or removed stays until its turn.
	partitions []unstoredPartition
	// lossIDs has, for each partition with a loss, an id above those of the lookups that began before it.
	lossIDs map[clustermap.PartitionID]uint64
}

// rewritingOwner is what the rewriter needs of its shard.
type rewritingOwner interface {
	startPipeline(*entry) *pipeline
	advancePipeline(*entry)
}

type unstoredPartition struct {
	id      clustermap.PartitionID
	entries []*entry
}

// markUnstoredEntries follows the installation of the map after previous. It sends nothing.
func (r *rewriter) markUnstoredEntries(previous *clustermap.Map) {
	for index := range r.clusterMap.Partitions {
		id := clustermap.PartitionID(index)
		if !r.config.Shard.HasPartition(id) || !r.clusterMap.HasLossSince(previous, id) {
			continue
		}
		if r.lossIDs == nil {
			r.lossIDs = map[clustermap.PartitionID]uint64{}
		}
		r.lossIDs[id] = r.allocateID()
		r.partitions = slices.DeleteFunc(r.partitions, func(queued unstoredPartition) bool { return queued.id == id })
		for _, e := range r.entries.listPartition(id) {
			r.markUnstored(e)
		}
	}
}

// markUnstored ignores an entry that is loading, because its write-back has not been sent.
func (r *rewriter) markUnstored(e *entry) {
	if e.pipeline != nil && e.pipeline.isLoading {
		return
	}
	e.storage = unstored
	e.readable.setVisible(false)
	if e.pipeline != nil {
		e.pipeline.markChanged()
	}
	if last := len(r.partitions) - 1; last < 0 || r.partitions[last].id != e.partition {
		r.partitions = append(r.partitions, unstoredPartition{id: e.partition})
	}
	last := &r.partitions[len(r.partitions)-1]
	last.entries = append(last.entries, e)
}

// predatesLoss reports whether the handover for the lookup with lookupID may have left its owner before the last loss.
func (r *rewriter) predatesLoss(partition clustermap.PartitionID, lookupID uint64) bool {
	return lookupID < r.lossIDs[partition]
}

// startRewrites runs on each tick. A partition that cannot commit waits, so that it takes no pipelines from the others.
func (r *rewriter) startRewrites() {
	budget := max(minRewritesPerTick, maxRewritesPerTick-len(*r.pipelines))
	for index := range r.partitions {
		queued := &r.partitions[index]
		for ; len(queued.entries) > 0 && budget > 0 && r.canRewrite(queued.entries[0]); budget-- {
			if e := collections.TakeFirst(&queued.entries); !e.isRemoved && e.storage == unstored {
				r.owner.startPipeline(e)
				r.owner.advancePipeline(e)
			}
		}
	}
	r.partitions = slices.DeleteFunc(r.partitions, func(queued unstoredPartition) bool { return len(queued.entries) == 0 })
}

func (r *rewriter) canRewrite(e *entry) bool {
	return !r.lacksQuorum(e.key) || r.replicator.CanLog(e.key)
}
