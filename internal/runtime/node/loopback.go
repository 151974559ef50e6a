package node

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
)

const (
	// maxLoopbackBytes limits the frames that wait in one loopback queue. The
	// protocol retransmits the frames that overflow it.
	maxLoopbackBytes = 64 << 20
	// maxRetainedLoopbackBytes limits the capacity that survives a burst.
	maxRetainedLoopbackBytes = 1 << 20
	frameLengthBytes         = 4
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
}

// push copies frame to the queue, or returns false if the queue is full. An empty queue takes any frame.
func (l *loopback) push(frame []byte) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.frames) > 0 && len(l.frames)+len(frame) > maxLoopbackBytes {
		return false
	}
	l.frames = appendFrame(l.frames, frame)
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
		visitFrames(batch, receive)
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

func appendFrame(batch, frame []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(batch, uint32(len(frame))), frame...)
}

func visitFrames(batch []byte, visit func(frame []byte)) {
	for len(batch) > 0 {
		end := frameLengthBytes + int(binary.LittleEndian.Uint32(batch))
		visit(batch[frameLengthBytes:end])
		batch = batch[end:]
	}
}
