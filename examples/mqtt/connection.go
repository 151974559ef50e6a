package main

import (
	"bytes"
	"log/slog"
	"net"
	"sync"
	"time"
)

const (
	// closeTimeout is how long a closing connection has for its last packets.
	closeTimeout = time.Second
	// maxPendingBytes is reached only by a client that sends requests and reads no replies.
	maxPendingBytes = 4 * maxInFlightBytes
)

// bufferedConnection has a Write that neither blocks nor fails. So only the read side ends a
// connection, and it sees every PUBACK and DISCONNECT that the client has sent.
type bufferedConnection struct {
	*net.TCPConn

	mutex                            sync.Mutex
	pending                          net.Buffers
	pendingBytes                     int
	isFlushing, isShutDown, isClosed bool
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
