package conn

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/resp/goredis"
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
	// they are behind a waiting command, or are held up for halfCloseTimeout.
	halfCloseTimeout = time.Second
)

var errDisconnected = node.WrapUnavailable(errors.New("the client closed its connection before the acquire started"))

// IsDisconnected reports whether the client has closed its output, even behind unread input.
func (s *socket) IsDisconnected() (isHungUp bool) {
	err := s.raw.Control(func(descriptor uintptr) { isHungUp = nonblocking.IsHungUp(descriptor) })
	return isHungUp || err != nil
}

// IsReset reports whether the client has closed both directions. Over TCP, that shows only after further output.
func (s *socket) IsReset() bool {
	polled := [1]unix.PollFd{}
	err := s.raw.Control(func(descriptor uintptr) {
		polled[0].Fd = int32(descriptor)
		_, _ = unix.Poll(polled[:], 0) // an error leaves Revents empty
	})
	return err != nil || polled[0].Revents&(unix.POLLHUP|unix.POLLERR) != 0
}

// HasLostOutput implements goredis.Peer.
func (s *socket) HasLostOutput() (isLost bool) {
	_ = s.raw.Control(func(descriptor uintptr) { isLost = hasLostOutput(descriptor) }) // fails only if closed, which IsDisconnected reports
	return isLost
}

func isAcquire(request *node.Request) bool { return request.GetAction() == clientapi.Acquire }

// waitForCalls waits until the pipeline may have shrunk. It also runs after the end of the input.
func (c *Conn) waitForCalls() {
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
	if stallTime >= goredis.MinStallTime && c.socket.hasBlockedInput() {
		c.Library.RecordBlockedInput()
	}
	if stallTime >= acquireCheckInterval || hasAcquires {
		c.checkDisconnection(stallTime)
	}
	defer time.AfterFunc(interval, c.wake.Raise).Stop()
	c.flushOutput()
	c.pipelineShrank.Wait()
}

func (c *Conn) checkDisconnection(stallTime time.Duration) {
	if !c.socket.IsDisconnected() {
		return
	}
	if c.pipeline.acquireCount > 0 {
		c.cancelCalls(isAcquire)
	}
	if c.pipeline.hasWaitingCommand() || stallTime >= halfCloseTimeout {
		c.isClosing = true
		c.cancel()
		c.handler.ReleaseHandles()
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

// endIfAbandoned drops the commands of a closed connection if they were held up before the node could run them.
// It does not read ahead before authentication, when a client has little memory.
func (c *Conn) endIfAbandoned() {
	if c.role == access.RoleNone || time.Since(getLaterTime(c.socket.arrival.sentAfter, c.ranCommandsAt)) < halfCloseTimeout {
		return
	}
	c.flushOutput()
	c.mutex.Unlock()
	c.socket.readSenderBacklog(maxReadAheadBytes)
	c.mutex.Lock()
	c.isClosing = c.isClosing || c.socket.IsDisconnected()
}

// protectRetries keeps an acquire from fencing a retry that its client has sent meanwhile.
func (c *Conn) protectRetries(acquire *node.Acquire) {
	acquire.IsCancelled = c.socket.IsDisconnected
	acquire.ConnectionID, acquire.SubmittedAt = c.id, c.server.node.ReadMonotonicTime()
	acquire.MaxInputAge = max(acquire.MaxInputAge, c.socket.arrival.getAcquireAge())
	if time.Since(c.socket.arrival.sentAfter) > maxKernelTick {
		acquire.MinInputAge = measureInputSilence(c.socket.age.descriptor)
	}
}

// CheckConnected precedes an acquire, which must not start once its client has gone.
func (c *Conn) CheckConnected() error {
	if c.socket.IsDisconnected() {
		return errDisconnected
	}
	return nil
}
