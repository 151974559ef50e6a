package core

import (
	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/sharding"
)

// This file finds and locks the shards of the owner (S1).

func (c *Core) createShards(host Host) {
	for index := range c.config.ShardCount {
		plane := &ownerPlane{core: c, index: index}
		if batchHost, takesBatches := host.(BatchHost); takesBatches {
			plane.output = &shardOutput{host: batchHost, shardIndex: index}
		}
		c.shards = append(c.shards, plane)
	}
}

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

// findShardOfKey returns the first shard until the node has joined.
func (c *Core) findShardOfKey(key string) *ownerPlane {
	if partitionCount := c.partitionCount.Load(); partitionCount != 0 && len(c.shards) > 1 {
		return c.findShardOfPartition(clustermap.HashKey(key, int(partitionCount)))
	}
	return c.shards[0]
}

func (c *Core) findShardOfPartition(partition clustermap.PartitionID) *ownerPlane {
	return c.shards[sharding.FindIndex(partition, len(c.shards))]
}

// lockShardOfKey returns the shard of key, which the caller must unlock.
func (c *Core) lockShardOfKey(key string) *ownerPlane {
	if c.partitionCount.Load() == 0 {
		if c.shards[0].lock(); c.partitionCount.Load() == 0 {
			return c.shards[0]
		}
		c.shards[0].unlock()
	}
	plane := c.findShardOfKey(key)
	plane.lock()
	return plane
}

// lockShardOfPartition is lockShardOfKey for the keys of partition.
func (c *Core) lockShardOfPartition(partition clustermap.PartitionID) *ownerPlane {
	plane := c.findShardOfPartition(partition)
	plane.lock()
	return plane
}

// assignPartitions precedes the first incarnation. It moves the requests that have waited in the
// first shard while it holds that one's mutex, so no later request overtakes them.
func (c *Core) assignPartitions(first *clustermap.Map) {
	source := c.shards[0]
	source.mutex.Lock()
	defer source.mutex.Unlock()
	for _, waiting := range source.waiting.takeAll() {
		target := c.findShardOfPartition(first.HashKey(waiting.request.Key))
		if target != source {
			target.mutex.Lock()
		}
		if target.waiting.add(waiting.request, waiting.deadline); target != source {
			target.mutex.Unlock()
		}
	}
	c.partitionCount.Store(uint32(len(first.Partitions)))
}

// visitShards calls visit under the mutex of each shard in turn.
func (c *Core) visitShards(visit func(*ownerPlane)) {
	if c.format5.lock() {
		defer c.format5.mutex.Unlock()
	}
	for _, plane := range c.shards {
		plane.mutex.Lock()
		plane.runPendingStep()
		visit(plane)
		plane.unlock()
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

func (p *ownerPlane) lock() {
	holdsFormat5Mutex := p.core.format5.lock()
	p.mutex.Lock()
	p.holdsFormat5Mutex = holdsFormat5Mutex
	p.runPendingStep()
}

// tryLock is lock, unless that would wait for this shard's own mutex.
func (p *ownerPlane) tryLock() bool {
	if p.core.format5.isEnabled.Load() {
		p.lock()
		return true
	}
	isLocked := p.mutex.TryLock()
	if isLocked {
		p.runPendingStep()
	}
	return isLocked
}

// beginBatch makes the shard's layers share one reading of the clock until unlock. Their requests and messages must have arrived already.
func (p *ownerPlane) beginBatch() {
	if p.batchTime, p.isInBatch = p.core.host.Now(), true; p.shard != nil {
		p.shard.BeginBatch(p.batchTime)
	}
}

// Now requires the mutex. Its result may be that of beginBatch, so it must not validate a lease for a read.
func (p *ownerPlane) Now() clock.Instant {
	if p.isInBatch {
		return p.batchTime
	}
	return p.core.host.Now()
}

// unlock first sends the shard's frames, so that no later ones overtake them. It also publishes the state that is read without the mutex.
func (p *ownerPlane) unlock() {
	if p.isInBatch = false; p.shard != nil {
		p.shard.FinishCalls()
		p.postDeferredWrites()
	}
	p.requestTickets()
	if p.sendDueBatch(); p.output != nil {
		p.output.flush()
	}
	heldFormat5Mutex := p.holdsFormat5Mutex
	p.holdsFormat5Mutex = false
	if p.mutex.Unlock(); heldFormat5Mutex {
		p.core.format5.mutex.Unlock()
	}
}
