package node

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/core"
)

const (
	// From minQueuedFramesPerTick, batches with prefetch gain more than it costs to wake a goroutine for the voter.
	minQueuedFramesPerTick = 150
	minQueueProcessorCount = 4
	// The queue then stays enabled for queuedTickCount ticks, because flushes arrive in bursts.
	queuedTickCount = 10
	// bytesPerFrameCost of a large frame take about as long as a small frame.
	bytesPerFrameCost = 4 << 10
	// costPerWorker is the backlog, in small frames, that is worth waking one more worker.
	costPerWorker = 96
	// Above maxVoterQueueBytes in one shard, the goroutine that adds a frame waits for the
	// voter, so a backlog stays in the sockets, where its senders notice it (B5).
	maxVoterQueueBytes = 512 << 10
)

// voterQueue lets the shards of a busy voter run beside the owner and each other, instead of on the
// poller's goroutine. The frames of a shard keep their order. One worker serves all shards
// until its backlog needs another. See journal/design/voter-shards.md.
type voterQueue struct {
	shards []voterShardQueue
	// getIndex and receive are Core.GetVoterQueueIndex and Core.ReceiveVoterFrames.
	getIndex func(frame []byte) (index int, hasKey bool)
	receive  func([]core.ReceivedFrame)
	// wakeups has an element for each worker that counts as awake, and has yet to start.
	wakeups   chan struct{}
	isEnabled atomic.Bool
	// remainingTicks belongs to measureRate.
	remainingTicks int

	_ cpu.CacheLinePad
	// offeredCost is reset by each tick. pendingCost includes the frames being delivered.
	offeredCost, pendingCost atomic.Int64

	_ cpu.CacheLinePad
	// mutex is taken after that of a shard.
	mutex      sync.Mutex
	ready      []*voterShardQueue
	awakeCount int
}

type voterShardQueue struct {
	// deliveryMutex guards delivered and frames, and is taken before mutex.
	deliveryMutex sync.Mutex
	delivered     frameBatch
	frames        []core.ReceivedFrame

	mutex  sync.Mutex
	queued frameBatch
	// isScheduled is set while the shard is ready or with a worker, and so whenever it has an undelivered frame.
	isScheduled bool
	_           cpu.CacheLinePad
}

type frameBatch struct {
	frames  []byte // each frame follows its length
	senders []string
	// markers are delivered after all frames.
	markers []*queuedMarker
	cost    int64
}

// queuedMarker is delivered by the last shard that passes it (B4).
type queuedMarker struct {
	core.ReceivedFrame
	remainingCount atomic.Int32
}

func newVoterQueue(shardCount int, getIndex func([]byte) (int, bool), receive func([]core.ReceivedFrame)) *voterQueue {
	return &voterQueue{shards: make([]voterShardQueue, shardCount), getIndex: getIndex, receive: receive, wakeups: make(chan struct{}, shardCount)}
}

// measureRate must be called once a tick.
func (q *voterQueue) measureRate() {
	q.remainingTicks = max(q.remainingTicks-1, 0)
	if q.offeredCost.Swap(0) >= minQueuedFramesPerTick {
		q.remainingTicks = queuedTickCount
	}
	q.isEnabled.Store(q.remainingTicks > 0 && runtime.GOMAXPROCS(0) >= minQueueProcessorCount)
}

// offer copies frame to the queue, or returns false if the caller should handle it.
func (q *voterQueue) offer(fromAddress string, frame []byte) bool {
	cost := int64(1 + len(frame)/bytesPerFrameCost)
	q.offeredCost.Add(cost)
	if !q.isEnabled.Load() && q.pendingCost.Load() == 0 {
		return false
	}
	index, hasKey := q.getIndex(frame)
	if !hasKey {
		return q.offerMarker(fromAddress, frame)
	}
	shard := &q.shards[index]
	shard.mutex.Lock()
	q.pendingCost.Add(cost)
	queued := &shard.queued
	queued.frames, queued.senders, queued.cost = wire.AppendDelimited(queued.frames, frame), append(queued.senders, fromAddress), queued.cost+cost
	isFull := len(queued.frames) > maxVoterQueueBytes
	if !shard.isScheduled {
		shard.isScheduled = true
		q.schedule(shard)
	}
	shard.mutex.Unlock()
	if isFull {
		q.deliver(shard)
	}
	return true
}

func (q *voterQueue) offerMarker(fromAddress string, frame []byte) bool {
	marker := &queuedMarker{ReceivedFrame: core.ReceivedFrame{FromAddress: fromAddress, Frame: slices.Clone(frame)}}
	marker.remainingCount.Store(1)
	for index := range q.shards {
		shard := &q.shards[index]
		if shard.mutex.Lock(); shard.isScheduled {
			marker.remainingCount.Add(1)
			q.pendingCost.Add(1)
			shard.queued.markers, shard.queued.cost = append(shard.queued.markers, marker), shard.queued.cost+1
		}
		shard.mutex.Unlock()
	}
	return marker.remainingCount.Add(-1) > 0
}

func (q *voterQueue) schedule(shard *voterShardQueue) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.ready = append(q.ready, shard)
	q.wakeWorkerIfNeeded()
}

// wakeWorkerIfNeeded requires q.mutex.
func (q *voterQueue) wakeWorkerIfNeeded() {
	if len(q.ready) > 0 && q.awakeCount < len(q.shards) && q.pendingCost.Load() >= int64(q.awakeCount)*costPerWorker {
		q.awakeCount++
		q.wakeups <- struct{}{}
	}
}

// takeReadyShard returns nil if the worker must wait for its next wake-up.
func (q *voterQueue) takeReadyShard() *voterShardQueue {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.ready) == 0 {
		q.awakeCount--
		return nil
	}
	shard := q.ready[0]
	q.ready = slices.Delete(q.ready, 0, 1)
	q.wakeWorkerIfNeeded()
	return shard
}

// serveReadyShards follows a wake-up. It calls flush after about costPerWorker frames, and last.
func (q *voterQueue) serveReadyShards(flush func()) {
	var unflushedCost int64
	for shard := q.takeReadyShard(); shard != nil; shard = q.takeReadyShard() {
		unflushedCost += q.deliver(shard)
		q.reschedule(shard)
		if unflushedCost >= costPerWorker {
			unflushedCost = 0
			flush()
		}
	}
	flush()
}

// reschedule waits for a goroutine that delivers a full queue, since a marker must also stay behind its frames.
func (q *voterQueue) reschedule(shard *voterShardQueue) {
	shard.deliveryMutex.Lock()
	defer shard.deliveryMutex.Unlock()
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.isScheduled = shard.queued.cost > 0; shard.isScheduled {
		q.schedule(shard)
	}
}

// deliver returns once all frames offered to shard before the call have been received.
func (q *voterQueue) deliver(shard *voterShardQueue) (cost int64) {
	shard.deliveryMutex.Lock()
	defer shard.deliveryMutex.Unlock()
	batch := &shard.delivered
	shard.mutex.Lock()
	*batch, shard.queued = shard.queued, frameBatch{frames: batch.frames[:0], senders: batch.senders[:0]}
	shard.mutex.Unlock()
	shard.frames = shard.frames[:0]
	wire.VisitDelimited(batch.frames, func(frame []byte) {
		shard.frames = append(shard.frames, core.ReceivedFrame{FromAddress: batch.senders[len(shard.frames)], Frame: frame})
	})
	q.receive(shard.frames)
	for _, marker := range batch.markers {
		if marker.remainingCount.Add(-1) == 0 {
			q.receive([]core.ReceivedFrame{marker.ReceivedFrame})
		}
	}
	if clear(shard.frames); cap(batch.frames) > 4*maxVoterQueueBytes {
		batch.frames = nil
	}
	q.pendingCost.Add(-batch.cost)
	return batch.cost
}

// queueForVoter reports whether the voter's workers have taken over frame.
func (n *Node) queueForVoter(fromAddress string, frame []byte) bool {
	return core.IsVoterInput(frame) && n.voterQueue.offer(fromAddress, frame)
}

func (n *Node) receiveQueuedFrames(frames []core.ReceivedFrame) {
	defer n.watchdog.DataPathCalls.EndCall(n.watchdog.DataPathCalls.BeginCall())
	if err := n.core.ReceiveVoterFrames(frames); err != nil {
		n.logger.Error("dropped a malformed frame", "error", err)
	}
}

func (n *Node) runVoterWorker() {
	for {
		select {
		case <-n.voterQueue.wakeups:
			n.voterQueue.serveReadyShards(n.flushSoon)
		case <-n.closed:
			return
		}
	}
}

// createVoterQueues must precede the first frame and the first tick.
func (n *Node) createVoterQueues() {
	n.voterQueue = newVoterQueue(n.core.CountShards(), n.core.GetVoterQueueIndex, n.receiveQueuedFrames)
	n.readers = newReaderPools(n.core.CountShards())
}

func (n *Node) startVoterLoops() {
	for _, pool := range n.readers {
		n.loops.Go(n.runVoterWorker)
		for range max(minReadersPerShard, readerCount/len(n.readers)) {
			n.loops.Go(func() { n.runReader(pool) })
		}
	}
}
