package events

import (
	"container/heap"
	"slices"
	"strings"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/support/collections"
)

// group has the events whose longest prefix, among those of all known subscribers, is the same.
// Each subscriber may therefore take all of them or none, and they wait for no other group (N13).
type group struct {
	prefix   string
	schedule deliveryHeap
	strays   []strayEvent
}

// strayEvent belongs to a record that is elsewhere. It is sent at most once, and not
// after expiresAt, since its owner repeats it.
type strayEvent struct {
	*Delivery
	expiresAt time.Duration
}

// findDue returns the delivery that has been due for longest, or nil.
func (g *group) findDue(now time.Duration) *Delivery {
	if len(g.schedule) == 0 || g.schedule[0].dueAt > now {
		return nil
	}
	return g.schedule[0]
}

func (g *group) scheduleDelivery(d *Delivery) {
	d.group = g
	heap.Push(&g.schedule, d)
}

// takeStray frees the event's data, because a caller of RemoveRecord may keep the delivery.
func (g *group) takeStray(recipient subscriberID) (event clientapi.Event) {
	stray := collections.TakeFirst(&g.strays)
	event, stray.event.Data, stray.recipient = stray.event, "", recipient
	return event
}

// findGroup relies on the group of the empty prefix, which always exists.
func (o *outbox) findGroup(key string) (found *group) {
	for _, candidate := range o.groups {
		if strings.HasPrefix(key, candidate.prefix) && (found == nil || len(candidate.prefix) > len(found.prefix)) {
			found = candidate
		}
	}
	return found
}

// addGroups gives each prefix of scope a group. Groups stay, since only an operator can add a prefix.
func (o *outbox) addGroups(scope clientapi.KeyScope) {
	if o.hasGroups[scope] {
		return
	}
	o.hasGroups[scope] = true
	for _, prefix := range scope.ListPrefixes() {
		parent := o.findGroup(prefix)
		if parent.prefix == prefix {
			continue
		}
		o.groups = append(o.groups, &group{prefix: prefix})
		former := *parent
		parent.schedule, parent.strays = nil, nil
		for _, d := range former.schedule {
			o.findGroup(d.event.Key).scheduleDelivery(d)
		}
		for _, stray := range former.strays {
			target := o.findGroup(stray.event.Key)
			target.strays = append(target.strays, stray)
		}
	}
}

// ScopedSink is the Sink of those subscribers of a process that have one scope.
type ScopedSink struct {
	Sink
	Scope clientapi.KeyScope
}

// localSink is a ScopedSink with the members that wait for its credit.
type localSink struct {
	ScopedSink
	requesters []clustermap.Incarnation
}

func (s *localSink) hasSubscriber() bool { return s != nil && s.Sink != nil && s.HasSubscriber() }

func (s *localSink) countCredits() int {
	if !s.hasSubscriber() {
		return 0
	}
	return s.CountFreeSlots() / MaxBatchLength
}

// findSink returns nil if no client of this process has subscribed with scope.
func (r *Router) findSink(scope clientapi.KeyScope) *localSink {
	if index := slices.IndexFunc(r.sinks, func(sink *localSink) bool { return sink.Scope == scope }); index >= 0 {
		return r.sinks[index]
	}
	return nil
}

// adoptNewSinks lets each new sink answer the queries that preceded it (N13).
func (r *Router) adoptNewSinks() {
	if r.config.ListScopedSinks == nil {
		return
	}
	for _, added := range r.config.ListScopedSinks()[len(r.sinks)-1:] {
		r.sinks = append(r.sinks, &localSink{added, slices.Clone(r.queriers)})
		r.outbox.addGroups(added.Scope)
	}
}
