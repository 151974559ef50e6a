package ownership

import (
	"slices"

	"github.com/roamkv/roamkv/internal/wire"
)

// This file stores events in their record until a client acknowledges them (H11, N3).

const (
	// MaxEventDataBytes is the size limit of TokenOptions.LossData.
	MaxEventDataBytes = 4096
	// maxPendingEvents bounds the events of one record. A further one replaces the oldest.
	maxPendingEvents = 16
)

// EventKind says what an event reports. Its values are stored.
type EventKind uint8

// The kinds of events.
const (
	// HolderLost says that a token has ended without a release or a successor.
	HolderLost EventKind = iota + 1
	// RecordExpired says that a record's expiry or idle timeout has deleted its contents.
	RecordExpired
)

// String returns one word, which the Redis protocol uses too.
func (k EventKind) String() string {
	switch k {
	case HolderLost:
		return "lost"
	case RecordExpired:
		return "expired"
	}
	return "unknown"
}

// EventID names an event of one record. Token is that of the acquire that asked for it.
type EventID struct {
	Kind  EventKind
	Token uint64
}

// Code implements wire.Codable.
func (id *EventID) Code(c *wire.Codec) {
	if wire.Uint(c, &id.Token); id.Token != 0 {
		wire.Uint(c, &id.Kind)
	}
}

// Event is what a subscriber receives.
type Event struct {
	Key  string
	ID   EventID
	Data string
}

// Code implements wire.Codable.
func (e *Event) Code(c *wire.Codec) {
	wire.String(c, &e.Key)
	e.ID.Code(c)
	wire.String(c, &e.Data)
}

// pendingEvents is the stored list of events that no client has acknowledged.
type pendingEvents struct {
	List []pendingEvent
	// DueAt is the time of the next delivery, in Unix milliseconds.
	DueAt int64
}

type pendingEvent struct {
	ID        EventID
	Data      string
	ExpiresAt int64
}

func (p *pendingEvents) Code(c *wire.Codec) {
	if wire.Slice(c, &p.List, wire.Struct); len(p.List) > 0 {
		wire.Int(c, &p.DueAt)
	}
}

func (e *pendingEvent) Code(c *wire.Codec) {
	e.ID.Code(c)
	wire.String(c, &e.Data)
	wire.Int(c, &e.ExpiresAt)
}

// reportHolderLoss stores an event in the write that ends the token, if its acquire asked for one.
func (l *Layer) reportHolderLoss(p *pipeline) {
	if token := p.latest.getToken(); token.Options.ReportsLoss {
		l.addEvent(p, EventID{HolderLost, token.Token}, token.Options.LossData)
	}
}

// reportExpiry does the same in the write that deletes the contents. A token reports
// one expiry, so that a late acknowledgement cannot remove the event of another.
func (l *Layer) reportExpiry(p *pipeline) {
	if token := p.latest.getToken(); token.Options.ReportsExpiry {
		token.Options.ReportsExpiry = false
		l.addEvent(p, EventID{RecordExpired, token.Token}, "")
	}
}

func (l *Layer) addEvent(p *pipeline, id EventID, data string) {
	events := p.latest.getEvents()
	events.List = events.List[max(0, len(events.List)+1-maxPendingEvents):]
	events.List = append(events.List, pendingEvent{ID: id, Data: data, ExpiresAt: l.addMilliseconds(l.config.EventRetention)})
	l.deliverAfterCommit(p)
}

func (l *Layer) deliverAfterCommit(p *pipeline) {
	p.latest.getEvents().DueAt = l.addMilliseconds(l.config.EventRetryInterval)
	l.updateHolder(p)
	p.deliveryCounter = p.latest.version.Counter
}

// repeatDueEvents delivers the events again, except those that are past their retention.
func (l *Layer) repeatDueEvents(p *pipeline) {
	if events, now := p.latest.getEvents(), l.now.UnixMilli(); len(events.List) > 0 && events.DueAt <= now {
		events.List = slices.DeleteFunc(events.List, func(e pendingEvent) bool { return e.ExpiresAt <= now })
		l.deliverAfterCommit(p)
	}
	l.resetEventTimer(p)
}

// acknowledgeEvent removes an event, if the record has it.
func (l *Layer) acknowledgeEvent(p *pipeline, id EventID) {
	events := p.latest.getEvents()
	if index := slices.IndexFunc(events.List, func(e pendingEvent) bool { return e.ID == id }); index >= 0 {
		events.List = slices.Delete(events.List, index, index+1)
		l.updateHolder(p)
	}
}

// deliverEvents runs after each commit of w. The next tick routes the events together.
func (l *Layer) deliverEvents(p *pipeline) {
	if p.deliveryCounter == 0 || p.sent.Version.Counter < p.deliveryCounter {
		return
	}
	p.deliveryCounter = 0
	committed := newState(p.sent)
	for _, event := range committed.getEvents().List {
		l.eventRouter.addEvents(Event{Key: p.entry.key, ID: event.ID, Data: event.Data})
	}
}
