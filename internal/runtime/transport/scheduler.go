package transport

import (
	"runtime"
	"sync"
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

const (
	// handshakeTimeSlice is for how long waiting handshakes run before they yield. On a busy processor each yield
	// lasts for a turn of every other goroutine, so one for each step would leave them almost no time.
	handshakeTimeSlice = 4 * time.Millisecond
	// A yield adds a slot for each yieldTimePerSlot that it has lasted, up to maxExtraSlots. Beside thousands of callers,
	// one slot would get one time slice in a second, and those callers may be waiting for the connections.
	yieldTimePerSlot = 4 * handshakeTimeSlice
	maxExtraSlots    = 32
)

// handshakeScheduler is a semaphore that serves lanes in order of priority, so
// that a burst of handshakes delays neither leases nor established traffic.
// Slots are held only while computing, so every wait ends.
type handshakeScheduler struct {
	mutex sync.Mutex
	// freeSlots includes extraSlots, and is negative while more are held than exist.
	freeSlots, extraSlots int
	waiters               [wire.LaneCount][stageCount][]chan struct{}
	// resumedAt is when a handshake last returned from a yield.
	resumedAt time.Time
}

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
	if now := time.Now(); s.isYieldDue(now) {
		runtime.Gosched()
		s.recordYield(time.Since(now))
	}
}

func (s *handshakeScheduler) isYieldDue(now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return now.Sub(s.resumedAt) >= handshakeTimeSlice
}

func (s *handshakeScheduler) recordYield(duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	extraSlots := min(int(duration/yieldTimePerSlot), maxExtraSlots)
	s.freeSlots, s.extraSlots, s.resumedAt = s.freeSlots+extraSlots-s.extraSlots, extraSlots, time.Now()
	s.grantFreeSlots()
}

func (s *handshakeScheduler) releaseSlot() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.freeSlots++
	s.grantFreeSlots()
}

// grantFreeSlots requires the mutex.
func (s *handshakeScheduler) grantFreeSlots() {
	for lane := range s.waiters {
		for stage := range s.waiters[lane] {
			for waiters := &s.waiters[lane][stage]; s.freeSlots > 0 && len(*waiters) > 0; s.freeSlots-- {
				close((*waiters)[0])
				*waiters = (*waiters)[1:]
			}
		}
	}
}
