package transport

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// handshakeStage orders the handshakes of one lane. If each step waited for a whole
// backlog, all would time out after most of their work.
type handshakeStage uint8

const (
	stageBegun handshakeStage = iota
	// The dialWindow limits a node's own dials, and nothing limits those of its peers.
	stageDialled
	stageAccepted
	stageCount
)

// handshakeScheduler is a semaphore that serves lanes in order of priority, so
// that a burst of handshakes delays neither leases nor established traffic.
// Slots are held only while computing, so every wait ends.
type handshakeScheduler struct {
	mutex     sync.Mutex
	freeSlots int
	waiters   [wire.LaneCount][stageCount][]chan struct{}
	// resumedAt is when a handshake last returned from a yield.
	resumedAt atomic.Pointer[time.Time]
}

// handshakeTimeSlice is for how long waiting handshakes run before they yield. On a busy processor each yield
// lasts for a time slice of every other goroutine, so one for each step would leave them almost no time.
const handshakeTimeSlice = 4 * time.Millisecond

func newHandshakeScheduler(slotCount int) *handshakeScheduler {
	return &handshakeScheduler{freeSlots: slotCount}
}

func (s *handshakeScheduler) acquireSlot(lane wire.Lane, stage handshakeStage) {
	s.mutex.Lock()
	if s.freeSlots > 0 {
		s.freeSlots--
		s.mutex.Unlock()
		return
	}
	granted := make(chan struct{})
	s.waiters[lane][stage] = append(s.waiters[lane][stage], granted)
	s.mutex.Unlock()
	<-granted
	// A woken goroutine runs next, so a chain of handshakes would starve one that
	// was preempted while it renewed a lease. See journal/design/overload.md.
	if resumedAt := s.resumedAt.Load(); resumedAt == nil || time.Since(*resumedAt) >= handshakeTimeSlice {
		runtime.Gosched()
		s.resumedAt.Store(new(time.Now()))
	}
}

func (s *handshakeScheduler) releaseSlot() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for lane := range s.waiters {
		for stage, waiters := range s.waiters[lane] {
			if len(waiters) > 0 {
				close(waiters[0])
				s.waiters[lane][stage] = waiters[1:]
				return
			}
		}
	}
	s.freeSlots++
}
