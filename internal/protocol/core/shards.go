package core

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file finds and locks the shards of the owner. No goroutine holds two of them.

// maxShardCount is the highest number of shards.
const maxShardCount = 32

// CountShards returns the number of the owner's shards, which never changes.
func (c *Core) CountShards() int { return len(c.shards) }

// GetQueueIndex returns the index of the queue in which the requests for key wait for their shard. It never
// changes, and equals the shard's own index if the partition count is a multiple of CountShards.
func (c *Core) GetQueueIndex(key string) int {
	if len(c.shards) == 1 {
		return 0
	}
	return int(clustermap.HashKey(key, len(c.shards)))
}

func (c *Core) findShardOfKey(string) *ownerPlane { return c.shards[0] }

// lockShardOfKey returns the shard of key, which the caller must unlock.
func (c *Core) lockShardOfKey(key string) *ownerPlane {
	plane := c.findShardOfKey(key)
	plane.lock()
	return plane
}

// lockShardOfPartition is lockShardOfKey for the keys of partition.
func (c *Core) lockShardOfPartition(partition clustermap.PartitionID) *ownerPlane {
	plane := c.shards[int(partition)%len(c.shards)]
	plane.lock()
	return plane
}

// visitShards calls visit under the mutex of each shard in turn.
func (c *Core) visitShards(visit func(*ownerPlane)) {
	for _, plane := range c.shards {
		plane.runLocked(visit)
	}
}

// visitOpenShards is visitShards for the shards that belong to an incarnation.
func (c *Core) visitOpenShards(visit func(*ownerPlane)) {
	c.visitShards(func(plane *ownerPlane) {
		if plane.shard != nil {
			visit(plane)
		}
	})
}

// holdsForAllShards reports whether isMet is true of each shard when that is visited.
func (c *Core) holdsForAllShards(isMet func(*ownerPlane) bool) bool {
	holds := true
	c.visitShards(func(plane *ownerPlane) { holds = holds && isMet(plane) })
	return holds
}

func (p *ownerPlane) runLocked(run func(*ownerPlane)) {
	p.lock()
	defer p.unlock()
	run(p)
}
