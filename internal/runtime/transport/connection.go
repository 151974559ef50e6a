package transport

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
)

// connection is an authenticated stream of frames to and from one peer.
type connection struct {
	transport *Transport
	socket    *socket
	tls       *tls.Conn
	// peerAddress is the address that the peer advertises.
	peerAddress string
	// peerInstanceID identifies the peer's process, or is empty.
	peerInstanceID string
	// verification is used by the handshake, and then only by runCertificateChecks.
	verification *credentials.Verification
	// isRetired is set once the connection is only read, until it is closed.
	isRetired atomic.Bool
	// link is nil if this end only reads.
	link     *link
	failure  atomic.Pointer[error]
	liveness liveness

	// Guarded by link.mutex.
	isWriting, isFlushRequested bool

	// Used only by the poller.
	parser     frameParser
	frameCount uint64
}

// fail makes the poller close the connection, so that it never reads a
// descriptor that has been closed.
func (c *connection) fail(err error) {
	if !c.failure.CompareAndSwap(nil, &err) {
		return
	}
	c.socket.interrupt()
	if c.link != nil {
		c.link.detach(c)
	}
}

// retire closes the connection once the frames in flight have had time to arrive.
func (c *connection) retire() {
	if !c.isRetired.Swap(true) {
		time.AfterFunc(retirementTimeout, func() { c.fail(errors.New("connection was replaced")) })
	}
}

// detachAndRetire makes the link dial a new connection for its next frame.
func (c *connection) detachAndRetire() {
	c.retire()
	if c.link != nil {
		c.link.detach(c)
	}
}

// encryptToSocket appends the TLS records of plaintext to the socket's output.
func (c *connection) encryptToSocket(plaintext []byte) {
	c.liveness.hasWritten.set()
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
	if c.transport.bandwidthLimit.Load() != nil {
		return !c.socket.takeOutput()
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

// startReading passes an established connection to the poller of its lane.
func (c *connection) startReading() {
	t := c.transport
	t.counters.handshakes.Add(1)
	t.connectionsMutex.Lock()
	t.connections[c] = struct{}{}
	t.connectionsMutex.Unlock()
	if err := t.pollers[c.socket.lane].add(c); err != nil {
		c.fail(err)
		c.close()
	}
	c.liveness.isPolled.Store(true)
}

// close releases a connection that has failed. Only its poller calls it.
func (c *connection) close() {
	t := c.transport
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

// readOnce makes one read and handles its frames. It reports whether the socket
// may have more input, and fails the connection on an error.
//
// A short read proves that there is no more, except for an end of stream.
func (c *connection) readOnce(descriptor uintptr, buffers *readBuffers) (hasMore bool) {
	if c.failure.Load() != nil {
		return false
	}
	scratch, limit := buffers.ciphertext[:], c.transport.bandwidthLimit.Load()
	if limit != nil {
		scratch = getFirstSegment(scratch)
	}
	count, readErr := c.socket.readInput(descriptor, scratch)
	if limit != nil {
		waitForBandwidth(limit.inbound, count)
	}
	if count > 0 {
		c.liveness.hasRead.set()
	}
	// The handshake may have left records in the TLS layer, so it is drained
	// even if the socket was empty.
	if err := cmp.Or(c.handleInput(buffers.plaintext[:]), readErr); err != nil {
		c.fail(err)
		return false
	}
	return count == len(scratch)
}

// handleInput decrypts the socket's input and passes its frames to the handler.
func (c *connection) handleInput(plaintext []byte) error {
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
	if c.handleOwnFrame(frame) || c.transport.isFiltered(c.peerAddress, false) {
		return nil
	}
	c.frameCount++
	err := c.transport.config.Handler.HandleFrame(c.peerAddress, frame)
	if err != nil && !errors.Is(err, wire.ErrMalformed) {
		return fmt.Errorf("%w: %w", wire.ErrMalformed, err)
	}
	return err
}

// takeFrameCount returns the number of frames handled since its last call.
func (c *connection) takeFrameCount() uint64 {
	count := c.frameCount
	c.frameCount = 0
	return count
}

// endBatch tells the handler that a poller has handled frameCount frames, and
// has no more at hand.
func (t *Transport) endBatch(lane wire.Lane, frameCount uint64) {
	if frameCount > 0 {
		t.counters.framesReceived.Add(frameCount)
		t.config.Handler.HandleBatchEnd(lane)
	}
}
