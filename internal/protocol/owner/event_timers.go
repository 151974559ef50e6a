package owner

import (
	"cmp"
	"container/heap"
	"time"

	"github.com/roamkv/roamkv/internal/model/presence"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/admission"
	"github.com/roamkv/roamkv/internal/protocol/events"
	"github.com/roamkv/roamkv/internal/support/collections"
)

// eventTimers make an owner write its record when an event falls due (N5).
// Voters look only once a second, and never at the events of a held record.
type eventTimers struct {
	// dueAt has each key's one valid timer, in Unix milliseconds.
	dueAt map[string]int64
	queue timerHeap
	// hints are in the order of their times. Each key of isHintQueued has exactly one.
	hints        []eventHint
	isHintQueued map[string]bool
}

// eventHint is for a record that has left while its header may name this node (N11).
type eventHint struct {
	key string
	// dueAt is monotonic.
	dueAt time.Duration
	// deliveries have failed if the hint finds their events again (N12).
	deliveries []*events.Delivery
}

type eventTimer struct {
	key   string
	dueAt int64
}

// timerHeap implements heap.Interface.
type timerHeap []eventTimer

func (h *timerHeap) Len() int           { return len(*h) }
func (h *timerHeap) Less(a, b int) bool { return (*h)[a].dueAt < (*h)[b].dueAt }
func (h *timerHeap) Swap(a, b int)      { (*h)[a], (*h)[b] = (*h)[b], (*h)[a] }
func (h *timerHeap) Push(timer any)     { *h = append(*h, timer.(eventTimer)) }

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	timer := (*h)[last]
	(*h)[last], *h = eventTimer{}, (*h)[:last]
	return timer
}

// resetEventTimer leaves a distant event to the voters, so that the record can
// leave memory. A record with events stays, so its timer advances in steps. That bounds the queue.
func (s *sessionEditor) resetEventTimer(p *pipeline) {
	timers, key, dueAt := &s.timers, p.entry.key, p.latest.getMetadata().GetNextEventTime(p.latest.record)
	if detachAt := s.getDetachTime(p); detachAt < presence.Never && s.host.HasLease(s.now) {
		// The absence may have to wait for the next grant (H15).
		dueAt = min(dueAt, max(detachAt, s.addMilliseconds(s.config.RetryInterval/4)))
	}
	maxDelay := (s.config.IdleTimeout + s.config.EventRetryInterval).Milliseconds()
	if p.entry.hasEvents {
		dueAt = min(dueAt, cmp.Or(p.latest.getMetadata().GetEventHintTime(p.latest.holder), dueAt))
		dueAt -= max(0, dueAt-s.now.UnixMilli()-1) / maxDelay * maxDelay
	}
	if dueAt > s.now.UnixMilli()+maxDelay {
		delete(timers.dueAt, key)
	} else if timers.dueAt[key] != dueAt {
		timers.dueAt[key] = dueAt
		heap.Push(&timers.queue, eventTimer{key, dueAt})
	}
}

// finishPreload tells the voters that this owner has a timer for the limit of the attached token (N5).
func (s *sessionEditor) finishPreload(p *pipeline) {
	if versioned.NeedsPreload(p.latest.holder) && s.getDetachTime(p) < presence.Never && s.timers.hasTimer(p.entry.key) {
		p.latest.holder &^= versioned.HolderPreloadBit
		p.markChanged()
	}
}

func (t *eventTimers) hasTimer(key string) bool { return t.dueAt[key] != 0 }

// fireEventTimers uses only the commit slots for which nothing else waits.
func (shard *Shard) fireEventTimers() {
	timers := &shard.sessions.timers
	for len(timers.queue) > 0 && shard.now.IsSynchronized() && timers.queue[0].dueAt <= shard.now.UnixMilli() && shard.scheduler.CountFreeSlots(admission.Commits) > 0 {
		timer := heap.Pop(&timers.queue).(eventTimer)
		if timers.dueAt[timer.key] != timer.dueAt {
			continue
		}
		delete(timers.dueAt, timer.key)
		if e := shard.entries.findServing(timer.key); e != nil {
			shard.runJob(e, job{})
		}
	}
}

// scheduleEventHint runs as e leaves. No voter hints while the header names this member,
// and the next owner, if there is one, may never write the record.
func (s *sessionEditor) scheduleEventHint(e *entry) {
	deliveries, own := s.router.RemoveRecord(e.key, s.now.Monotonic), versioned.EncodeEventOwner(uint64(s.self))
	if p := e.pipeline; e.holder == own || p != nil && p.sent != nil && p.sent.Holder == own {
		s.queueEventHint(e.key, deliveries)
	}
}

// queueEventHint keeps an earlier hint of key. Each hint causes the next, so a second would repeat for ever.
func (s *sessionEditor) queueEventHint(key string, deliveries []*events.Delivery) {
	if s.timers.isHintQueued[key] {
		return
	}
	s.timers.isHintQueued[key] = true
	s.timers.hints = append(s.timers.hints, eventHint{key, s.now.Monotonic + s.config.EventRetryInterval, deliveries})
}

func (shard *Shard) startEventHints() {
	for hints := &shard.sessions.timers.hints; len(*hints) > 0 && (*hints)[0].dueAt <= shard.now.Monotonic && shard.scheduler.CountFreeSlots(admission.Hints) > 0; {
		hint := collections.TakeFirst(hints)
		delete(shard.sessions.timers.isHintQueued, hint.key)
		if !shard.isPartitionAvailable(hint.key) {
			shard.sessions.queueEventHint(hint.key, hint.deliveries)
			continue
		}
		shard.hints.startHint(&Request{Key: hint.key, Payload: &Execute{}}, func(err error) {
			if err != nil {
				shard.sessions.queueEventHint(hint.key, hint.deliveries)
			}
			shard.sessions.router.RecordFailures(hint.deliveries, shard.now.Monotonic)
		})
	}
}
