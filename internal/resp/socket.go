package resp

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/roamkv/roamkv/internal/nonblocking"
	"github.com/roamkv/roamkv/internal/wakeup"
)

const backlogChunkBytes = 64 << 10

var errSlowClient = errors.New("the client does not read its replies")

// socket is a connection whose Write does not wait for the peer until a backlog
// reaches its limit. Replies therefore go out on the goroutine that produced
// them, and a client may send a whole pipeline before it reads anything. It lies
// below TLS, which cannot resume a partial write.
type socket struct {
	net.Conn
	raw          syscall.RawConn
	maxBacklog   int
	writeTimeout time.Duration
	// progress is raised whenever the backlog shrinks or sending fails.
	progress wakeup.Signal

	// reading belongs to the one goroutine that reads. receiveCallback is
	// reading.receiveInput, bound once so that a read allocates no closure.
	reading         readAttempt
	receiveCallback func(descriptor uintptr) bool

	mutex sync.Mutex
	// unsent is the argument and the result of sendUnsent, which is bound to
	// sendCallback once so that a write allocates no closure.
	unsent       []byte
	sendCallback func(descriptor uintptr) bool
	backlog      bytes.Buffer
	// backlogBytes includes the chunk that drainBacklog is writing. That
	// goroutine runs exactly while backlogBytes is positive and err is nil.
	backlogBytes int
	err          error
}

func newSocket(accepted net.Conn, config *Config) (*socket, error) {
	raw, err := accepted.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{Conn: accepted, raw: raw, maxBacklog: config.MaxOutputBytes, writeTimeout: config.WriteTimeout, progress: wakeup.NewSignal()}
	s.sendCallback, s.receiveCallback = s.sendUnsent, s.reading.receiveInput
	return s, nil
}

// readAttempt is the argument and the results of one read system call.
type readAttempt struct {
	buffer []byte
	size   int
	err    error
}

func (r *readAttempt) receiveInput(descriptor uintptr) (isDone bool) {
	r.size, r.err = nonblocking.Read(descriptor, r.buffer)
	return !errors.Is(r.err, syscall.EAGAIN)
}

// Read is that of net.Conn, without the cost of a blocking system call.
func (s *socket) Read(buffer []byte) (int, error) {
	s.reading = readAttempt{buffer: buffer}
	switch err := s.raw.Read(s.receiveCallback); {
	case err != nil:
		return 0, err
	case s.reading.err != nil:
		return 0, s.reading.err
	case s.reading.size == 0 && len(buffer) > 0:
		return 0, io.EOF
	}
	return s.reading.size, nil
}

// Write sends what the kernel accepts now and queues the rest.
func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	s.unsent = data
	isDraining := s.backlogBytes > 0
	if !isDraining && s.err == nil {
		s.err = s.raw.Write(s.sendCallback)
	}
	if len(s.unsent) > 0 && s.err == nil {
		s.backlog.Write(s.unsent)
		s.backlogBytes += len(s.unsent)
		if !isDraining {
			go s.drainBacklog()
		}
	}
	s.unsent = nil
	s.mutex.Unlock()
	if err := s.waitForBacklog(s.maxBacklog); err != nil {
		return 0, err
	}
	return len(data), nil
}

// sendUnsent makes one write that does not block. It ignores errors, because
// drainBacklog then repeats the write and reports those that last.
func (s *socket) sendUnsent(descriptor uintptr) bool {
	size, _ := nonblocking.Write(descriptor, s.unsent)
	s.unsent = s.unsent[max(size, 0):]
	return true
}

func (s *socket) drainBacklog() {
	chunk := make([]byte, backlogChunkBytes)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.backlogBytes > 0 && s.err == nil {
		size := copy(chunk, s.backlog.Next(len(chunk)))
		s.mutex.Unlock()
		_, err := s.Conn.Write(chunk[:size])
		s.mutex.Lock()
		s.backlogBytes -= size
		s.err = errors.Join(s.err, err)
		s.progress.Raise()
	}
	s.backlog = bytes.Buffer{}
}

// waitForBacklog waits until the backlog is at most maxBytes. It fails if the
// client reads nothing for the write timeout.
func (s *socket) waitForBacklog(maxBytes int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.backlogBytes > maxBytes && s.err == nil {
		s.mutex.Unlock()
		select {
		case <-s.progress:
			s.mutex.Lock()
		case <-time.After(s.writeTimeout):
			s.mutex.Lock()
			s.err = errSlowClient
		}
	}
	return s.err
}
