package conn

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/roamkv/roamkv/internal/support/connlimit"
	"github.com/roamkv/roamkv/internal/support/nonblocking"
	"github.com/roamkv/roamkv/internal/support/wakeup"
)

const (
	// backlogChunkBytes is the unit in which a backlog is allocated and freed.
	backlogChunkBytes = 64 << 10
	// maxKernelBacklogBytes limits the unsent replies in the kernel, which the budget
	// does not see. The default is several megabytes for each connection.
	maxKernelBacklogBytes = 128 << 10
)

var errSlowClient = errors.New("the client holds memory and makes no progress")

// socket is a connection whose Write queues what the peer is not ready to
// read, in a backlog. Replies therefore go out on the goroutine that produced
// them, and a client may send a whole pipeline before it reads anything. It lies
// below TLS, which cannot resume a partial write.
type socket struct {
	net.Conn
	raw   syscall.RawConn
	usage *usage
	// progress is raised after each attempt to send the backlog.
	progress wakeup.Signal

	// reading belongs to the one goroutine that reads. receiveCallback is
	// receiveInput, bound once so that a read allocates no closure.
	reading         readAttempt
	receiveCallback func(descriptor uintptr) bool
	// unread has the input that the same goroutine has read ahead.
	unread inputQueue
	age    *inputAge
	// arrival is that of the input of the latest Read.
	arrival arrival
	// burstBytes is the input since the kernel last had none.
	burstBytes int
	// emptyReadCount counts the calls of Read whose input arrived after the kernel had none.
	emptyReadCount uint64
	// largeInputAt is the latest read of a burst of at least minSegmentBytes.
	largeInputAt time.Time
	// isNonblocking makes a Read that finds no input fail with os.ErrDeadlineExceeded.
	isNonblocking bool
	// isDrained is set from a readAhead that has taken all input until the next read from the kernel.
	isDrained bool

	// acceptedBytes counts the output that Write has got, and sentBytes what the kernel has got of it.
	acceptedBytes, sentBytes atomic.Int64

	mutex sync.Mutex
	// unsent is the argument and the result of sendUnsent, which is bound to
	// sendCallback once so that a write allocates no closure.
	unsent       []byte
	sendCallback func(descriptor uintptr) bool
	backlog      [][]byte
	// backlogBytes includes the chunk that flushBacklog is writing. That
	// goroutine runs exactly while backlogBytes is positive and err is nil.
	backlogBytes    int
	maxBacklogBytes int
	// chunkSentAt is when the backlog began, or a whole chunk of it last left.
	chunkSentAt time.Time
	// wroteAt is the time of the latest Write.
	wroteAt time.Time
	err     error
}

// newSocket takes a connection that has arrived after acceptedAfter.
func newSocket(accepted net.Conn, acceptedAfter time.Time, maxBacklogBytes int, shared *budget) (*socket, error) {
	raw, err := accepted.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, err
	}
	connlimit.LimitUnsentBytes(accepted, maxKernelBacklogBytes)
	s := &socket{Conn: accepted, raw: raw, maxBacklogBytes: maxBacklogBytes, usage: &usage{budget: shared}, progress: wakeup.NewSignal()}
	s.age = newInputAge(raw, acceptedAfter)
	s.sendCallback, s.receiveCallback = s.sendUnsent, s.receiveInput
	return s, nil
}

// readAttempt is the argument and the results of one read system call.
type readAttempt struct {
	buffer []byte
	size   int
	err    error
	// hasWaited is set if an earlier system call of the same Read found no input.
	hasWaited bool
}

func (s *socket) receiveInput(descriptor uintptr) (isDone bool) {
	r := &s.reading
	r.hasWaited = r.err != nil
	var arrived arrival
	if r.size, arrived, r.err = s.age.readInput(descriptor, r.buffer); r.size > 0 {
		s.arrival = arrived
	}
	return !errors.Is(r.err, syscall.EAGAIN)
}

// interruptReads makes a Read that waits, or the next, fail with os.ErrDeadlineExceeded.
func (s *socket) interruptReads() { _ = s.SetReadDeadline(time.Now()) } // fails only if closed, which Read reports

func (s *socket) setNonblocking() { s.isNonblocking = true }

// getOutputAge returns the time since the kernel last got output.
func (s *socket) getOutputAge() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(getLaterTime(s.wroteAt, s.chunkSentAt))
}

// receiveOnce is the Read of raw without its wait and its deadline.
func (s *socket) receiveOnce() error {
	var isDone bool
	if err := s.raw.Control(func(descriptor uintptr) { isDone = s.receiveInput(descriptor) }); err != nil || isDone {
		return err
	}
	return os.ErrDeadlineExceeded
}

// Read is that of net.Conn, without the cost of a blocking system call.
func (s *socket) Read(buffer []byte) (int, error) {
	if s.unread.size > 0 {
		return s.takeUnread(buffer), nil
	}
	s.reading = readAttempt{buffer: buffer}
	var err error
	if s.isNonblocking {
		err = s.receiveOnce()
	} else {
		err = s.raw.Read(s.receiveCallback)
	}
	if s.reading.hasWaited || s.isDrained {
		s.emptyReadCount, s.isDrained, s.burstBytes = s.emptyReadCount+1, false, 0
	}
	switch {
	case err != nil:
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return 0, cmp.Or(s.err, err) // flushBacklog may have closed the socket
	case s.reading.err != nil:
		return 0, s.reading.err
	case s.reading.size == 0 && len(buffer) > 0:
		return 0, io.EOF
	}
	if s.recordInput(s.reading.size); s.reading.size < len(buffer) {
		s.burstBytes = 0
	}
	return s.reading.size, nil
}

// Write sends what the kernel accepts now and queues the rest.
func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unsent, s.wroteAt = data, time.Now()
	s.acceptedBytes.Add(int64(len(data)))
	isDraining := s.backlogBytes > 0
	if !isDraining && s.err == nil {
		s.err = s.raw.Write(s.sendCallback)
	}
	if len(s.unsent) > 0 && s.err == nil {
		s.appendBacklog(s.unsent)
		if !isDraining {
			s.chunkSentAt = time.Now()
			go s.flushBacklog()
		}
	}
	s.unsent = nil
	if s.err != nil {
		return 0, s.err
	}
	return len(data), nil
}

// sendUnsent makes one write that does not block. It ignores errors, because
// flushBacklog then repeats the write and reports those that last.
func (s *socket) sendUnsent(descriptor uintptr) bool {
	size, _ := nonblocking.Write(descriptor, s.unsent)
	s.unsent = s.unsent[max(size, 0):]
	s.sentBytes.Add(int64(max(size, 0)))
	return true
}

func (s *socket) appendBacklog(data []byte) {
	s.backlogBytes += len(data)
	s.usage.addBytes(len(data))
	for len(data) > 0 {
		if len(s.backlog) == 0 || len(s.backlog[len(s.backlog)-1]) == backlogChunkBytes {
			s.backlog = append(s.backlog, nil)
		}
		last := &s.backlog[len(s.backlog)-1]
		size := min(len(data), backlogChunkBytes-len(*last))
		*last, data = append(*last, data[:size]...), data[size:]
	}
}

// flushBacklog sends the backlog, and closes the socket of a client that stalls.
func (s *socket) flushBacklog() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var chunk []byte
	for progressAt := time.Now(); s.backlogBytes > 0 && s.err == nil; s.progress.Raise() {
		if len(chunk) == 0 {
			chunk, s.backlog[0] = s.backlog[0], nil
			s.backlog = s.backlog[1:]
		}
		s.mutex.Unlock()
		_ = s.SetWriteDeadline(s.usage.getNextStallCheck()) // fails only if closed, which Write reports
		size, err := s.Conn.Write(chunk)
		s.mutex.Lock()
		chunk, s.backlogBytes = chunk[size:], s.backlogBytes-size
		s.usage.addBytes(-size)
		s.sentBytes.Add(int64(size))
		if len(chunk) == 0 {
			s.chunkSentAt = time.Now()
		}
		// A client that is still writing its pipeline cannot read yet.
		switch progressAt = getLaterTime(progressAt, s.age.getBacklogTime()); {
		case err != nil && !errors.Is(err, os.ErrDeadlineExceeded):
			s.err = err
		case size > 0:
			progressAt = time.Now()
		case s.usage.hasStalled(progressAt), s.backlogBytes > s.maxBacklogBytes && time.Since(progressAt) >= s.usage.stallTimeout:
			s.err = errSlowClient
			_ = s.Close()
		}
	}
	_ = s.SetWriteDeadline(time.Time{})
	s.usage.addBytes(-s.backlogBytes)
	s.backlog, s.backlogBytes = nil, 0
}

// fullBacklog is a backlog that exceeds its limit or the budget.
type fullBacklog struct {
	size       int
	progressAt time.Time
}

// checkBacklog returns the zero value if the backlog is within its limit and the budget, or after an error.
func (s *socket) checkBacklog() (fullBacklog, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err == nil && (s.backlogBytes > s.maxBacklogBytes || s.backlogBytes > 0 && s.usage.exceedsShare()) {
		return fullBacklog{s.backlogBytes, s.chunkSentAt}, nil
	}
	return fullBacklog{}, s.err
}

// waitUntilSent waits until the backlog is empty.
func (s *socket) waitUntilSent() error {
	for s.setMaxBacklogBytes(0); ; <-s.progress {
		if full, err := s.checkBacklog(); full.size == 0 {
			return err
		}
	}
}

// HasUnsentOutput reports whether the kernel has not got all output. It waits for a Write
// in progress, because the client can read that output and close before sentBytes counts it.
func (s *socket) HasUnsentOutput() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sentBytes.Load() < s.acceptedBytes.Load()
}

func (s *socket) setMaxBacklogBytes(maxBytes int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.maxBacklogBytes = maxBytes
}
