package ownership

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file stores events in their record until a client acknowledges them (H11, N3).

const (
	// MaxEventDataBytes is the size limit of TokenOptions.LossData.
	MaxEventDataBytes = 4096
	// maxPendingEvents bounds the events of one record. A further one replaces the oldest.
	maxPendingEvents = 16
)

// pendingEvents is the stored list of events that no client has acknowledged.
type pendingEvents struct {
	List []pendingEvent
	// DueAt is the time of the next delivery, in Unix milliseconds.
	DueAt int64
}

type pendingEvent struct {
	ID        clientapi.EventID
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
		l.addEvent(p, clientapi.EventID{Kind: clientapi.HolderLost, Token: token.getHolderToken()}, token.Options.LossData)
	}
}

// reportExpiry does the same in the write that deletes the contents. A token reports
// one expiry, so that a late acknowledgement cannot remove the event of another.
func (l *Layer) reportExpiry(p *pipeline) {
	if token := p.latest.getToken(); token.Options.ReportsExpiry {
		token.Options.ReportsExpiry = false
		l.addEvent(p, clientapi.EventID{Kind: clientapi.RecordExpired, Token: token.Token}, "")
	}
}

func (l *Layer) addEvent(p *pipeline, id clientapi.EventID, data string) {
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
func (l *Layer) acknowledgeEvent(p *pipeline, id clientapi.EventID) {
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
		l.eventRouter.addEvents(clientapi.Event{Key: p.entry.key, ID: event.ID, Data: event.Data})
	}
}
