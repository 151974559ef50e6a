package ownership

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file takes committed events to a node that has a subscriber (N4). It may
// lose any of them, because their records repeat them. A cluster without events
// sends none of its messages.

const (
	maxUnroutedEvents   = 1 << 16
	maxEventsPerMessage = 128
)

// EventSink passes events to the clients of one process. The layer calls it under
// its lock, so it must not block.
type EventSink interface {
	HasSubscriber() bool
	AddEvents(events []clientapi.Event)
}

type eventRouter struct {
	unrouted []clientapi.Event
	// subscribers are the members that last announced a subscriber, in rotation.
	subscribers []clustermap.Incarnation
	// requesters are the members that wait for this node to announce one.
	requesters []clustermap.Incarnation
	// The members up to lastQueried have been queried in the period that ends at periodEnd.
	lastQueried clustermap.Incarnation
	periodEnd   time.Duration
	// staleCount events of unrouted are older than the period.
	staleCount int
}

func (r *eventRouter) addEvents(events ...clientapi.Event) {
	r.unrouted = append(r.unrouted, events[:min(len(events), maxUnroutedEvents-len(r.unrouted))]...)
}

func (l *Layer) hasSubscriber() bool {
	return l.config.EventSink != nil && l.config.EventSink.HasSubscriber()
}

// routeEvents prefers a subscriber on this node.
func (l *Layer) routeEvents() {
	r := &l.eventRouter
	if len(r.unrouted)+len(r.requesters) == 0 {
		return
	}
	if l.hasSubscriber() {
		for _, requester := range r.requesters {
			l.host.Send(requester, &subscription{IsActive: true})
		}
		l.config.EventSink.AddEvents(r.unrouted)
		r.unrouted, r.staleCount, r.requesters = nil, 0, nil
	} else if len(r.unrouted) > 0 {
		l.sendEvents()
		l.querySubscribers()
	}
}

func (l *Layer) sendEvents() {
	r := &l.eventRouter
	if r.subscribers = l.excludeMember(r.subscribers, l.self); len(r.subscribers) == 0 {
		return
	}
	for events := range slices.Chunk(r.unrouted, maxEventsPerMessage) {
		l.host.Send(r.subscribers[0], &eventBatch{Events: events})
		r.subscribers = append(r.subscribers[1:], r.subscribers[0])
	}
	r.unrouted, r.staleCount = nil, 0
}

// querySubscribers asks each member once in each EventRetryInterval. It also drops
// the events that have waited for that long, since their records have repeated them.
func (l *Layer) querySubscribers() {
	r := &l.eventRouter
	if l.now.Monotonic >= r.periodEnd {
		r.unrouted = slices.Delete(r.unrouted, 0, r.staleCount)
		r.staleCount, r.lastQueried, r.periodEnd = len(r.unrouted), 0, l.now.Monotonic+l.config.EventRetryInterval
	}
	if r.lastQueried == l.clusterMap.LastIncarnation {
		return
	}
	for _, member := range l.clusterMap.Members {
		if member.Incarnation > r.lastQueried && member.Incarnation != l.self {
			l.host.Send(member.Incarnation, &subscription{})
		}
	}
	r.lastQueried = l.clusterMap.LastIncarnation
}

// excludeMember removes excluded, and every former member, from members.
func (l *Layer) excludeMember(members []clustermap.Incarnation, excluded clustermap.Incarnation) []clustermap.Incarnation {
	return slices.DeleteFunc(members, func(member clustermap.Incarnation) bool {
		return member == excluded || !l.clusterMap.IsMember(member)
	})
}

func (l *Layer) handleSubscription(from clustermap.Incarnation, message *subscription) {
	r := &l.eventRouter
	r.subscribers, r.requesters = l.excludeMember(r.subscribers, from), l.excludeMember(r.requesters, from)
	if message.IsActive {
		r.subscribers = append(r.subscribers, from)
	} else {
		r.requesters = append(r.requesters, from)
	}
	l.routeEvents()
}

// handleEventBatch passes the events on if this node's subscriber has gone. The
// sender then forgets this node, so no event circulates.
func (l *Layer) handleEventBatch(from clustermap.Incarnation, message *eventBatch) {
	l.eventRouter.addEvents(message.Events...)
	if !l.hasSubscriber() {
		l.host.Send(from, &subscription{})
		l.handleSubscription(from, &subscription{})
	}
	l.routeEvents()
}

// subscription says whether its sender has a subscriber. If it has none, the
// receiver answers once it has one itself.
type subscription struct{ IsActive bool }

func (*subscription) Kind() wire.Kind      { return kindSubscription }
func (m *subscription) Code(c *wire.Codec) { wire.Bool(c, &m.IsActive) }

// eventBatch goes from a node without a subscriber to one that has announced one.
type eventBatch struct{ Events []clientapi.Event }

func (*eventBatch) Kind() wire.Kind      { return kindEventBatch }
func (m *eventBatch) Code(c *wire.Codec) { wire.Slice(c, &m.Events, wire.Struct) }
