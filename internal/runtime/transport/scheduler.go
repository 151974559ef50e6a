package transport

import (
	"runtime"
	"slices"
	"sync"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// handshakeScheduler is a semaphore that serves lanes in order of priority, so
// that a burst of handshakes delays neither leases nor established traffic.
// Slots are held only while computing, so every wait ends.
type handshakeScheduler struct {
	mutex     sync.Mutex
	freeSlots int
	waiters   [wire.LaneCount][]chan struct{}
}

func newHandshakeScheduler(slotCount int) *handshakeScheduler {
	return &handshakeScheduler{freeSlots: slotCount}
}

// acquireSlot puts a handshake that has begun before the others of its lane. If each
// step waited for a whole backlog, all would time out after most of their work.
func (s *handshakeScheduler) acquireSlot(lane wire.Lane, hasBegun bool) {
	s.mutex.Lock()
	if s.freeSlots > 0 {
		s.freeSlots--
		s.mutex.Unlock()
		return
	}
	granted := make(chan struct{})
	if hasBegun {
		s.waiters[lane] = slices.Insert(s.waiters[lane], 0, granted)
	} else {
		s.waiters[lane] = append(s.waiters[lane], granted)
	}
	s.mutex.Unlock()
	<-granted
	// A woken goroutine runs next, so a chain of handshakes would starve one that
	// was preempted while it renewed a lease. See journal/design/overload.md.
	runtime.Gosched()
}

func (s *handshakeScheduler) releaseSlot() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for lane, waiters := range s.waiters {
		if len(waiters) > 0 {
			close(waiters[0])
			s.waiters[lane] = waiters[1:]
			return
		}
	}
	s.freeSlots++
}
