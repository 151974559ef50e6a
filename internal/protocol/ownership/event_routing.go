package ownership

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

const (
	// maxStrayEvents bounds the events that a node passes on for other owners.
	maxStrayEvents = 1 << 16
	// maxEventsPerBatch is what one credit allows.
	maxEventsPerBatch = 128
)

// EventSink passes events to the clients of one process. The layer calls it under
// its lock, so it must not block.
type EventSink interface {
	HasSubscriber() bool
	// CountFreeSlots returns how many more events its subscribers should be given now.
	CountFreeSlots() int
	AddEvents(events []clientapi.Event)
	// TakeUnclaimedEvents returns the recent events that no subscriber has taken, once all have left.
	TakeUnclaimedEvents() []clientapi.Event
}

// EventStats describes the events of one owner.
type EventStats struct {
	// Pending events await an acknowledgement, and the Overdue ones among them have
	// done so for longer than Config.EventRetryInterval.
	Pending, Overdue int
	// Dropped counts the events that exceeded their retention or their record's limit.
	Created, Repeated, Acknowledged, Dropped uint64
}

// eventRouter takes committed events to the members that have subscribers (N4, N12).
// Any of its messages may be lost, and a cluster without events sends none.
type eventRouter struct {
	*nodeState
	outbox eventOutbox
	strays []strayEvent
	stats  EventStats

	subscribers subscriberList
	// requesters are the members that wait for a credit of this node.
	requesters []clustermap.Incarnation
	// The members up to lastQueried have been asked for a credit since queriedAt.
	lastQueried clustermap.Incarnation
	queriedAt   time.Duration
}

// strayEvent belongs to a record that is elsewhere. It is sent at most once, and not
// after expiresAt, since its owner repeats it.
type strayEvent struct {
	*delivery
	expiresAt time.Duration
}

func newEventRouter(node *nodeState) *eventRouter {
	return &eventRouter{nodeState: node, outbox: eventOutbox{byKey: map[string][]*delivery{}}}
}

func (r *eventRouter) addStray(event clientapi.Event) { r.queueStray(&delivery{event: event}) }

func (r *eventRouter) queueStray(d *delivery) {
	if len(r.strays) < maxStrayEvents {
		r.strays = append(r.strays, strayEvent{d, r.now.Monotonic + r.config.GetMaxEventWait()})
	}
}

// takeStray frees the event's data, because an eventHint keeps the delivery.
func (r *eventRouter) takeStray(recipient clustermap.Incarnation) (event clientapi.Event) {
	stray := takeFirst(&r.strays)
	event, stray.event.Data, stray.recipient = stray.event, "", recipient
	return event
}

func (r *eventRouter) recordAcknowledgement(key string, id clientapi.EventID) {
	r.stats.Acknowledged++
	if d := r.outbox.find(key, id); d != nil {
		r.subscribers.setFailureTime(d.recipient, 0)
		r.outbox.remove(d)
	}
}

func (r *eventRouter) recordDrop(key string, id clientapi.EventID) {
	r.stats.Dropped++
	if d := r.outbox.find(key, id); d != nil {
		r.outbox.remove(d)
	}
}

// removeRecord returns the deliveries of a record that leaves. Those that are due are
// still sent, so a move delays none.
func (r *eventRouter) removeRecord(key string) []*delivery {
	removed := slices.Clone(r.outbox.byKey[key])
	for _, d := range removed {
		if r.outbox.remove(d); d.isCommitted && d.dueAt <= r.now.Monotonic {
			r.queueStray(d)
		}
	}
	return removed
}

func (r *eventRouter) hasSubscriber() bool {
	return r.config.EventSink != nil && r.config.EventSink.HasSubscriber()
}

func (r *eventRouter) countLocalCredits() int {
	if !r.hasSubscriber() {
		return 0
	}
	return r.config.EventSink.CountFreeSlots() / maxEventsPerBatch
}

// reclaimEvents routes again what this node's last subscriber has left behind (N4).
func (r *eventRouter) reclaimEvents() {
	if r.config.EventSink == nil {
		return
	}
	for _, event := range r.config.EventSink.TakeUnclaimedEvents() {
		if d := r.outbox.find(event.Key, event.ID); d != nil && d.recipient == r.self {
			r.outbox.markSent(d, 0, d.firstDueAt)
		} else {
			r.addStray(event)
		}
	}
}

// routeEvents serves the other owners first, or a local backlog would starve them.
func (r *eventRouter) routeEvents() {
	if len(r.requesters) > 0 {
		for range min(len(r.requesters), r.countLocalCredits()) {
			r.host.Send(takeFirst(&r.requesters), &subscription{IsCredit: true})
		}
	}
	for r.hasDueEvent() {
		recipient := r.chooseRecipient()
		if recipient == 0 {
			return
		}
		r.sendBatch(recipient)
	}
}

func (r *eventRouter) hasDueEvent() bool {
	for len(r.strays) > 0 && r.strays[0].expiresAt <= r.now.Monotonic {
		r.takeStray(0)
	}
	return r.findDueDelivery() != nil || len(r.strays) > 0
}

// findDueDelivery also counts the delivery against the member that has not acknowledged it.
func (r *eventRouter) findDueDelivery() *delivery {
	d := r.outbox.findDue(r.now.Monotonic)
	if d != nil && d.recipient != 0 {
		r.subscribers.setFailureTime(d.recipient, r.now.Monotonic)
		d.recipient = 0
	}
	return d
}

// chooseRecipient returns 0 if the next batch must wait (N12).
func (r *eventRouter) chooseRecipient() clustermap.Incarnation {
	now := r.now.Monotonic
	if r.countLocalCredits() > 0 {
		r.subscribers.addCredit(r.self, true, now)
	} else {
		r.subscribers.removeCredit(r.self)
	}
	r.subscribers.removeInactive(r.clusterMap, now-r.config.EventRetryInterval)
	if working := r.subscribers.findCredited(0); working != 0 {
		return working
	}
	if r.querySubscribers(); now < r.queriedAt+r.config.RetryInterval {
		return 0 // A working subscriber may yet answer.
	}
	if recipient := r.subscribers.findCredited(r.subscribers.getEarliestFailure()); recipient != 0 {
		return recipient
	}
	// The better subscribers are busy, so one batch tests whether another has recovered.
	recipient := r.subscribers.findCredited(now - r.config.EventRetryInterval)
	r.subscribers.setFailureTime(recipient, now)
	return recipient
}

func (r *eventRouter) sendBatch(recipient clustermap.Incarnation) {
	var events []clientapi.Event
	for len(events) < maxEventsPerBatch && r.hasDueEvent() {
		events = append(events, r.takeDueEvent(recipient))
	}
	r.subscribers.removeCredit(recipient)
	if recipient == r.self {
		r.config.EventSink.AddEvents(events)
		return
	}
	r.host.Send(recipient, &eventBatch{Events: events})
	r.host.Send(recipient, &subscription{})
}

func (r *eventRouter) takeDueEvent(recipient clustermap.Incarnation) clientapi.Event {
	if len(r.strays) > 0 {
		return r.takeStray(recipient)
	}
	d := r.findDueDelivery()
	if d.dueAt != d.firstDueAt {
		r.stats.Repeated++
	}
	r.outbox.markSent(d, recipient, r.now.Monotonic+r.config.EventRetryInterval)
	return d.event
}

// querySubscribers asks each member for a credit once in each EventRetryInterval.
func (r *eventRouter) querySubscribers() {
	if r.lastQueried == 0 || r.now.Monotonic >= r.queriedAt+r.config.EventRetryInterval {
		r.lastQueried, r.queriedAt = 0, r.now.Monotonic
	}
	for _, member := range r.clusterMap.Members {
		if member.Incarnation > r.lastQueried && member.Incarnation != r.self {
			r.host.Send(member.Incarnation, &subscription{})
		}
	}
	r.lastQueried = r.clusterMap.LastIncarnation
}

func (r *eventRouter) handleSubscription(from clustermap.Incarnation, message *subscription) {
	if message.IsCredit {
		r.subscribers.addCredit(from, false, r.now.Monotonic)
	} else {
		r.requesters = slices.DeleteFunc(r.requesters, func(member clustermap.Incarnation) bool {
			return member == from || !r.clusterMap.IsMember(member)
		})
		r.requesters = append(r.requesters, from)
	}
	r.routeEvents()
}

// handleEventBatch passes the events on if this node's subscriber has gone. Each hop
// uses up a credit, so no event circulates.
func (r *eventRouter) handleEventBatch(message *eventBatch) {
	if r.hasSubscriber() {
		r.config.EventSink.AddEvents(message.Events)
		return
	}
	for _, event := range message.Events {
		r.addStray(event)
	}
	r.routeEvents()
}

// getStats takes time in proportion to the pending events.
func (r *eventRouter) getStats() EventStats {
	stats := r.stats
	stats.Pending = len(r.outbox.schedule)
	for _, d := range r.outbox.schedule {
		if r.now.Monotonic-d.firstDueAt > r.config.EventRetryInterval {
			stats.Overdue++
		}
	}
	return stats
}

// subscription gives its receiver a credit for one eventBatch, or else asks it for one.
// A member answers that request once it has a subscriber with room for the batch.
type subscription struct{ IsCredit bool }

func (*subscription) Kind() wire.Kind      { return kindSubscription }
func (m *subscription) Code(c *wire.Codec) { wire.Bool(c, &m.IsCredit) }

// eventBatch goes to a member that has given a credit.
type eventBatch struct{ Events []clientapi.Event }

func (*eventBatch) Kind() wire.Kind      { return kindEventBatch }
func (m *eventBatch) Code(c *wire.Codec) { wire.Slice(c, &m.Events, wire.Struct) }
