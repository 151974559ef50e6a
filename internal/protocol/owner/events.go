package owner

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/session"
	"github.com/roamkv/roamkv/internal/support/collections"
)

// This file stores events in their record until a client acknowledges them (H11, N3).

// MaxEventDataBytes is the size limit of TokenOptions.LossData.
const MaxEventDataBytes = 4096

// reportHolderLoss stores an event in the write that ends the token, if its acquire asked for one.
func (s *sessionEditor) reportHolderLoss(p *pipeline) {
	if armed := p.latest.getToken().GetArmedEvents(); armed.LossToken != 0 {
		s.addEvent(p, clientapi.EventID{Kind: clientapi.HolderLost, Token: armed.LossToken}, armed.LossData)
	}
}

// reportExpiry does the same in the write that deletes the contents.
func (s *sessionEditor) reportExpiry(p *pipeline) {
	if expiryToken := p.latest.getToken().TakeExpiryToken(); expiryToken != 0 {
		s.addEvent(p, clientapi.EventID{Kind: clientapi.RecordExpired, Token: expiryToken}, "")
	}
}

func (s *sessionEditor) addEvent(p *pipeline, id clientapi.EventID, data string) {
	added := session.PendingEvent{ID: id, Data: data, ExpiresAt: s.addMilliseconds(s.config.EventRetention)}
	if dropped, hasDropped := p.latest.getEvents().Add(added); hasDropped {
		s.router.RecordDrop(p.entry.key, dropped)
	}
	// The tokens of a crashed process share their deadline.
	s.router.AddEvent(clientapi.Event{Key: p.entry.key, ID: id, Data: data}, p.latest.getToken().GraceDeadline, s.now.Monotonic)
	s.storeEvents(p)
}

// storeEvents follows each change of the events. Its commit starts the new deliveries.
func (s *sessionEditor) storeEvents(p *pipeline) {
	s.updateHolder(p)
	p.deliveryCounter = p.latest.version.Counter
}

// updateEvents drops the events that are past their retention, and adopts those of a former owner.
func (s *sessionEditor) updateEvents(p *pipeline) {
	events, now := p.latest.getEvents(), s.now.UnixMilli()
	hintAt := p.latest.getMetadata().GetEventHintTime(p.latest.holder)
	isChanged := hintAt != 0 && hintAt <= now
	for ; len(events.List) > 0 && events.List[0].ExpiresAt <= now; isChanged = true {
		s.router.RecordDrop(p.entry.key, collections.TakeFirst(&events.List).ID)
	}
	for index, event := range events.List {
		if !s.router.HasEvent(p.entry.key, event.ID) {
			s.router.AdoptEvent(clientapi.Event{Key: p.entry.key, ID: event.ID, Data: event.Data}, s.now.Monotonic+s.chooseAdoptionDelay(p, &events.List[index]))
			isChanged = true
		}
	}
	if isChanged {
		s.storeEvents(p)
	}
	if len(events.List) > 0 || !p.isReplacingToken() {
		s.resetEventTimer(p)
	}
}

// chooseAdoptionDelay leaves time for the acknowledgements of what the owner before a handover has sent.
// It never extends a delay, so that a record which keeps moving still repeats its events.
func (s *sessionEditor) chooseAdoptionDelay(p *pipeline, event *session.PendingEvent) time.Duration {
	if p.loaded == nil && event.DueAt <= s.now.UnixMilli() {
		event.DueAt = s.addMilliseconds(s.config.EventRetryInterval)
	}
	remaining := max(0, event.DueAt-s.now.UnixMilli())
	return min(time.Duration(remaining)*time.Millisecond, s.config.EventRetryInterval)
}

// storeRepeatTimes precedes the release of e. If a subscriber has yet to acknowledge an event, it starts a write
// that keeps the next owner from repeating that at once (N11), and reports whether it did. The caller advances a busy e.
func (s *sessionEditor) storeRepeatTimes(e *entry) (isWriting bool) {
	if !e.hasEvents || !e.hasCommitted() || !s.now.IsSynchronized() {
		return false
	}
	wasIdle := e.pipeline == nil
	p := e.shard.startPipeline(e)
	events := p.latest.getEvents().List
	for index := range events {
		event := &events[index]
		if repeatAt := s.router.GetRepeatTime(e.key, event.ID, s.now.Monotonic); repeatAt > s.now.Monotonic && event.DueAt <= s.now.UnixMilli() {
			event.DueAt, isWriting = s.convertToClusterTime(repeatAt), true
		}
	}
	if isWriting {
		p.markChanged()
	}
	if wasIdle {
		e.shard.advancePipeline(e)
	}
	return isWriting
}

// acknowledgeEvent removes an event, if the record has it.
func (s *sessionEditor) acknowledgeEvent(p *pipeline, id clientapi.EventID) {
	if p.latest.getEvents().Remove(id) {
		s.router.RecordAcknowledgement(p.entry.key, id)
		s.updateHolder(p)
	}
}

// deliverEvents runs after each commit of p. The next tick routes the events together.
func (s *sessionEditor) deliverEvents(p *pipeline) {
	if p.deliveryCounter != 0 && p.sent.Version.Counter >= p.deliveryCounter {
		p.deliveryCounter = 0
		s.router.MarkCommitted(p.entry.key)
	}
}
