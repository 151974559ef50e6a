package owner

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/presence"
	"github.com/roamkv/roamkv/internal/model/sharding"
	"github.com/roamkv/roamkv/internal/support/collections"
)

// resumeSweep schedules the resumes for which no caller waits (H17). Its window
// leaves half of the resumes' slots to callers. A handle that has resumed or ended
// stays in a queue until it reaches the head.
type resumeSweep struct {
	// urgent has the handles that resume as soon as a slot is free.
	urgent  []*unverifiedHandle
	handles *unverifiedHandles
	// unreported has the handles that await a report, oldest first (H20).
	unreported []unreportedHandle
	// paced has the others, whose tokens stay valid however long they wait.
	paced []*unverifiedHandle
	// absence bounds the process's last absence, and hasSeenDeparture is set by expeditePaced.
	absence          time.Duration
	hasSeenDeparture bool
	tickCount        uint64
}

type unreportedHandle struct {
	handle       *unverifiedHandle
	recordLeftAt time.Duration
}

// newResumeSweep returns the sweep of a process that was absent for at most absence.
func newResumeSweep(handles *unverifiedHandles, absence time.Duration, listingLimit int) resumeSweep {
	s := resumeSweep{handles: handles, absence: absence}
	handles.unscheduled = slices.Clone(handles.all)
	s.scheduleHandles(listingLimit)
	return s
}

// scheduleHandles visits up to listingLimit entries of former incarnations (H26), and queues the handles that are new to the sweep.
func (s *resumeSweep) scheduleHandles(listingLimit int) {
	s.handles.listFormer(listingLimit)
	for _, h := range s.handles.unscheduled {
		if h.isUrgent || s.absence >= h.absenceLimit || s.hasSeenDeparture {
			s.expedite(h)
		} else {
			s.paced = append(s.paced, h)
		}
	}
	s.handles.unscheduled = nil
}

func (s *resumeSweep) expedite(h *unverifiedHandle) {
	h.isUrgent, h.recordLeftAt = true, 0
	s.urgent = append(s.urgent, h)
}

// expeditePaced follows the departure of a member, which may have had reports for this process (H19).
func (s *resumeSweep) expeditePaced() {
	for _, h := range s.paced {
		if !h.isUrgent && s.handles.isPending(h) {
			s.expedite(h)
		}
	}
	s.paced, s.hasSeenDeparture = nil, true
}

// expediteAfterDepartures resumes the handles that await the report of a process that is absent (H20).
func (s *resumeSweep) expediteAfterDepartures(timeline *presence.Timeline) {
	for _, next := range s.unreported {
		if h := next.handle; h.recordLeftAt == next.recordLeftAt && s.handles.isPending(h) && h.successor != 0 && timeline.IsAbsent(h.successor) {
			s.expedite(h)
		}
	}
}

// countDepartures returns how many incarnations were members in or after previous, and are none in next.
func countDepartures(previous, next *clustermap.Map) int {
	return len(previous.Members) + int(next.LastIncarnation-previous.LastIncarnation) - len(next.Members)
}

func (s *resumeSweep) awaitReport(h *unverifiedHandle, now time.Duration) {
	h.isUrgent, h.recordLeftAt = true, now
	s.unreported = append(s.unreported, unreportedHandle{h, now})
}

// tick expedites the handles whose records left until overdueUntil, and one paced handle if that is the turn of shard.
func (s *resumeSweep) tick(overdueUntil time.Duration, shard sharding.Assignment) {
	for ; len(s.unreported) > 0; collections.TakeFirst(&s.unreported) {
		if next := s.unreported[0]; next.handle.recordLeftAt == next.recordLeftAt && s.handles.isPending(next.handle) {
			if next.recordLeftAt > overdueUntil {
				break
			}
			s.expedite(next.handle)
		}
	}
	s.tickCount++
	for len(s.paced) > 0 && len(s.urgent) == 0 && sharding.FindIndex(s.tickCount, shard.GetCount()) == shard.Index {
		if h := collections.TakeFirst(&s.paced); !h.isUrgent && s.handles.isPending(h) {
			s.expedite(h)
		}
	}
}
