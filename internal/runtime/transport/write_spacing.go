package transport

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// A node with many peers has a frame or two for each in every poll, and a packet costs more than ten frames. So while it
// paces and exceeds maxWriteRate, it spaces the writes of each data link. A link that was idle still writes at once.
// See journal/design/write-spacing.md.
const (
	maxWriteRate                      = 7000
	writeSpacingStep, maxWriteSpacing = 500 * time.Microsecond, 8 * time.Millisecond
	// A queue of maxSpacedBytes is worth its own write.
	maxSpacedBytes = 16 << 10
)

// adjustSpacing follows each window of the pacer, in which the node made writeRate writes a second.
func (p *pacer) adjustSpacing(writeRate float64) {
	spacing := time.Duration(p.writeSpacing.Load())
	if writeRate > maxWriteRate {
		spacing = min(spacing+writeSpacingStep, maxWriteSpacing)
	} else {
		spacing = max(spacing-writeSpacingStep, 0)
	}
	p.writeSpacing.Store(int64(spacing))
}

// postponeWrite reports whether it has left the queue to a later poll. It requires the mutex.
func (l *link) postponeWrite() bool {
	p := &l.transport.pacer
	spacing := time.Duration(p.writeSpacing.Load())
	if spacing == 0 || l.lane != wire.DataLane || !p.isPacing.Load() {
		return false
	}
	if now := time.Since(p.origin); now >= l.writtenAt+spacing || l.queue.getLength() >= maxSpacedBytes {
		l.writtenAt = now
		return false
	}
	if !l.isPostponed {
		l.isPostponed = true
		l.transport.postponedLinks.add(postponedLink{l, l.writtenAt + spacing})
	}
	return true
}

// postponedLinks has the links that wait for their spacing, so that a flush need not lock each of them.
type postponedLinks struct {
	// firstDueAt is the earliest dueAt of waiting, or 0 if that is empty.
	firstDueAt atomic.Int64
	// mutex is taken after that of a link.
	mutex   sync.Mutex
	waiting []postponedLink
}

type postponedLink struct {
	link  *link
	dueAt time.Duration
}

func (s *postponedLinks) add(added postponedLink) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.waiting = append(s.waiting, added); len(s.waiting) == 1 || int64(added.dueAt) < s.firstDueAt.Load() {
		s.firstDueAt.Store(int64(added.dueAt))
	}
}

// takeDue removes the links that are due at now, and appends them to due.
func (s *postponedLinks) takeDue(due []*link, now time.Duration) []*link {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var firstDueAt time.Duration
	s.waiting = slices.DeleteFunc(s.waiting, func(postponed postponedLink) bool {
		if postponed.dueAt <= now {
			due = append(due, postponed.link)
		} else if firstDueAt == 0 || postponed.dueAt < firstDueAt {
			firstDueAt = postponed.dueAt
		}
		return postponed.dueAt <= now
	})
	s.firstDueAt.Store(int64(firstDueAt))
	return due
}

// flushPostponedLinks writes the links that are due, which are all once the pacing has ended.
func (t *Transport) flushPostponedLinks() {
	firstDueAt, now := time.Duration(t.postponedLinks.firstDueAt.Load()), time.Duration(math.MaxInt64)
	if firstDueAt == 0 {
		return
	}
	if t.pacer.isPacing.Load() {
		now = time.Since(t.pacer.origin)
	}
	if now < firstDueAt {
		return
	}
	var buffer [32]*link
	for _, l := range t.postponedLinks.takeDue(buffer[:0], now) {
		l.mutex.Lock()
		l.isPostponed = false
		l.flushAndUnlock()
	}
}
