package admission

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// Slot is the admission state of one piece of work, which must not copy it. The zero
// value is idle.
//
//	idle --> waiting --> held --> expired
//	  \__________________^
//
// Release and Complete make it idle again.
type Slot struct {
	// Partition is that of the work. Its owner sets it.
	Partition clustermap.PartitionID
	// group is nil unless the slot is waiting.
	group *group
	// window is nil unless the slot is held or has expired.
	window *window
	// weight is the share of the window that the slot holds, or 0.
	weight    int
	startedAt time.Duration
	// older and newer link the held slots of window.
	older, newer *Slot
}

// IsWaiting reports whether the work is in a queue.
func (s *Slot) IsWaiting() bool { return s.group != nil }

// IsHeld reports whether the work counts towards a window.
func (s *Slot) IsHeld() bool { return s.weight > 0 }

// IsTimely reports whether the work holds its slot, or has lost it but is not far slower than the median.
func (s *Slot) IsTimely(now, maxAge time.Duration) bool {
	return s.IsHeld() || s.window != nil && now-s.startedAt < min(timelyMargin*s.window.medianLatency, maxAge)
}

// GetClass returns the class that admitted the work, even if the slot has expired.
func (s *Slot) GetClass() (class Class, isAdmitted bool) {
	if s.window == nil {
		return 0, false
	}
	return s.window.class, true
}

// SetBytes adjusts the weight of a held slot to the size of its write.
// A window that has grown admits no more bytes.
func (s *Slot) SetBytes(byteCount int) {
	if s.IsHeld() {
		s.setWeight(1 + byteCount/slotBytes*s.window.distance.getGrowth())
	}
}

// Release ends work that did not complete, or takes it out of its queue.
func (s *Slot) Release() {
	s.setWeight(0)
	s.window, s.group = nil, nil
}

// Complete ends work that has been answered, and records its latency.
func (s *Slot) Complete(now time.Duration) {
	if s.window != nil {
		s.window.recordLatency(now - s.startedAt)
		s.window.rate.recordCompletion(max(s.weight, 1))
	}
	s.Release()
}

// MoveTo passes a slot that is not waiting to the next stage of the same work.
func (s *Slot) MoveTo(next *Slot) {
	next.Release()
	*next, *s = *s, Slot{Partition: s.Partition}
	if next.IsHeld() {
		next.link()
	}
}

func (s *Slot) link() { s.older.newer, s.newer.older = s, s }

// setWeight changes the share of a held slot. A weight of 0 makes it expire.
func (s *Slot) setWeight(weight int) {
	if !s.IsHeld() {
		return
	}
	s.window.heldWeight += weight - s.weight
	if s.weight = weight; weight == 0 {
		s.older.newer, s.newer.older = s.newer, s.older
		s.older, s.newer = nil, nil
	}
}
