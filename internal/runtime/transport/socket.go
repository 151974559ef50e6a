package transport

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/support/nonblocking"
)

// errNoInput is a temporary net.Error, after which crypto/tls keeps a partial
// record and lets Read be called again.
var errNoInput = os.ErrDeadlineExceeded

// socket is the net.Conn beneath a tls.Conn. During the handshake it blocks
// like any other. Afterwards crypto/tls reads and writes only memory, and the
// connection decides when to make system calls.
type socket struct {
	net.Conn
	raw            syscall.RawConn
	counters       *counters
	polling        pollState
	bandwidthLimit *atomic.Pointer[bandwidthLimit]

	// scheduler is nil after the handshake.
	scheduler *handshakeScheduler
	createdAt time.Time
	lane      wire.Lane

	// input is ciphertext that crypto/tls has not consumed. Only the reader uses it.
	input []byte

	// outputMutex exists because crypto/tls also writes alerts while it reads.
	outputMutex sync.Mutex
	output      *buffer

	// Only the connection's current writer uses these. tryWriteFunc is the
	// method value of writeUnsent, allocated once.
	unsent       *buffer
	writeError   error
	isLimited    bool
	tryWriteFunc func(descriptor uintptr) bool
}

// newSocket returns a socket that holds a slot of the handshake scheduler until
// endHandshake.
func (t *Transport) newSocket(conn *net.TCPConn, lane wire.Lane) (*socket, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	var optionError error
	err = raw.Control(func(descriptor uintptr) { optionError = setRetransmissionTimeout(descriptor, retransmissionTimeout) })
	if err = errors.Join(err, optionError); err != nil {
		return nil, fmt.Errorf("set TCP retransmission timeout: %w", err)
	}
	s := &socket{Conn: conn, raw: raw, counters: &t.counters, bandwidthLimit: &t.bandwidthLimit, scheduler: t.scheduler, createdAt: time.Now(), lane: lane}
	s.tryWriteFunc = s.writeUnsent
	s.scheduler.acquireSlot(lane, stageDialled) // An accepted socket waits for its turn in setLane.
	return s, nil
}

// setLane sets the priority of the rest of the handshake.
func (s *socket) setLane(lane wire.Lane) {
	s.lane = lane
	s.scheduler.releaseSlot()
	s.scheduler.acquireSlot(lane, stageAccepted)
}

func (s *socket) endHandshake() {
	s.scheduler.releaseSlot()
	s.scheduler = nil
}

// Read implements net.Conn for crypto/tls.
func (s *socket) Read(output []byte) (int, error) {
	if s.scheduler != nil {
		// A slow or paused peer must not hold a slot.
		s.scheduler.releaseSlot()
		defer s.scheduler.acquireSlot(s.lane, stageBegun)
		return s.Conn.Read(output)
	}
	if len(s.input) == 0 {
		s.input = nil
		return 0, errNoInput
	}
	count := copy(output, s.input)
	s.input = s.input[count:]
	return count, nil
}

// Write implements net.Conn for crypto/tls.
func (s *socket) Write(ciphertext []byte) (int, error) {
	if s.scheduler != nil {
		return s.Conn.Write(ciphertext)
	}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if s.output == nil {
		s.output = acquireBuffer()
	}
	s.output.bytes = append(s.output.bytes, ciphertext...)
	return len(ciphertext), nil
}

// readInput makes one non-blocking read into scratch, and offers it to crypto/tls.
func (s *socket) readInput(descriptor uintptr, scratch []byte) (int, error) {
	s.counters.reads.Add(1)
	count, err := nonblocking.Read(descriptor, scratch)
	switch {
	case errors.Is(err, syscall.EAGAIN):
		return 0, nil
	case err != nil:
		return 0, os.NewSyscallError("read", err)
	case count == 0:
		return 0, io.EOF
	}
	s.counters.bytesReceived.Add(uint64(count))
	s.input = scratch[:count]
	return count, nil
}

// takeOutput moves the output to unsent, if that is empty, and reports whether
// there is anything to write.
func (s *socket) takeOutput() bool {
	if s.unsent == nil {
		s.outputMutex.Lock()
		s.unsent, s.output = s.output, nil
		s.outputMutex.Unlock()
	}
	return s.unsent != nil
}

// tryWriteOutput makes one non-blocking write and reports whether it took everything.
func (s *socket) tryWriteOutput() (isComplete bool, err error) {
	if !s.takeOutput() {
		return true, nil
	}
	if err := s.raw.Write(s.tryWriteFunc); err != nil {
		return false, err
	}
	return s.unsent == nil, s.writeError
}

func (s *socket) writeUnsent(descriptor uintptr) bool {
	ciphertext := s.unsent.bytes
	if s.isLimited {
		ciphertext = getFirstSegment(ciphertext)
	}
	count, err := nonblocking.Write(descriptor, ciphertext)
	if err == nil {
		s.consumeUnsent(count)
	} else if !errors.Is(err, syscall.EAGAIN) {
		s.writeError = os.NewSyscallError("write", err)
	}
	return true
}

// writeOutput blocks until the kernel has accepted all output.
func (s *socket) writeOutput() error {
	for s.takeOutput() {
		limit := s.bandwidthLimit.Load()
		if s.isLimited = limit != nil; s.isLimited {
			waitForBandwidth(limit.outbound, len(getFirstSegment(s.unsent.bytes)))
		}
		isComplete, err := s.tryWriteOutput()
		if err == nil && !isComplete && !s.isLimited {
			err = s.waitUntilWritable()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *socket) consumeUnsent(count int) {
	s.counters.writes.Add(1)
	s.counters.bytesSent.Add(uint64(count))
	s.unsent.bytes = append(s.unsent.bytes[:0], s.unsent.bytes[count:]...)
	if len(s.unsent.bytes) == 0 {
		s.unsent.release()
		s.unsent = nil
	}
}
