package node

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/roamkv/roamkv/internal/model/wire"
)

const (
	// maxLoopbackBytes limits the frames that wait in one loopback queue. The
	// protocol retransmits the frames that overflow it.
	maxLoopbackBytes = 64 << 20
	// maxRetainedLoopbackBytes limits the capacity that survives a burst.
	maxRetainedLoopbackBytes = 1 << 20
)

// loopback queues the frames that a node sends to itself. Senders hold the
// core's locks, so delivery has to happen later.
type loopback struct {
	// hasFrames lets deliver skip the mutex when the queue is empty.
	hasFrames atomic.Bool

	mutex          sync.Mutex
	frames         []byte // each frame follows its length
	reusableBuffer []byte
	delivering     bool
	_              cpu.CacheLinePad
}

// push copies frame to the queue, or returns false if the queue is full. An empty queue takes any frame.
func (l *loopback) push(frame []byte) bool { return l.pushWith(wire.AppendDelimited, frame) }

// pushBatch is push for delimited frames.
func (l *loopback) pushBatch(frames []byte) bool {
	return l.pushWith(func(queued, added []byte) []byte { return append(queued, added...) }, frames)
}

func (l *loopback) pushWith(appendFrames func(queued, added []byte) []byte, added []byte) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.frames) > 0 && len(l.frames)+len(added) > maxLoopbackBytes {
		return false
	}
	l.frames = appendFrames(l.frames, added)
	l.hasFrames.Store(true)
	return true
}

// deliver passes the queued frames to receive in order, and then those that
// receive queued, for up to maxRounds rounds. It reports whether the caller
// must arrange another call. If another goroutine is delivering, deliver
// returns at once and that goroutine takes the frames.
func (l *loopback) deliver(maxRounds int, receive func(frame []byte)) (hasMore bool) {
	if !l.hasFrames.Load() {
		return false
	}
	l.mutex.Lock()
	if l.delivering {
		l.mutex.Unlock()
		return false
	}
	l.delivering = true
	for round := 0; round < maxRounds && len(l.frames) > 0; round++ {
		batch := l.frames
		l.frames, l.reusableBuffer = l.reusableBuffer[:0], nil
		l.hasFrames.Store(false)
		l.mutex.Unlock()
		wire.VisitDelimited(batch, receive)
		l.mutex.Lock()
		if cap(batch) <= maxRetainedLoopbackBytes {
			l.reusableBuffer = batch
		}
	}
	l.delivering = false
	hasMore = len(l.frames) > 0
	l.mutex.Unlock()
	return hasMore
}

// dataLoopback has a queue for the frames of each shard, and a last one for all others. Different goroutines can deliver them at once.
type dataLoopback struct {
	queues []loopback
	// pending has a bit for each queue that has frames for which no goroutine is responsible yet.
	pending atomic.Uint64
}

func (d *dataLoopback) markPending(index int) {
	if bit := uint64(1) << index; d.pending.Load()&bit == 0 {
		d.pending.Or(bit)
	}
}

// push is loopback.push for a frame of no shard.
func (d *dataLoopback) push(frame []byte) bool {
	defer d.markPending(len(d.queues) - 1)
	return d.queues[len(d.queues)-1].push(frame)
}

func (d *dataLoopback) pushBatch(shardIndex int, frames []byte) bool {
	defer d.markPending(shardIndex)
	return d.queues[shardIndex].pushBatch(frames)
}

// deliver is loopback.deliver for all queues.
func (d *dataLoopback) deliver(maxRounds int, receive func(frame []byte)) (hasMore bool) {
	for range maxRounds {
		pending := d.pending.Load()
		if pending == 0 {
			return false
		}
		for ; pending != 0; pending &= pending - 1 {
			d.deliverQueue(bits.TrailingZeros64(pending), receive)
		}
	}
	return d.pending.Load() != 0
}

// deliverQueue delivers the frames that the queue at index has now.
func (d *dataLoopback) deliverQueue(index int, receive func(frame []byte)) {
	if bit := uint64(1) << index; d.pending.Load()&bit != 0 && d.pending.And(^bit)&bit != 0 && d.queues[index].deliver(1, receive) {
		d.markPending(index)
	}
}
