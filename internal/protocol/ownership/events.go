package ownership

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/support/collections"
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
	// DueAt is when the voters hint for a record that format 3 has stored.
	DueAt int64
}

type pendingEvent struct {
	ID        clientapi.EventID
	Data      string
	ExpiresAt int64
	// DueAt, in Unix milliseconds, is the earliest time at which a new owner delivers the event.
	DueAt int64
}

func (p *pendingEvents) hasDueTimes() bool {
	return slices.ContainsFunc(p.List, func(e pendingEvent) bool { return e.DueAt != 0 })
}

// codeDueTimes codes the fields that Code omits.
func (p *pendingEvents) codeDueTimes(c *wire.Codec) {
	for index := range p.List {
		wire.Int(c, &p.List[index].DueAt)
	}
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
	if armed := p.latest.getToken().getArmedEvents(); armed.LossToken != 0 {
		l.addEvent(p, clientapi.EventID{Kind: clientapi.HolderLost, Token: armed.LossToken}, armed.LossData)
	}
}

// reportExpiry does the same in the write that deletes the contents. A token reports
// one expiry, so that a late acknowledgement cannot remove the event of another.
func (l *Layer) reportExpiry(p *pipeline) {
	token := p.latest.getToken()
	if expiryToken := token.getArmedEvents().ExpiryToken; expiryToken != 0 {
		token.Options.ReportsExpiry, token.Inherited.ExpiryToken = false, 0
		l.addEvent(p, clientapi.EventID{Kind: clientapi.RecordExpired, Token: expiryToken}, "")
	}
}

func (l *Layer) addEvent(p *pipeline, id clientapi.EventID, data string) {
	events := p.latest.getEvents()
	switch len(events.List) {
	case 0:
		events.DueAt = 0
	case maxPendingEvents:
		l.eventRouter.RecordDrop(p.entry.key, collections.TakeFirst(&events.List).ID)
	}
	events.List = append(events.List, pendingEvent{ID: id, Data: data, ExpiresAt: l.addMilliseconds(l.config.EventRetention)})
	l.eventRouter.AddEvent(clientapi.Event{Key: p.entry.key, ID: id, Data: data}, l.now.Monotonic)
	l.storeEvents(p)
}

// storeEvents follows each change of the events. Its commit starts the new deliveries.
func (l *Layer) storeEvents(p *pipeline) {
	l.updateHolder(p)
	p.deliveryCounter = p.latest.version.Counter
}

// updateHolderEventsBit makes the voters hint for the events of an attached token's record
// while its process is absent (N11). Neither has changed unless the metadata is decoded.
func (l *Layer) updateHolderEventsBit(s *state) {
	if s.decoded == nil {
		return
	}
	s.holder &^= versioned.HolderEventsBit
	if isAttached(s.holder) && len(s.getEvents().List) > 0 {
		s.holder |= versioned.HolderEventsBit
	}
}

// getEventHintTime returns when the voters will hint for the events, or 0 if they will not.
func (l *Layer) getEventHintTime(s *state) int64 {
	if _, deadline := versioned.DecodeHolder(s.holder); len(s.getEvents().List) > 0 && deadline != 0 {
		return s.getEvents().DueAt
	}
	return 0
}

// updateEvents drops the events that are past their retention, and adopts those of a former owner.
func (l *Layer) updateEvents(p *pipeline) {
	events, now := p.latest.getEvents(), l.now.UnixMilli()
	hintAt := l.getEventHintTime(&p.latest)
	isChanged := hintAt != 0 && hintAt <= now
	for ; len(events.List) > 0 && events.List[0].ExpiresAt <= now; isChanged = true {
		l.eventRouter.RecordDrop(p.entry.key, collections.TakeFirst(&events.List).ID)
	}
	for index, event := range events.List {
		if !l.eventRouter.HasEvent(p.entry.key, event.ID) {
			l.eventRouter.AdoptEvent(clientapi.Event{Key: p.entry.key, ID: event.ID, Data: event.Data}, l.now.Monotonic+l.chooseAdoptionDelay(p, &events.List[index]))
			isChanged = true
		}
	}
	if isChanged {
		l.storeEvents(p)
	}
	l.resetEventTimer(p)
}

// chooseAdoptionDelay leaves time for the acknowledgements of what the owner before a handover has sent.
// It never extends a delay, so that a record which keeps moving still repeats its events.
func (l *Layer) chooseAdoptionDelay(p *pipeline, event *pendingEvent) time.Duration {
	if p.loaded == nil && event.DueAt <= l.now.UnixMilli() {
		event.DueAt = l.addMilliseconds(l.config.EventRetryInterval)
	}
	remaining := max(0, event.DueAt-l.now.UnixMilli())
	return min(time.Duration(remaining)*time.Millisecond, l.config.EventRetryInterval)
}

// acknowledgeEvent removes an event, if the record has it.
func (l *Layer) acknowledgeEvent(p *pipeline, id clientapi.EventID) {
	events := p.latest.getEvents()
	if index := slices.IndexFunc(events.List, func(e pendingEvent) bool { return e.ID == id }); index >= 0 {
		events.List = slices.Delete(events.List, index, index+1)
		l.eventRouter.RecordAcknowledgement(p.entry.key, id)
		l.updateHolder(p)
	}
}

// deliverEvents runs after each commit of p. The next tick routes the events together.
func (l *Layer) deliverEvents(p *pipeline) {
	if p.deliveryCounter != 0 && p.sent.Version.Counter >= p.deliveryCounter {
		p.deliveryCounter = 0
		l.eventRouter.MarkCommitted(p.entry.key)
	}
}
