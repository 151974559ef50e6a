package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/wire"
)

// connection is an authenticated stream of frames to and from one peer.
type connection struct {
	transport *Transport
	socket    *socket
	tls       *tls.Conn
	// peerAddress is the address that the peer advertises.
	peerAddress string
	// link is nil if this end only reads.
	link    *link
	failure atomic.Pointer[error]

	// Guarded by link.mutex.
	isWriting, isFlushRequested bool

	// Used only by the reader.
	parser          frameParser
	batchFrameCount uint64
}

// fail makes the reader close the connection. Only the reader closes the
// socket: closing waits for the reader, and fail may be running on it.
func (c *connection) fail(err error) {
	if !c.failure.CompareAndSwap(nil, &err) {
		return
	}
	_ = c.socket.SetDeadline(time.Unix(1, 0))
	if c.link != nil {
		c.link.detach(c)
	}
}

// retire closes the connection once the frames in flight have had time to arrive.
func (c *connection) retire() {
	time.AfterFunc(retirementTimeout, func() { c.fail(errors.New("connection was replaced")) })
}

// encryptToSocket appends the TLS records of plaintext to the socket's output.
func (c *connection) encryptToSocket(plaintext []byte) {
	if _, err := c.tls.Write(plaintext); err != nil {
		c.fail(err)
	}
}

// tryWrite consumes queue, which may be nil, with one non-blocking write. It
// returns false if output remains for writeBlocking.
func (c *connection) tryWrite(queue *buffer) bool {
	if queue != nil {
		c.encryptToSocket(queue.bytes)
		queue.release()
	}
	isComplete, err := c.socket.tryWriteOutput()
	if err != nil {
		c.fail(err)
		return true
	}
	return isComplete
}

// writeBlocking writes the socket's unsent output, then consumes queue, which may be nil.
func (c *connection) writeBlocking(queue *buffer) {
	defer queue.release()
	err := c.socket.writeOutput()
	if queue != nil {
		for chunk := range slices.Chunk(queue.bytes, maxWriteBytes) {
			if err != nil {
				break
			}
			c.encryptToSocket(chunk)
			err = c.socket.writeOutput()
		}
	}
	if err != nil {
		c.fail(err)
	}
}

// startReader reads on a new goroutine, whose stack the handshake has not grown.
func (c *connection) startReader() {
	c.transport.counters.handshakes.Add(1)
	if !c.transport.startGoroutine(c.runReader) {
		c.socket.Close()
	}
}

func (c *connection) runReader() {
	t := c.transport
	t.connectionsMutex.Lock()
	t.connections[c] = struct{}{}
	t.connectionsMutex.Unlock()
	stop := context.AfterFunc(t.ctx, func() { c.fail(t.ctx.Err()) })
	defer stop()

	// The whole life of the connection is one RawConn.Read: each call discards the
	// poller's readiness, and so would need a read that fails with EAGAIN.
	err := c.socket.raw.Read(func(descriptor uintptr) bool {
		err := c.readAvailable(descriptor)
		if err != nil {
			c.fail(err)
		}
		return err != nil
	})
	if err != nil {
		c.fail(err)
	}
	c.socket.Close()
	t.connectionsMutex.Lock()
	delete(t.connections, c)
	t.connectionsMutex.Unlock()

	if err := *c.failure.Load(); errors.Is(err, wire.ErrMalformed) {
		t.counters.malformedFrames.Add(1)
		t.config.Logger.Error("closed a peer connection after a malformed frame", "peer", c.peerAddress, "error", err)
	} else {
		t.config.Logger.Debug("peer connection closed", "peer", c.peerAddress, "error", err)
	}
}

// readAvailable reads and handles input until the socket has no more.
//
// A short read proves that, so it is not confirmed by another system call. An
// end of stream that arrived with the last bytes is then noticed late: at the
// next write or keep-alive probe.
func (c *connection) readAvailable(descriptor uintptr) error {
	buffers := readBuffersPool.Get().(*readBuffers)
	defer readBuffersPool.Put(buffers)
	for c.failure.Load() == nil {
		count, err := c.socket.readInput(descriptor, buffers.ciphertext[:])
		// The handshake may have left records in the TLS layer, so it is drained
		// even if the socket was empty.
		if err := c.handleInput(buffers.plaintext[:]); err != nil {
			return err
		}
		if err != nil || count < len(buffers.ciphertext) {
			return err
		}
	}
	return io.ErrClosedPipe
}

// handleInput decrypts the socket's input and passes its frames to the handler.
func (c *connection) handleInput(plaintext []byte) error {
	defer c.endBatch()
	for {
		count, err := c.tls.Read(plaintext)
		if err := c.parser.parseChunk(plaintext[:count], c.handleFrame); err != nil {
			return err
		}
		if errors.Is(err, errNoInput) {
			return nil
		}
		if err != nil {
			return err
		}
	}
}

func (c *connection) handleFrame(frame []byte) error {
	if c.transport.isFiltered(c.peerAddress, false) {
		return nil
	}
	c.batchFrameCount++
	err := c.transport.config.Handler.HandleFrame(c.peerAddress, frame)
	if err != nil && !errors.Is(err, wire.ErrMalformed) {
		return fmt.Errorf("%w: %w", wire.ErrMalformed, err)
	}
	return err
}

func (c *connection) endBatch() {
	if c.batchFrameCount > 0 {
		c.transport.counters.framesReceived.Add(c.batchFrameCount)
		c.batchFrameCount = 0
		c.transport.config.Handler.HandleBatchEnd()
	}
}
