// Package events takes the events of a node's records to the members that have subscribers, and repeats
// them until they are acknowledged (N4, N11, N12). The owner of a record stores its events.
package events

import (
	"slices"
	"sync"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/support/collections"
)

const (
	// maxStrayEvents bounds the events that a node passes on for other owners.
	maxStrayEvents = 1 << 16
	// MaxBatchLength is what one credit allows.
	MaxBatchLength = 128
)

// Sink passes events to the clients of one process. The Router calls it under
// its own lock, so it must not block.
type Sink interface {
	HasSubscriber() bool
	// CountFreeSlots returns how many more events its subscribers should be given now.
	CountFreeSlots() int
	AddEvents(events []clientapi.Event)
	// TakeUnclaimedEvents returns the recent events that no subscriber has taken, once all have left.
	TakeUnclaimedEvents() []clientapi.Event
}

// Stats describes the events of one owner.
type Stats struct {
	// Pending events await an acknowledgement, and the Overdue ones among them have
	// done so for longer than Config.RepeatInterval.
	Pending, Overdue int
	// Dropped counts the events that exceeded their retention or their record's limit.
	Created, Repeated, Acknowledged, Dropped uint64
}

// Config has the subscribers and the times of a Router.
type Config struct {
	// Sink may be nil.
	Sink Sink
	// RepeatInterval is the time after which an unacknowledged event is sent again.
	RepeatInterval time.Duration
	// MaxWait is how long the event of another owner may wait for a subscriber.
	MaxWait time.Duration
	// QueryTimeout is how long a batch waits for a working subscriber before it goes to a failed one.
	QueryTimeout time.Duration
}

// Router takes committed events to the members that have subscribers (N4, N12).
// Any of its messages may be lost, and a cluster without events sends none.
// All shards of a node share one, since credits belong to members. It is safe for concurrent use,
// but only Receive and Tick use its network. All times are monotonic.
type Router struct {
	mutex      sync.Mutex
	config     Config
	self       clustermap.Incarnation
	clusterMap *clustermap.Map
	network    lookup.Network
	// now is the time of the current call.
	now time.Duration

	outbox outbox
	strays []strayEvent
	stats  Stats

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
	*Delivery
	expiresAt time.Duration
}

// NewRouter returns the Router of self, which needs a map before any other call.
func NewRouter(config Config, self clustermap.Incarnation, network lookup.Network) *Router {
	return &Router{config: config, self: self, network: network, outbox: outbox{byKey: map[string][]*Delivery{}}}
}

// InstallMap replaces the cluster map with a newer one.
func (r *Router) InstallMap(next *clustermap.Map) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.clusterMap = next
}

// Receive handles a message of this package from a current member.
func (r *Router) Receive(from clustermap.Incarnation, message wire.Message, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.now = now
	switch message := message.(type) {
	case *Subscription:
		r.handleSubscription(from, message)
	case *Batch:
		r.handleEventBatch(message)
	}
}

// Tick sends the events that are due.
func (r *Router) Tick(now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.now = now
	r.reclaimEvents()
	r.routeEvents()
}

func (r *Router) addStray(event clientapi.Event) { r.queueStray(&Delivery{event: event}) }

func (r *Router) queueStray(d *Delivery) {
	if len(r.strays) < maxStrayEvents {
		r.strays = append(r.strays, strayEvent{d, r.now + r.config.MaxWait})
	}
}

// takeStray frees the event's data, because a caller of RemoveRecord may keep the delivery.
func (r *Router) takeStray(recipient clustermap.Incarnation) (event clientapi.Event) {
	stray := collections.TakeFirst(&r.strays)
	event, stray.event.Data, stray.recipient = stray.event, "", recipient
	return event
}

func (r *Router) hasSubscriber() bool {
	return r.config.Sink != nil && r.config.Sink.HasSubscriber()
}

func (r *Router) countLocalCredits() int {
	if !r.hasSubscriber() {
		return 0
	}
	return r.config.Sink.CountFreeSlots() / MaxBatchLength
}

// reclaimEvents routes again what this node's last subscriber has left behind (N4).
func (r *Router) reclaimEvents() {
	if r.config.Sink == nil {
		return
	}
	for _, event := range r.config.Sink.TakeUnclaimedEvents() {
		if d := r.outbox.find(event.Key, event.ID); d != nil && d.recipient == r.self {
			r.outbox.markSent(d, 0, d.firstDueAt)
		} else {
			r.addStray(event)
		}
	}
}

// routeEvents serves the other owners first, or a local backlog would starve them.
func (r *Router) routeEvents() {
	if len(r.requesters) > 0 {
		for range min(len(r.requesters), r.countLocalCredits()) {
			r.network.Send(collections.TakeFirst(&r.requesters), &Subscription{IsCredit: true})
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

func (r *Router) hasDueEvent() bool {
	for len(r.strays) > 0 && r.strays[0].expiresAt <= r.now {
		r.takeStray(0)
	}
	return r.findDueDelivery() != nil || len(r.strays) > 0
}

// findDueDelivery also counts the delivery against the member that has not acknowledged it.
func (r *Router) findDueDelivery() *Delivery {
	d := r.outbox.findDue(r.now)
	if d != nil && d.recipient != 0 {
		r.subscribers.setFailureTime(d.recipient, r.now)
		d.recipient = 0
	}
	return d
}

// chooseRecipient returns 0 if the next batch must wait (N12).
func (r *Router) chooseRecipient() clustermap.Incarnation {
	now := r.now
	if r.countLocalCredits() > 0 {
		r.subscribers.addCredit(r.self, true, now)
	} else {
		r.subscribers.removeCredit(r.self)
	}
	r.subscribers.removeInactive(r.clusterMap, now-r.config.RepeatInterval)
	if working := r.subscribers.findCredited(0); working != 0 {
		return working
	}
	if r.querySubscribers(); now < r.queriedAt+r.config.QueryTimeout {
		return 0 // A working subscriber may yet answer.
	}
	if recipient := r.subscribers.findCredited(r.subscribers.getEarliestFailure()); recipient != 0 {
		return recipient
	}
	// The better subscribers are busy, so one batch tests whether another has recovered.
	recipient := r.subscribers.findCredited(now - r.config.RepeatInterval)
	r.subscribers.setFailureTime(recipient, now)
	return recipient
}

func (r *Router) sendBatch(recipient clustermap.Incarnation) {
	var events []clientapi.Event
	for len(events) < MaxBatchLength && r.hasDueEvent() {
		events = append(events, r.takeDueEvent(recipient))
	}
	r.subscribers.removeCredit(recipient)
	if recipient == r.self {
		r.config.Sink.AddEvents(events)
		return
	}
	r.network.Send(recipient, &Batch{Events: events})
	r.network.Send(recipient, &Subscription{})
}

func (r *Router) takeDueEvent(recipient clustermap.Incarnation) clientapi.Event {
	if len(r.strays) > 0 {
		return r.takeStray(recipient)
	}
	d := r.findDueDelivery()
	if d.dueAt != d.firstDueAt {
		r.stats.Repeated++
	}
	r.outbox.markSent(d, recipient, r.now+r.config.RepeatInterval)
	return d.event
}

// querySubscribers asks each member for a credit once in each RepeatInterval.
func (r *Router) querySubscribers() {
	if r.lastQueried == 0 || r.now >= r.queriedAt+r.config.RepeatInterval {
		r.lastQueried, r.queriedAt = 0, r.now
	}
	for _, member := range r.clusterMap.Members {
		if member.Incarnation > r.lastQueried && member.Incarnation != r.self {
			r.network.Send(member.Incarnation, &Subscription{})
		}
	}
	r.lastQueried = r.clusterMap.LastIncarnation
}

func (r *Router) handleSubscription(from clustermap.Incarnation, message *Subscription) {
	if message.IsCredit {
		r.subscribers.addCredit(from, false, r.now)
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
func (r *Router) handleEventBatch(message *Batch) {
	if r.hasSubscriber() {
		r.config.Sink.AddEvents(message.Events)
		return
	}
	for _, event := range message.Events {
		r.addStray(event)
	}
	r.routeEvents()
}

// GetStats takes time in proportion to the pending events.
func (r *Router) GetStats(now time.Duration) Stats {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stats := r.stats
	stats.Pending = len(r.outbox.schedule)
	for _, d := range r.outbox.schedule {
		if now-d.firstDueAt > r.config.RepeatInterval {
			stats.Overdue++
		}
	}
	return stats
}
