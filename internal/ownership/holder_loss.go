package ownership

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/wire"
)

// This file reports the sessions that end without a release (H11).

// maxPendingEvents bounds the events of one record. A further one replaces the oldest.
const maxPendingEvents = 16

// HolderLoss says that a token has ended without a release or a successor.
type HolderLoss struct {
	Key   string
	Token uint64
}

// pendingEvents is the stored list of events that no client has acknowledged.
type pendingEvents struct {
	List []pendingEvent
	// DueAt is the time of the next delivery, in Unix milliseconds.
	DueAt int64
}

type pendingEvent struct {
	Token     uint64
	ExpiresAt int64
}

func (p *pendingEvents) Code(c *wire.Codec) {
	if wire.Slice(c, &p.List, wire.Struct); len(p.List) > 0 {
		wire.Int(c, &p.DueAt)
	}
}

func (e *pendingEvent) Code(c *wire.Codec) {
	wire.Uint(c, &e.Token)
	wire.Int(c, &e.ExpiresAt)
}

// addEvent stores an event in the write that ends token.
func (l *Layer) addEvent(w *work, token uint64) {
	events := w.latest.getEvents()
	events.List = events.List[max(0, len(events.List)+1-maxPendingEvents):]
	events.List = append(events.List, pendingEvent{Token: token, ExpiresAt: l.addMilliseconds(l.config.EventRetention)})
	l.deliverAfterCommit(w)
}

func (l *Layer) deliverAfterCommit(w *work) {
	w.latest.getEvents().DueAt = l.addMilliseconds(l.config.EventRetryInterval)
	w.markChanged()
	w.deliveryCounter = w.latest.version.Counter
}

// repeatDueEvents delivers the events again, except those that are past their retention.
func (l *Layer) repeatDueEvents(w *work) {
	if events, now := w.latest.getEvents(), l.now.UnixMilli(); len(events.List) > 0 && events.DueAt <= now {
		events.List = slices.DeleteFunc(events.List, func(e pendingEvent) bool { return e.ExpiresAt <= now })
		l.deliverAfterCommit(w)
		l.updateHolder(w)
	}
}

// acknowledgeEvent removes the event of token, if there is one.
func (l *Layer) acknowledgeEvent(w *work, token uint64) {
	events := w.latest.getEvents()
	if index := slices.IndexFunc(events.List, func(e pendingEvent) bool { return e.Token == token }); index >= 0 {
		events.List = slices.Delete(events.List, index, index+1)
		l.updateHolder(w)
	}
}

// deliverEvents runs after each commit of w.
func (l *Layer) deliverEvents(w *work) {
	if w.deliveryCounter == 0 || w.sent.Version.Counter < w.deliveryCounter {
		return
	}
	w.deliveryCounter = 0
	committed := newState(w.sent)
	for _, event := range committed.getEvents().List {
		l.config.OnHolderLoss(HolderLoss{Key: w.entry.key, Token: event.Token})
	}
}

// eventCheck stands in for the voters, who hint at no record whose holder is a member.
type eventCheck struct {
	entry *entry
	dueAt time.Duration
}

func (l *Layer) scheduleEventCheck(e *entry) {
	if e.hasEvents {
		l.eventChecks = append(l.eventChecks, eventCheck{e, l.now.Monotonic + l.config.EventRetryInterval})
	}
}

func (l *Layer) runDueEventChecks() {
	for len(l.eventChecks) > 0 && l.eventChecks[0].dueAt <= l.now.Monotonic {
		e := l.eventChecks[0].entry
		l.eventChecks[0], l.eventChecks = eventCheck{}, l.eventChecks[1:]
		if e.isHeld() {
			l.hints.enqueue(e.key)
			l.scheduleEventCheck(e)
		}
	}
}
