package conn

import (
	"math"
	"net"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// From backlogCallCount calls in progress, more connections add no throughput.
	backlogCallCount = 512
	// throttleTime is how long the throttle outlasts the backlog.
	throttleTime = 2 * time.Second
	// throttledAcceptInterval gives connecting at most about a fifth of a core.
	throttledAcceptInterval = time.Millisecond
	// throttledQueueLength keeps a connection in the kernel's queue for less than any timeout of a client.
	throttledQueueLength = 16
	// The kernel reduces maxQueueLength to its own limit, which net.Listen also selects.
	maxQueueLength = math.MaxUint16
)

// acceptThrottle limits new connections once clients give up on an overloaded node (B11).
// A client that times out must reconnect, which costs ten times as much as its command.
// Without a limit, the node would only accept connections whose clients have already left.
type acceptThrottle struct {
	origin    time.Time
	callCount *atomic.Int64
	// activeUntil is a time since origin.
	activeUntil atomic.Int64
}

func (t *acceptThrottle) isActive() bool {
	return time.Since(t.origin) < time.Duration(t.activeUntil.Load())
}

// activateIfBacklogged reports whether the node has a backlog.
func (t *acceptThrottle) activateIfBacklogged() bool {
	isBacklogged := t.callCount.Load() >= backlogCallCount
	if isBacklogged {
		t.activeUntil.Store(int64(time.Since(t.origin) + throttleTime))
	}
	return isBacklogged
}

// throttledListener applies a throttle to the socket of its listener. Clients beyond the
// short queue wait in their own kernels, at no cost to the node.
type throttledListener struct {
	net.Listener
	raw         syscall.RawConn
	throttle    *acceptThrottle
	isThrottled bool
}

// Accept must be called from one goroutine.
func (l *throttledListener) Accept() (net.Conn, error) {
	if isActive := l.throttle.isActive(); isActive && !l.isThrottled {
		l.setQueueLength(throttledQueueLength)
	} else if !isActive && l.isThrottled {
		l.setQueueLength(maxQueueLength)
	}
	if l.isThrottled && l.throttle.activateIfBacklogged() {
		time.Sleep(throttledAcceptInterval)
	}
	return l.Listener.Accept()
}

// setQueueLength fails only on a closed socket, which Accept reports.
func (l *throttledListener) setQueueLength(length int) {
	l.isThrottled = length == throttledQueueLength
	_ = l.raw.Control(func(descriptor uintptr) { _ = syscall.Listen(int(descriptor), length) })
}
