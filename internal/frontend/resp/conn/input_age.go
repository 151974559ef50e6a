package conn

import (
	"errors"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/roamkv/roamkv/internal/frontend/resp/goredis"
	"github.com/roamkv/roamkv/internal/support/nonblocking"
)

// This file bounds the age of a connection's input (H23): input is younger than the latest time at which its socket
// was seen empty. That holds whatever has delayed the node, so nothing needs to detect a pause.

const (
	// pollInterval is about the age that fresh input on an idle connection is taken to have.
	pollInterval = 50 * time.Millisecond
	// After backlogBytes of input, the receive window may have closed, so that more waits at the sender.
	// The read that empties the socket may be the one that opens it. So an empty socket counts only once it is
	// seen again a round later: 2 ms and two round trips, within these bounds.
	backlogBytes               = 16 << 10
	minRoundTime, maxRoundTime = 2 * time.Millisecond, 50 * time.Millisecond
	// maxKernelInputBytes exceeds the largest default send buffer of Linux, which is 4 MiB. The receive buffer
	// has no such bound (32 MiB since Linux 6.16), so each checkpoint measures its contents.
	maxKernelInputBytes = 12 << 20
	// maxKernelTick is the largest error of the kernel's times for a socket.
	maxKernelTick = 10 * time.Millisecond
	// maxPromptReadDelay is the wait that an acquire's owner ignores (H24).
	maxPromptReadDelay = 200 * time.Millisecond
)

// arrival says when input was sent.
type arrival struct {
	sentAfter time.Time
	// firstReadAt is when the first input since sentAfter was read.
	firstReadAt time.Time
}

// getAcquireAge omits the time before a prompt first read. The last acquires of a long
// pipeline would otherwise yield to those that other clients completed just before it was sent.
func (a arrival) getAcquireAge() time.Duration {
	if a.firstReadAt.Sub(a.sentAfter) <= maxPromptReadDelay {
		return time.Since(getLaterTime(a.sentAfter, a.firstReadAt))
	}
	return time.Since(a.sentAfter)
}

// inputAge is the bound of one socket. It is safe for concurrent use.
type inputAge struct {
	descriptor int32
	link       goredis.Link
	roundTime  time.Duration

	// mutex is held during a read, so that no poll counts a socket as empty before that read is recorded.
	mutex sync.Mutex
	// sentAfter precedes the sending of all input that has not been read. previousSentAfter is its value before the latest poll.
	sentAfter, previousSentAfter time.Time
	// firstReadAt is zero until input has followed the latest empty socket.
	firstReadAt time.Time
	// backlogAt is when roundBytes last reached backlogBytes.
	// drainedAt is when the socket was first empty after that, or zero.
	backlogAt, drainedAt time.Time
	roundBytes           int
	// checkpointBytes have been read since checkpointAt, when the receive buffer held bufferedBytes.
	checkpointAt                   time.Time
	checkpointBytes, bufferedBytes int
}

func newInputAge(raw syscall.RawConn, sentAfter time.Time) *inputAge {
	a := &inputAge{descriptor: -1, sentAfter: sentAfter, previousSentAfter: sentAfter, checkpointAt: time.Now()}
	_ = raw.Control(func(descriptor uintptr) { // fails only if closed, and poll ignores -1
		a.descriptor, a.link = int32(descriptor), describeLink(descriptor)
		a.bufferedBytes = countBufferedBytes(a.descriptor)
		a.roundTime = min(minRoundTime+2*a.link.RoundTrip, maxRoundTime)
	})
	return a
}

// readInput makes one read system call.
func (a *inputAge) readInput(descriptor uintptr, buffer []byte) (size int, arrived arrival, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	startedAt := time.Now()
	if size, err = nonblocking.Read(descriptor, buffer); size > 0 {
		if a.firstReadAt.IsZero() {
			a.firstReadAt = startedAt
		}
		arrived = arrival{a.sentAfter, a.firstReadAt}
		a.recordInput(size)
	}
	if size > 0 && size < len(buffer) || errors.Is(err, syscall.EAGAIN) {
		a.recordEmptySocket(startedAt)
	}
	return size, arrived, err
}

func (a *inputAge) recordInput(size int) {
	if a.roundBytes += size; a.roundBytes >= backlogBytes {
		a.backlogAt, a.drainedAt, a.roundBytes = time.Now(), time.Time{}, 0
	}
	// This advances the bound of a socket that is never empty.
	if a.checkpointBytes += size; a.checkpointBytes >= a.bufferedBytes+maxKernelInputBytes {
		a.sentAfter, a.checkpointAt, a.checkpointBytes = getLaterTime(a.sentAfter, a.checkpointAt), time.Now(), 0
		a.bufferedBytes = countBufferedBytes(a.descriptor)
	}
}

// countBufferedBytes returns the unread bytes in the receive buffer of a socket, or 0 for any other descriptor.
func countBufferedBytes(descriptor int32) int {
	count, _ := unix.IoctlGetInt(int(descriptor), bufferedBytesRequest)
	return count
}

// recordEmptySocket takes a time from before the system call that found no input.
func (a *inputAge) recordEmptySocket(emptyAt time.Time) {
	if emptyAt.Before(a.backlogAt) { // a poll that a read has overtaken, or the read of the backlog itself
		return
	}
	if a.drainedAt.IsZero() && !a.backlogAt.IsZero() {
		a.drainedAt, a.roundBytes = time.Now(), 0
	}
	if emptyAt.Sub(a.drainedAt) >= a.roundTime {
		a.sentAfter, a.firstReadAt, a.roundBytes = getLaterTime(a.sentAfter, emptyAt), time.Time{}, 0
	}
}

func (a *inputAge) recordEmptyPoll(startedAt time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.previousSentAfter = a.sentAfter
	a.recordEmptySocket(startedAt)
}

// mayHaveBacklog reports whether input can still wait at the sender.
func (a *inputAge) mayHaveBacklog() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.backlogAt.After(a.sentAfter)
}

// getBacklogTime returns when much input last arrived.
func (a *inputAge) getBacklogTime() time.Time {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.backlogAt
}

// getAcceptedAfter is for a listener, and returns a time before its latest connection arrived.
// It ignores the latest poll, which can have run between the accept and this call.
func (a *inputAge) getAcceptedAfter() time.Time {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.previousSentAfter
}

func getLaterTime(first, second time.Time) time.Time {
	if second.After(first) {
		return second
	}
	return first
}

// socketPoller advances the bounds of the sockets that nobody reads.
type socketPoller struct {
	// sockets has keys of type *inputAge, and no values.
	sockets sync.Map

	ages   []*inputAge
	polled []unix.PollFd
}

func (p *socketPoller) addSocket(age *inputAge)    { p.sockets.Store(age, nil) }
func (p *socketPoller) removeSocket(age *inputAge) { p.sockets.Delete(age) }

// pollUntilDone polls every pollInterval.
func (p *socketPoller) pollUntilDone(done <-chan struct{}) {
	for ticks := time.Tick(pollInterval); ; {
		select {
		case <-ticks:
			p.pollSockets()
		case <-done:
			return
		}
	}
}

// pollSockets may poll the reused descriptor of a closed socket, whose bound no longer matters.
func (p *socketPoller) pollSockets() {
	p.ages, p.polled = p.ages[:0], p.polled[:0]
	for key := range p.sockets.Range {
		age := key.(*inputAge)
		p.ages, p.polled = append(p.ages, age), append(p.polled, unix.PollFd{Fd: age.descriptor, Events: unix.POLLIN})
	}
	defer clear(p.ages)
	startedAt := time.Now()
	if _, err := unix.Poll(p.polled, 0); err != nil {
		return // The bounds stay valid.
	}
	for index, age := range p.ages {
		if p.polled[index].Revents == 0 {
			age.recordEmptyPoll(startedAt)
		}
	}
}
