package main

import (
	"bytes"
	"errors"
	"log/slog"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// closeTimeout is how long a closing connection has for its last packets.
	closeTimeout = time.Second
	// maxPendingBytes is reached only by a client that sends requests and reads no replies.
	maxPendingBytes = 4 * maxInFlightBytes
	// maxLateBytes exceeds a socket's receive buffer. It ends a closing connection whose client keeps sending.
	maxLateBytes = 8 << 20
)

// bufferedConnection has a Write that neither blocks nor fails. So only the read side ends a
// connection, and it sees every PUBACK and DISCONNECT that the client has sent.
type bufferedConnection struct {
	*net.TCPConn

	mutex                            sync.Mutex
	pending                          net.Buffers
	pendingBytes                     int
	isFlushing, isShutDown, isClosed bool
	// lateBytes counts what Read has returned after the present deadline.
	lateBytes int
}

// Read returns what has arrived even after the deadline, which also passes while the broker is paused.
func (c *bufferedConnection) Read(buffer []byte) (int, error) {
	count, err := c.TCPConn.Read(buffer)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		c.lateBytes = 0
		return count, err
	}
	if socket, socketErr := c.SyscallConn(); socketErr == nil && c.lateBytes < maxLateBytes {
		// The descriptor does not block, and Control ignores the deadline.
		_ = socket.Control(func(descriptor uintptr) { count, _ = syscall.Read(int(descriptor), buffer) })
	}
	if count <= 0 {
		return 0, err
	}
	c.lateBytes += count
	return count, nil
}

func (c *bufferedConnection) Write(packet []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.isShutDown || c.isClosed:
	case c.pendingBytes > maxPendingBytes:
		slog.Warn("disconnecting a client that reads no replies", "address", c.RemoteAddr(), "pending_bytes", c.pendingBytes)
		c.isClosed = true
		_ = c.TCPConn.Close()
	default:
		c.pending, c.pendingBytes = append(c.pending, bytes.Clone(packet)), c.pendingBytes+len(packet)
		if !c.isFlushing {
			c.isFlushing = true
			go c.flushPending()
		}
	}
	return len(packet), nil
}

func (c *bufferedConnection) flushPending() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.pending) > 0 {
		packet := c.pending[0]
		c.pending[0], c.pending = nil, c.pending[1:]
		c.mutex.Unlock()
		_, _ = c.TCPConn.Write(packet) // Read reports a broken socket, after the data that it has received.
		c.mutex.Lock()
		c.pendingBytes -= len(packet)
	}
	if c.isFlushing = false; c.isClosed {
		_ = c.TCPConn.Close()
	}
}

// SetDeadline sets the keep-alive timeout, which applies only to reads.
func (c *bufferedConnection) SetDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isShutDown {
		return nil
	}
	return c.SetReadDeadline(deadline)
}

// shutDown disconnects the client at once. Reads continue for closeTimeout, since a DISCONNECT may be unread.
// No write is possible from the start of beforeEOF, and the client sees the EOF only after its end.
func (c *bufferedConnection) shutDown(beforeEOF func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isShutDown {
		c.isShutDown = true
		beforeEOF()
		_, _ = c.CloseWrite(), c.SetReadDeadline(time.Now().Add(closeTimeout))
	}
}

// Close gives the pending packets closeTimeout, since the last may be a CONNACK that refuses the client.
func (c *bufferedConnection) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed = true; c.isFlushing {
		return c.SetWriteDeadline(time.Now().Add(closeTimeout))
	}
	return c.TCPConn.Close()
}
