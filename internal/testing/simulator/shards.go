package simulator

import (
	"math/rand/v2"

	"github.com/roamkv/roamkv/internal/protocol/core"
)

// This file gives each process its own number of shards (S1), and runs their queues (S2).

// varyShardCounts uses its own random numbers, so that it changes no other choice of seed.
func (c *cluster) varyShardCounts(seed uint64) { c.shardRandom = rand.New(rand.NewPCG(seed, 1)) }

// keepShardCount is for the experiments that count the slots of one window. Each shard has its own.
func keepShardCount(s *settings, _ *rand.Rand) { s.keepsShardCount = true }

func (c *cluster) drawShards(config *core.Config) {
	if c.shardRandom != nil && !c.settings.keepsShardCount {
		config.ShardCount = drawOne(c.shardRandom, 1, 2, 2, 3, 4, 6)
		config.MinBusyItems = drawOne(c.shardRandom, config.MinBusyItems, 2, 0)
	}
	if config.ShardCount > 1 {
		c.counters["processes with several shards"]++
	}
}

// runShardQueues handles the queued messages within the step that has received them, because the
// rules assume that. With settings.maxShardDelay, each shard runs later, and in a step of its own.
func (p *process) runShardQueues() {
	shards := p.core.TakeShardsToWake()
	for index := range p.core.CountShards() {
		run := func() {
			for p.core.HandleQueuedMessages(index) {
				p.cluster.counters["batches of queued messages"]++
			}
		}
		switch maxDelay := p.cluster.settings.maxShardDelay; {
		case !shards.Contains(index):
		case maxDelay == 0:
			run()
		default:
			p.cluster.schedule(p.cluster.drawSkewedDuration(maxDelay), func() { p.runStep(run) })
		}
	}
}
