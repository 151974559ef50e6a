package simulator

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/sharding"
	"github.com/roamkv/roamkv/internal/protocol/core"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// readerCount is lower than a real node's, so that reads queue in a small cluster.
const readerCount = 4

// readers is the state of a process's reads of its replica store.
type readers struct {
	stall                     stall
	busyCount, lastShardIndex int
	// failureRate is the share of the reads that fail.
	failureRate float64
	// addedTime lengthens each read, and startedCount counts them.
	addedTime    time.Duration
	startedCount int
}

// chooseShard takes the shards in turn. shards must not be empty.
func (r *readers) chooseShard(shards sharding.Set) int {
	for {
		if r.lastShardIndex = (r.lastShardIndex + 1) % sharding.MaxCount; shards.Contains(r.lastShardIndex) {
			return r.lastShardIndex
		}
	}
}

// startReads gives the voter's queued reads to the idle readers. Each takes its
// copy at once, so that the result is as old as possible when it arrives.
func (p *process) startReads() {
	for p.readers.busyCount < readerCount && p.core.GetReadingShards() != 0 {
		shardIndex := p.readers.chooseShard(p.core.GetReadingShards())
		read := p.core.ExchangeReads(shardIndex, nil, make([]*replication.Read, 1))[0]
		copied, found, err := p.disk.replicas.GetInto(read.Buffer, read.Partition, read.Key)
		if p.cluster.drawChance(p.readers.failureRate) {
			copied.Value, err = "", errDisk
		}
		p.readers.busyCount++
		p.readers.startedCount++
		p.cluster.schedule(p.readers.addedTime+p.cluster.drawSkewedDuration(p.cluster.settings.maxReadTime), func() {
			p.runBehind(&p.readers.stall, func() {
				p.readers.busyCount--
				p.core.ExchangeReads(shardIndex, []core.FinishedRead{{Read: read, Copy: copied, Found: found, Err: err}}, nil)
			})
		})
	}
}

// stallReads holds the reads of n, for too short a time to count as a hung disk.
func (j *injector) stallReads(n *node) {
	j.scheduleRepair(n.process.beginStall(&n.process.readers.stall))
}

// failReads fails some or all reads of n for a while.
func (j *injector) failReads(n *node) {
	p := n.process
	p.readers.failureRate = drawOne(j.random, 0.3, 1)
	j.failDiskUntilRepair(p, func() { p.readers.failureRate = 0 })
}
