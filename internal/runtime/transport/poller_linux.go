//go:build !roamkv_portable

package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/support/wakeup"
)

// minYieldFrames is the size of a round that indicates a busy node. A yield
// wakes an idle processor, which would cost a quiet node too much.
const minYieldFrames = 12

// Above maxYieldProcessorCount the shards and pollers leave processors to the other goroutines, and a yield
// would only put the peers behind the callers. See journal/design/saturated-node.md.
const maxYieldProcessorCount = 3

// maxBatchFrames ends a batch within a pass, so that the goroutines that its frames wake need not wait for the rest.
const maxBatchFrames = 512

// poller reads some connections of one lane on one goroutine, so that the frames
// that are ready together share their replies' system calls.
//
// It has its own epoll instance, because the runtime's wakes a thread for every
// packet even if no goroutine waits for it. The runtime watches only outerEpoll,
// which the poller disables while it polls on a timer (see pacer).
//
//	runtime's epoll <- outerEpoll <- sockets (epoll) <- connections
type poller struct {
	transport    *Transport
	lane         wire.Lane
	group        *pollerGroup
	index        int
	sockets      int
	outerEpoll   *os.File
	outerEpollFD int
	timer        *preciseTimer

	mutex       sync.Mutex
	connections map[int32]*connection // nil once the poller has stopped

	// readMutex guards the rest.
	readMutex sync.Mutex
	isStopped bool
	events    [256]unix.EpollEvent
	buffers   *readBuffers
	// unfinished holds the connections that filled the buffer on their last read.
	unfinished []*connection
}

// pollState is the part of a socket that its poller maintains.
type pollState struct {
	descriptor int
	// ordinal selects the poller of a pollerGroup.
	ordinal uint32
	// writable receives a signal when a full socket has space again, or has failed.
	writable wakeup.Signal
	// isUnfinished and isHungUp are guarded by the poller's readMutex.
	isUnfinished, isHungUp bool
}

func startPoller(t *Transport, lane wire.Lane, group *pollerGroup, index int) (*poller, error) {
	timer, err := newPreciseTimer()
	if err != nil {
		return nil, err
	}
	sockets, socketsErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	outerEpoll, outerEpollErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	err = errors.Join(socketsErr, outerEpollErr, unix.SetNonblock(outerEpoll, true),
		unix.EpollCtl(outerEpoll, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{Events: unix.EPOLLIN}))
	if err != nil {
		unix.Close(sockets)
		unix.Close(outerEpoll)
		timer.file.Close()
		return nil, fmt.Errorf("create epoll instances: %w", err)
	}
	p := &poller{
		transport: t, lane: lane, group: group, index: index, sockets: sockets, outerEpoll: os.NewFile(uintptr(outerEpoll), "epoll"), outerEpollFD: outerEpoll, timer: timer,
		connections: map[int32]*connection{}, buffers: new(readBuffers),
	}
	if !t.startGoroutine(p.run) {
		p.stop()
		return nil, net.ErrClosed
	}
	return p, nil
}

func (p *poller) add(c *connection) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connections == nil {
		return net.ErrClosed
	}
	// The registration reports the state of the socket, so this also schedules a read, and wakes a waiting writer.
	descriptor := c.socket.polling.descriptor
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(descriptor)}
	if err := unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, descriptor, &event); err != nil {
		return os.NewSyscallError("epoll_ctl", err)
	}
	p.connections[event.Fd] = c
	return nil
}

func (p *poller) run() {
	t := p.transport
	defer p.stop()
	defer context.AfterFunc(t.ctx, func() { _ = p.outerEpoll.SetReadDeadline(time.Unix(1, 0)) })()
	outerEpoll, err := p.outerEpoll.SyscallConn()
	pollRound := func(uintptr) (isPacing bool) {
		frameCount := p.pollUntilEmpty()
		if p.lane == wire.DataLane && frameCount >= minYieldFrames && t.pacer.isPacing.Load() && runtime.GOMAXPROCS(0) <= maxYieldProcessorCount {
			// A timer puts the poller in front of all runnable goroutines, so on a
			// busy processor it would starve the sync loop. See journal/design/recovery-time.md.
			runtime.Gosched()
		}
		return p.lane == wire.DataLane && p.decidePacing(frameCount)
	}
	for err == nil {
		// All waits are inside one Read, because each Read discards the readiness
		// that the runtime has seen.
		err = outerEpoll.Read(pollRound)
		p.setWakeupsEnabled(false)
		for isPacing, polledAt := true, time.Now(); isPacing && err == nil; err = t.ctx.Err() {
			p.timer.sleep(max(t.pacer.getPeriod()-time.Since(polledAt), minPollPause))
			polledAt = time.Now()
			isPacing = pollRound(0)
			t.config.Handler.HandleBatchEnd(p.lane)
			t.Flush()
		}
		p.setWakeupsEnabled(true)
	}
}

// decidePacing reports whether the next poll should follow a timer. The first poller decides for all that are in use.
func (p *poller) decidePacing(frameCount uint64) bool {
	pacer := &p.transport.pacer
	if pacer.frameCount.Add(frameCount); p.index == 0 {
		return pacer.recordRound(time.Since(pacer.origin), p.transport.counters.writes.Load())
	}
	return pacer.isPacing.Load() && uint32(p.index) < p.group.activeCount.Load()
}

func (p *poller) setWakeupsEnabled(isOpen bool) {
	var event unix.EpollEvent
	if isOpen {
		event.Events = unix.EPOLLIN
	}
	// Both descriptors belong to the poller, and a modification allocates nothing.
	_ = unix.EpollCtl(p.outerEpollFD, unix.EPOLL_CTL_MOD, p.sockets, &event)
}

// pollUntilEmpty reads until no socket is known to have input, and returns the
// number of frames. Each pass visits each socket, so none starves.
func (p *poller) pollUntilEmpty() (total uint64) {
	origin := p.transport.pacer.origin
	for isComplete, startedAt := false, time.Since(origin); !isComplete; {
		var frameCount uint64
		p.readMutex.Lock()
		frameCount, isComplete = p.readReady()
		p.readMutex.Unlock()
		p.transport.endBatch(p.lane, frameCount)
		total += frameCount
		now := time.Since(origin)
		p.group.recordBusyTime(p.index, now-startedAt, now)
		startedAt = now
	}
	return total
}

// tryRead is pollUntilEmpty for another goroutine. It ends no batch.
func (p *poller) tryRead() {
	if !p.readMutex.TryLock() {
		return
	}
	defer p.readMutex.Unlock()
	for isComplete := p.isStopped; !isComplete; {
		var frameCount uint64
		frameCount, isComplete = p.readReady()
		p.transport.counters.framesReceived.Add(frameCount)
	}
}

// readReady makes one pass over the sockets that have input. It requires readMutex.
func (p *poller) readReady() (frameCount uint64, isComplete bool) {
	ready := p.collectEvents()
	reading := p.unfinished
	p.unfinished = p.unfinished[:0]
	nextBatchEnd := uint64(maxBatchFrames)
	readOnce := func(c *connection) (hasMore bool) {
		hasMore = c.readOnce(uintptr(c.socket.polling.descriptor), p.buffers)
		if frameCount += c.takeFrameCount(); frameCount >= nextBatchEnd && p.lane == wire.DataLane {
			nextBatchEnd = frameCount + maxBatchFrames
			p.transport.config.Handler.HandleBatchEnd(p.lane)
		}
		return hasMore
	}
	for _, c := range reading {
		// Each socket yields all that it holds, so all peers of a saturated node wait equally long. With equal
		// shares of bytes, it would never catch up with the few that send it their logs. See journal/design/slow-holders.md.
		hasMore := readOnce(c)
		if hasMore {
			unreadBytes, _ := unix.IoctlGetInt(c.socket.polling.descriptor, unix.SIOCINQ) // After an error, the next pass continues.
			for ; hasMore && unreadBytes > 0; unreadBytes -= len(p.buffers.ciphertext) {
				hasMore = readOnce(c)
			}
		}
		p.finishReading(c, hasMore)
	}
	clear(reading[len(p.unfinished):])
	return frameCount, ready < len(p.events) && len(p.unfinished) == 0
}

// collectEvents adds the ready connections to unfinished, and returns the number of events.
func (p *poller) collectEvents() int {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.sockets),
		uintptr(unsafe.Pointer(&p.events[0])), uintptr(len(p.events)), 0, 0, 0)
	if errno != 0 {
		return len(p.events) // Interrupted: poll again.
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, event := range p.events[:count] {
		c := p.connections[event.Fd]
		state := &c.socket.polling
		if event.Events&unix.EPOLLOUT != 0 {
			state.writable.Raise()
		}
		state.isHungUp = state.isHungUp || event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
		if !state.isUnfinished {
			state.isUnfinished = true
			p.unfinished = append(p.unfinished, c)
		}
	}
	return int(count)
}

// finishReading ends the turn of c in a pass. Another poller may have c afterwards.
func (p *poller) finishReading(c *connection, hasMore bool) {
	state := &c.socket.polling
	switch owner := p.group.findPoller(c); {
	case c.failure.Load() != nil:
		p.remove(c)
	case owner != p:
		p.unregister(c)
		state.isUnfinished = false
		if err := owner.add(c); err != nil {
			c.fail(err)
			p.remove(c)
		}
	case hasMore || state.isHungUp:
		p.unfinished = append(p.unfinished, c)
	default:
		state.isUnfinished = false
	}
}

func (p *poller) remove(c *connection) {
	p.unregister(c)
	c.close()
	c.socket.polling.writable.Raise()
}

func (p *poller) unregister(c *connection) {
	descriptor := c.socket.polling.descriptor
	p.mutex.Lock()
	delete(p.connections, int32(descriptor))
	p.mutex.Unlock()
	// Closing is not enough while a writer, or a child process, holds the socket.
	_ = unix.EpollCtl(p.sockets, unix.EPOLL_CTL_DEL, descriptor, nil)
}

func (p *poller) stop() {
	p.readMutex.Lock()
	defer p.readMutex.Unlock()
	p.isStopped = true
	p.mutex.Lock()
	connections := p.connections
	p.connections = nil
	p.mutex.Unlock()
	for _, c := range connections {
		c.fail(net.ErrClosed)
		p.remove(c)
	}
	p.outerEpoll.Close()
	p.timer.file.Close()
	unix.Close(p.sockets)
}

// detachedConn is a socket that the runtime does not poll. The file counts the
// users of its descriptor, so a concurrent Close is safe.
type detachedConn struct {
	net.Conn
	file *os.File
}

func (c detachedConn) Close() error { return c.file.Close() }

// detach replaces the socket's descriptor with a duplicate that the runtime
// does not know. os.NewFile registers only descriptors in non-blocking mode.
func (s *socket) detach() error {
	var descriptor int
	var duplicateErr error
	err := s.raw.Control(func(original uintptr) {
		descriptor, duplicateErr = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err = errors.Join(err, duplicateErr); err != nil {
		return fmt.Errorf("duplicate socket: %w", err)
	}
	closeErr, blockErr := s.Close(), unix.SetNonblock(descriptor, false)
	file := os.NewFile(uintptr(descriptor), "socket")
	var raw syscall.RawConn
	raw, err = file.SyscallConn()
	s.Conn, s.raw = detachedConn{s.Conn, file}, raw
	s.polling = pollState{descriptor: descriptor, writable: wakeup.NewSignal()}
	return errors.Join(closeErr, blockErr, err, unix.SetNonblock(descriptor, true))
}

// interrupt wakes the socket's poller and writer.
func (s *socket) interrupt() {
	_ = s.raw.Control(func(descriptor uintptr) { _ = unix.Shutdown(int(descriptor), unix.SHUT_RDWR) })
}

// waitUntilWritable may return early. The next write reports any failure.
func (s *socket) waitUntilWritable() error {
	<-s.polling.writable
	return nil
}
