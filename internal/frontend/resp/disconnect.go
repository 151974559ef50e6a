package resp

import (
	"errors"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/support/nonblocking"
)

// This file stops the commands of a client that has given up. Its acquires would otherwise fence the
// handles of its retries (H23). Unread commands can hide the end of the input, so it asks the kernel.

const (
	// A connection that waits instead of reading asks every disconnectCheckInterval, or
	// every acquireCheckInterval while acquires are in progress.
	disconnectCheckInterval = 100 * time.Millisecond
	acquireCheckInterval    = 10 * time.Millisecond
	// A client may close only its output and still read. So its remaining commands run, unless
	// they are behind a waiting command, or no call completes for halfCloseTimeout.
	halfCloseTimeout = time.Second
	// minCountedPause is the shortest pause that Store.CountPauses counts.
	minCountedPause = 200 * time.Millisecond
	// After a pause, a connection whose sender may be blocked reads ahead for at least pauseReadAheadTime.
	pauseReadAheadTime = 50 * time.Millisecond
)

var errDisconnected = node.WrapUnavailable(errors.New("the client closed its connection before the acquire started"))

var errCloseHidden = node.WrapUnavailable(errors.New("the node was paused, and too much input is unread to tell whether the client has closed its connection"))

func (s *socket) isDisconnected() (isHungUp bool) {
	err := s.raw.Control(func(descriptor uintptr) { isHungUp = nonblocking.IsHungUp(descriptor) })
	return isHungUp || err != nil
}

func isAcquire(request *node.Request) bool { return request.Action == clientapi.Acquire }

// waitForCalls waits until the pipeline may have shrunk. It also runs after the end of the input.
func (c *connection) waitForCalls() {
	if c.stalledAt.IsZero() {
		c.stalledAt, c.receivedBytesAtStall = time.Now(), c.usage.receivedBytes.Load()
	}
	stallTime, interval, hasAcquires := time.Since(c.stalledAt), disconnectCheckInterval, c.pipeline.acquireCount != 0
	if hasAcquires {
		interval = acquireCheckInterval
	}
	if stallTime >= interval {
		c.socket.readAhead()
	}
	if stallTime >= minStallTime {
		c.recordBlockedInput()
	}
	if stallTime >= acquireCheckInterval || hasAcquires {
		c.checkDisconnection(stallTime)
	}
	defer time.AfterFunc(interval, c.inbox.wake.Raise).Stop()
	c.flushOutput()
	c.pipelineShrank.Wait()
}

func (c *connection) checkDisconnection(stallTime time.Duration) {
	if !c.socket.isDisconnected() {
		return
	}
	if c.pipeline.acquireCount > 0 {
		c.cancelCalls(isAcquire)
	}
	if c.pipeline.hasWaitingCommand() || stallTime >= halfCloseTimeout {
		c.isClosing = true
		c.cancel()
		c.releaseHandles()
	}
}

func (p *pipeline) hasWaitingCommand() bool {
	for pending := p.head; pending != nil; pending = pending.next {
		if pending.isWaiting && !pending.isDone.Load() {
			return true
		}
	}
	return false
}

// pauseState tracks the pauses of the process behind which a close may be hidden. Only the goroutine that reads uses it.
type pauseState struct {
	// checkedCount is the node's count of the pauses that cannot hide a close any more.
	checkedCount uint64
	// pendingCount is the latest count that the connection has seen. A close from
	// before that pause ended lies within the first maxCloseOffset bytes of the input.
	pendingCount   uint64
	maxCloseOffset int64
}

// skipEarlierPauses follows a read before which the connection had no input. No pause has delayed that read, unless one has just ended.
func (c *connection) skipEarlierPauses() {
	if count := c.server.node.CountPauses(); count != c.pauses.checkedCount && !c.server.node.HasJustResumed(minCountedPause) {
		c.pauses.checkedCount = count
	}
}

// readAheadBeforeAcquire reveals a close that waits in the client's kernel, behind a full receive buffer.
// Any delay of this goroutine can cause that. After a pause of the process it waits longer, and
// reports false, and tries again for the next acquire, if the limits leave input from that pause in the kernel.
func (c *connection) readAheadBeforeAcquire() (isComplete bool) {
	if pauseCount := c.server.node.CountPauses(); pauseCount != c.pauses.checkedCount {
		return c.readAheadAfterPause(pauseCount)
	}
	if c.socket.mayHaveBlockedSender() && c.socket.mayReadAhead() {
		c.readSenderBacklog(0)
	}
	return true
}

func (c *connection) readAheadAfterPause(pauseCount uint64) (isComplete bool) {
	pauses, s := &c.pauses, c.socket
	if pauses.pendingCount != pauseCount {
		pauses.pendingCount, pauses.maxCloseOffset = pauseCount, s.receivedBytes+int64(s.getReceiveBufferBytes())+maxReadAheadBytes
	}
	// Small segments can close the window with less input than mayHaveBlockedSender assumes.
	if s.readAhead(); s.maxBurstBytes >= readAheadChunkBytes && s.mayReadAhead() {
		c.readSenderBacklog(pauseReadAheadTime)
	}
	if s.receivedBytes < pauses.maxCloseOffset && s.hasBlockedInput() {
		return false
	}
	pauses.checkedCount = pauseCount
	return true
}

// endIfClosedInPause drops the commands of a closed connection that a pause of the process may have held up.
// It does not read ahead before authentication, when a client has little memory.
func (c *connection) endIfClosedInPause() {
	if c.role == access.RoleNone || !c.server.node.HasJustResumed(halfCloseTimeout) {
		return
	}
	if c.readAheadBeforeAcquire(); c.socket.isDisconnected() {
		c.isClosing = true
	}
}

// readSenderBacklog is that of the socket, without the mutex.
func (c *connection) readSenderBacklog(minTime time.Duration) {
	c.flushOutput()
	c.mutex.Unlock()
	defer c.mutex.Lock()
	c.socket.readSenderBacklog(minTime)
}
