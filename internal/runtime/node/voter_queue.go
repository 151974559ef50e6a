package node

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/roamkv/roamkv/internal/protocol/core"
	"github.com/roamkv/roamkv/internal/support/wakeup"
)

const (
	// From minQueuedFramesPerTick the voter takes about a fifth of a processor.
	// Below that, waking a goroutine for it costs more than it gains.
	minQueuedFramesPerTick = 400
	minQueueProcessorCount = 4
	// Above maxVoterQueueBytes the goroutine that adds a frame waits for the voter,
	// so a backlog stays in the sockets, where its senders notice it (B5).
	maxVoterQueueBytes = 512 << 10
)

// voterQueue lets a busy voter run beside the owner, instead of sharing the
// poller's goroutine with it. Its frames keep their order. See journal/design/locking.md.
type voterQueue struct {
	signal    wakeup.Signal
	isEnabled atomic.Bool
	// offeredCount is reset by each tick. pendingCount includes the frames being delivered.
	offeredCount, pendingCount atomic.Int32

	// deliveryMutex guards delivered, and is taken before mutex.
	deliveryMutex sync.Mutex
	delivered     frameBatch

	mutex  sync.Mutex
	queued frameBatch
}

type frameBatch struct {
	frames  []byte // each frame follows its length
	senders []string
}

type frameReceiver func(fromAddress string, frame []byte)

// measureRate must be called once a tick.
func (q *voterQueue) measureRate() {
	q.isEnabled.Store(q.offeredCount.Swap(0) >= minQueuedFramesPerTick && runtime.GOMAXPROCS(0) >= minQueueProcessorCount)
}

// offer copies frame to the queue, or returns false if the caller should handle it.
func (q *voterQueue) offer(fromAddress string, frame []byte, receive frameReceiver) bool {
	q.offeredCount.Add(1)
	if !q.isEnabled.Load() && q.pendingCount.Load() == 0 {
		return false
	}
	q.mutex.Lock()
	q.pendingCount.Add(1)
	q.queued = frameBatch{appendFrame(q.queued.frames, frame), append(q.queued.senders, fromAddress)}
	isFirst, isFull := len(q.queued.senders) == 1, len(q.queued.frames) > maxVoterQueueBytes
	q.mutex.Unlock()
	if isFull {
		q.deliver(receive)
	} else if isFirst {
		q.signal.Raise()
	}
	return true
}

// deliver returns once all frames offered before the call have been received.
func (q *voterQueue) deliver(receive frameReceiver) {
	q.deliveryMutex.Lock()
	defer q.deliveryMutex.Unlock()
	q.mutex.Lock()
	q.delivered, q.queued = q.queued, frameBatch{q.delivered.frames[:0], q.delivered.senders[:0]}
	q.mutex.Unlock()
	var count int32
	visitFrames(q.delivered.frames, func(frame []byte) {
		receive(q.delivered.senders[count], frame)
		count++
	})
	q.pendingCount.Add(-count)
}

// queueForVoter reports whether the voter loop has taken over frame.
func (n *Node) queueForVoter(fromAddress string, frame []byte) bool {
	return core.IsVoterInput(frame) && n.voterQueue.offer(fromAddress, frame, n.receiveQueuedFrame)
}

func (n *Node) receiveQueuedFrame(fromAddress string, frame []byte) {
	defer n.watchdog.DataPathCalls.EndCall(n.watchdog.DataPathCalls.BeginCall())
	n.receiveOrLog(fromAddress, frame)
}

func (n *Node) runVoterLoop() {
	for {
		select {
		case <-n.voterQueue.signal:
			n.voterQueue.deliver(n.receiveQueuedFrame)
			n.flushSoon()
		case <-n.closed:
			return
		}
	}
}
