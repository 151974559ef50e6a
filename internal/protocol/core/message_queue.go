package core

import (
	"sync"
	"sync/atomic"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/sharding"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file lets the messages of a busy shard wait for that shard's goroutine (S2).

const (
	// maxItemsPerLock bounds the time for which queued messages hold a shard's mutex.
	maxItemsPerLock = 128
	// Above maxQueuedBytes the reader of a message handles its queue, so a backlog stays in the sockets (B5).
	maxQueuedBytes = 1 << 20
	// deliveryOverheadBytes approximates the memory of a decoded message beyond its frame.
	deliveryOverheadBytes = 128
)

// delivery is a decoded frame or a part of it, or else a function for a shard.
type delivery struct {
	header    wire.Header
	message   wire.Message
	run       func(*ownerPlane)
	byteCount int
	// itemCount is the number of keys or batches in message.
	itemCount int
}

// messageQueue holds the deliveries of one shard in order, except that reports go first (O8).
type messageQueue struct {
	// pendingBytes includes the deliveries that have been taken and not yet handled.
	pendingBytes atomic.Int64
	hasReports   atomic.Bool

	mutex           sync.Mutex
	queued, reports []delivery

	// The shard's mutex guards the rest. taken has been handled up to nextIndex.
	taken     []delivery
	nextIndex int
}

// post handles posted, which has itemCount items, on the caller's goroutine, or queues it.
// The caller must hold no mutex of a layer.
func (p *ownerPlane) post(posted delivery, itemCount int) {
	q := &p.queue
	posted.itemCount = itemCount
	if !p.core.isBusy.Load() && q.pendingBytes.Load() == 0 && p.tryLock() {
		p.beginBatch()
		p.handleDelivery(&posted)
		p.unlock()
		return
	}
	for pendingBytes := p.enqueue(posted); pendingBytes > maxQueuedBytes; pendingBytes = q.pendingBytes.Load() {
		p.handleQueuedMessages()
	}
}

func (p *ownerPlane) enqueue(posted delivery) (pendingBytes int64) {
	q := &p.queue
	posted.byteCount += deliveryOverheadBytes
	q.mutex.Lock()
	pendingBytes = q.pendingBytes.Add(int64(posted.byteCount))
	list := &q.queued
	if _, isReport := posted.message.(*lookup.Report); isReport {
		list = &q.reports
		q.hasReports.Store(true)
	}
	*list = append(*list, posted)
	isFirst := len(*list) == 1
	q.mutex.Unlock()
	if isFirst {
		p.core.shardsToWake.Or(uint32(sharding.Set(0).With(p.index, true)))
	}
	return pendingBytes
}

// postToShard runs run under the mutex of the shard at index, behind its queued messages.
func (c *Core) postToShard(index int, run func(*ownerPlane)) {
	c.shards[index].post(delivery{run: run}, 1)
}

// runBehindQueues calls run once every shard has handled the messages that it has now (B4).
func (c *Core) runBehindQueues(run func()) {
	remainingCount := new(atomic.Int32)
	remainingCount.Store(1)
	countDown := func(*ownerPlane) {
		if remainingCount.Add(-1) == 0 {
			run()
		}
	}
	for _, plane := range c.shards {
		if plane.queue.pendingBytes.Load() > 0 {
			remainingCount.Add(1)
			plane.enqueue(delivery{run: countDown})
		}
	}
	countDown(nil)
}

// TakeShardsToWake returns the shards that need a call of HandleQueuedMessages. Call it after any other method.
func (c *Core) TakeShardsToWake() sharding.Set {
	if c.shardsToWake.Load() == 0 {
		return 0
	}
	return sharding.Set(c.shardsToWake.Swap(0))
}

// HandleQueuedMessages handles a batch of the messages of the shard at index, and reports whether there was one.
// The caller repeats it until there is none.
func (c *Core) HandleQueuedMessages(index int) (hasHandled bool) {
	plane := c.shards[index]
	if hasHandled = plane.queue.pendingBytes.Load() > 0; hasHandled {
		plane.handleQueuedMessages()
	}
	return hasHandled
}

func (p *ownerPlane) handleQueuedMessages() {
	p.lock()
	defer p.unlock()
	batch, byteCount := p.queue.takeBatch(), 0
	p.runPendingStep() // A map may have been offered since the lock, and the batch may have its frames (M1).
	p.beginBatch()
	for index := range batch {
		p.handleDelivery(&batch[index])
		byteCount += batch[index].byteCount
	}
	clear(batch)
	p.queue.pendingBytes.Add(-int64(byteCount))
}

// takeBatch requires the shard's mutex. Its result is valid until that is released.
func (q *messageQueue) takeBatch() []delivery {
	if q.hasReports.Load() {
		return q.takeReports()
	}
	if q.nextIndex == len(q.taken) {
		q.mutex.Lock()
		q.taken, q.queued, q.nextIndex = q.queued, q.taken[:0], 0
		q.mutex.Unlock()
	}
	start := q.nextIndex
	for itemCount := 0; q.nextIndex < len(q.taken) && itemCount < maxItemsPerLock; q.nextIndex++ {
		itemCount += q.taken[q.nextIndex].itemCount
	}
	return q.taken[start:q.nextIndex]
}

func (q *messageQueue) takeReports() (reports []delivery) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	reports, q.reports = q.reports, nil
	q.hasReports.Store(false)
	return reports
}

func (p *ownerPlane) handleDelivery(received *delivery) {
	p.handledCount += received.itemCount
	p.deferredWrites.itemCount += received.itemCount
	if received.run != nil {
		received.run(p)
	} else if p.core.acceptsFrame(p, received.header, p.Now()) {
		p.handleMessage(clustermap.Incarnation(received.header.From), received.message)
	}
	recycleMessage(received.message)
}

// IsBusy reports whether the shards have so much work that it is cheaper in batches, on their own goroutines. It takes no lock.
func (c *Core) IsBusy() bool { return c.isBusy.Load() }
