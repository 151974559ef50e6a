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
	prefix string
	// cohorts take turns, from nextIndex on. None is empty.
	cohorts   []*cohort
	nextIndex int
	strays    []strayEvent
}

// maxCohorts bounds the cohorts of a group. Further events share that with the id 0.
const maxCohorts = 64

// cohort has the events with one cause, such as the wills of a crashed node. Its backlog delays no other's (H28).
type cohort struct {
	id       int64
	schedule deliveryHeap
}

// strayEvent belongs to a record that is elsewhere. It is sent at most once, and not
// after expiresAt, since its owner repeats it.
type strayEvent struct {
	*Delivery
	expiresAt time.Duration
}

// findDue returns the delivery that has been due for longest in the next cohort that has one, or nil.
func (g *group) findDue(now time.Duration) *Delivery {
	for range g.cohorts {
		g.nextIndex %= len(g.cohorts)
		if first := g.cohorts[g.nextIndex].schedule[0]; first.dueAt <= now {
			return first
		}
		g.nextIndex++
	}
	return nil
}

func (g *group) scheduleDelivery(d *Delivery) {
	d.group, d.cohort = g, g.getCohort(d.cohortID)
	heap.Push(&d.cohort.schedule, d)
}

// getCohort creates the cohort if there is none.
func (g *group) getCohort(id int64) *cohort {
	if index := slices.IndexFunc(g.cohorts, func(c *cohort) bool { return c.id == id }); index >= 0 {
		return g.cohorts[index]
	}
	if id != 0 && len(g.cohorts) >= maxCohorts {
		return g.getCohort(0)
	}
	g.cohorts = append(g.cohorts, &cohort{id: id})
	return g.cohorts[len(g.cohorts)-1]
}

func (g *group) removeDelivery(d *Delivery) {
	if heap.Remove(&d.cohort.schedule, d.heapIndex); len(d.cohort.schedule) == 0 {
		g.cohorts = slices.DeleteFunc(g.cohorts, func(c *cohort) bool { return c == d.cohort })
	}
}

// visitDeliveries iterates over the committed events of g.
func (g *group) visitDeliveries(yield func(*Delivery) bool) {
	for _, c := range g.cohorts {
		for _, d := range c.schedule {
			if !yield(d) {
				return
			}
		}
	}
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
		parent.cohorts, parent.strays = nil, nil
		for d := range former.visitDeliveries {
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
