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
	// maxStrayEvents bounds the events that a node passes on for other owners, in each group.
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
	// Sink has the subscribers of all keys. It may be nil.
	Sink Sink
	// ListScopedSinks, if not nil, returns the sinks of the subscribers with key prefixes. Its result only grows at the end.
	ListScopedSinks func() []ScopedSink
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
	stats  Stats

	subscribers subscriberList
	// sinks starts with that of Config.Sink.
	sinks []*localSink
	// queriers are the members that have ever asked this node for a credit.
	queriers []clustermap.Incarnation
	// The members up to lastQueried have been asked for a credit since queriedAt.
	lastQueried clustermap.Incarnation
	queriedAt   time.Duration
}

// NewRouter returns the Router of self, which needs a map before any other call.
func NewRouter(config Config, self clustermap.Incarnation, network lookup.Network) *Router {
	return &Router{
		config: config, self: self, network: network, sinks: []*localSink{{ScopedSink: ScopedSink{Sink: config.Sink}}},
		outbox: outbox{byKey: map[string][]*Delivery{}, groups: []*group{{}}, hasGroups: map[clientapi.KeyScope]bool{}},
	}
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
	r.adoptNewSinks()
	r.reclaimEvents()
	r.routeEvents()
}

func (r *Router) addStray(event clientapi.Event) { r.queueStray(&Delivery{event: event}) }

func (r *Router) queueStray(d *Delivery) {
	if g := r.outbox.findGroup(d.event.Key); len(g.strays) < maxStrayEvents {
		g.strays = append(g.strays, strayEvent{d, r.now + r.config.MaxWait})
	}
}

// reclaimEvents routes again what the last subscriber of a sink has left behind (N4).
func (r *Router) reclaimEvents() {
	for _, sink := range r.sinks {
		if sink.Sink == nil {
			continue
		}
		for _, event := range sink.TakeUnclaimedEvents() {
			if d := r.outbox.find(event.Key, event.ID); d != nil && d.recipient.member == r.self {
				r.outbox.markSent(d, subscriberID{}, d.firstDueAt)
			} else {
				r.addStray(event)
			}
		}
	}
}

// routeEvents serves the other owners first, or a local backlog would starve them.
// The groups take turns, since they may share a subscriber.
func (r *Router) routeEvents() {
	for _, sink := range r.sinks {
		if len(sink.requesters) > 0 {
			for range min(len(sink.requesters), sink.countCredits()) {
				r.network.Send(collections.TakeFirst(&sink.requesters), &Subscription{IsCredit: true, Scope: sink.Scope})
			}
		}
	}
	for groups := r.outbox.groups; len(groups) > 0; {
		if next := groups[0]; r.hasDueEvent(next) && r.sendBatch(next, r.chooseRecipient(next)) {
			copy(groups, groups[1:])
			groups[len(groups)-1] = next
		} else {
			groups = groups[1:]
		}
	}
}

func (r *Router) hasDueEvent(g *group) bool {
	for len(g.strays) > 0 && g.strays[0].expiresAt <= r.now {
		g.takeStray(subscriberID{})
	}
	return r.findDueDelivery(g) != nil || len(g.strays) > 0
}

// findDueDelivery also counts the delivery against the subscriber that has not acknowledged it.
func (r *Router) findDueDelivery(g *group) *Delivery {
	d := g.findDue(r.now)
	if d != nil && d.recipient.member != 0 {
		r.subscribers.setFailureTime(d.recipient, r.now)
		d.recipient = subscriberID{}
	}
	return d
}

// chooseRecipient returns zero if the next batch of g must wait (N12).
func (r *Router) chooseRecipient(g *group) subscriberID {
	now := r.now
	for _, sink := range r.sinks {
		if local := (subscriberID{r.self, sink.Scope}); local.mayTakeGroup(g) && sink.countCredits() > 0 {
			r.subscribers.addCredit(local, true, now)
		} else {
			r.subscribers.removeCredit(local)
		}
	}
	r.subscribers.removeInactive(r.clusterMap, now-r.config.RepeatInterval)
	if working := r.subscribers.findCredited(g, 0); working.member != 0 {
		return working
	}
	if r.querySubscribers(); now < r.queriedAt+r.config.QueryTimeout {
		return subscriberID{} // A working subscriber may yet answer.
	}
	if recipient := r.subscribers.findCredited(g, r.subscribers.getEarliestFailure(g)); recipient.member != 0 {
		return recipient
	}
	// The better subscribers are busy, so one batch tests whether another has recovered.
	recipient := r.subscribers.findCredited(g, now-r.config.RepeatInterval)
	r.subscribers.setFailureTime(recipient, now)
	return recipient
}

// sendBatch returns false if recipient is zero.
func (r *Router) sendBatch(g *group, recipient subscriberID) bool {
	if recipient.member == 0 {
		return false
	}
	var events []clientapi.Event
	for len(events) < MaxBatchLength && r.hasDueEvent(g) {
		events = append(events, r.takeDueEvent(g, recipient))
	}
	r.subscribers.removeCredit(recipient)
	if recipient.member == r.self {
		r.findSink(recipient.scope).AddEvents(events)
		return true
	}
	r.network.Send(recipient.member, &Batch{Events: events, Scope: recipient.scope})
	r.network.Send(recipient.member, &Subscription{Scope: recipient.scope})
	return true
}

func (r *Router) takeDueEvent(g *group, recipient subscriberID) clientapi.Event {
	if len(g.strays) > 0 {
		return g.takeStray(recipient)
	}
	d := r.findDueDelivery(g)
	if d.dueAt != d.firstDueAt {
		r.stats.Repeated++
	}
	r.outbox.markSent(d, recipient, r.now+r.config.RepeatInterval)
	g.nextIndex++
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
		r.outbox.addGroups(message.Scope)
		r.subscribers.addCredit(subscriberID{from, message.Scope}, false, r.now)
	} else {
		r.addRequest(from, message.Scope)
	}
	r.routeEvents()
}

func (r *Router) addRequest(from clustermap.Incarnation, scope clientapi.KeyScope) {
	appendRequester := func(members []clustermap.Incarnation) []clustermap.Incarnation {
		return append(slices.DeleteFunc(members, func(member clustermap.Incarnation) bool {
			return member == from || !r.clusterMap.IsMember(member)
		}), from)
	}
	r.queriers = appendRequester(r.queriers)
	for _, sink := range r.sinks {
		if scope == clientapi.AllKeys || scope == sink.Scope {
			sink.requesters = appendRequester(sink.requesters)
		}
	}
}

// handleEventBatch passes the events on if this node's subscriber has gone. Each hop
// uses up a credit, so no event circulates.
func (r *Router) handleEventBatch(message *Batch) {
	if sink := r.findSink(message.Scope); sink.hasSubscriber() {
		sink.AddEvents(message.Events)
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
	for _, g := range r.outbox.groups {
		for d := range g.visitDeliveries {
			if stats.Pending++; now-d.firstDueAt > r.config.RepeatInterval {
				stats.Overdue++
			}
		}
	}
	return stats
}
