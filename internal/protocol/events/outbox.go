package events

import (
	"container/heap"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
)

// Delivery is what an owner knows of one unacknowledged event. None of it is stored,
// so neither a wait for a subscriber nor a repeat costs a write (N11).
type Delivery struct {
	event clientapi.Event
	// dueAt is the monotonic time of the next attempt, and firstDueAt that of the first.
	dueAt, firstDueAt time.Duration
	// recipient is the subscriber whose acknowledgement is awaited, or zero.
	recipient subscriberID
	// group is nil until the event has committed. The schedule of cohort then has the delivery at heapIndex.
	group     *group
	cohort    *cohort
	cohortID  int64
	heapIndex int
}

// outbox has a delivery for each event of the node's records.
type outbox struct {
	byKey map[string][]*Delivery
	// groups has the one that least recently sent a batch first. hasGroups has the arguments of addGroups.
	groups    []*group
	hasGroups map[clientapi.KeyScope]bool
}

func (o *outbox) find(key string, id clientapi.EventID) *Delivery {
	for _, d := range o.byKey[key] {
		if d.event.ID == id {
			return d
		}
	}
	return nil
}

// add holds event back until the next markCommitted of its key.
func (o *outbox) add(event clientapi.Event, cohortID int64, dueAt time.Duration) {
	o.byKey[event.Key] = append(o.byKey[event.Key], &Delivery{event: event, cohortID: cohortID, dueAt: dueAt, firstDueAt: dueAt})
}

func (o *outbox) markCommitted(key string) {
	for _, d := range o.byKey[key] {
		if d.group == nil {
			o.findGroup(key).scheduleDelivery(d)
		}
	}
}

func (o *outbox) remove(d *Delivery) {
	if d.group != nil {
		d.group.removeDelivery(d)
	}
	key := d.event.Key
	if o.byKey[key] = slices.DeleteFunc(o.byKey[key], func(other *Delivery) bool { return other == d }); len(o.byKey[key]) == 0 {
		delete(o.byKey, key)
	}
}

func (o *outbox) markSent(d *Delivery, recipient subscriberID, repeatAt time.Duration) {
	d.recipient, d.dueAt = recipient, repeatAt
	heap.Fix(&d.cohort.schedule, d.heapIndex)
}

// deliveryHeap implements heap.Interface.
type deliveryHeap []*Delivery

func (h *deliveryHeap) Len() int           { return len(*h) }
func (h *deliveryHeap) Less(a, b int) bool { return (*h)[a].dueAt < (*h)[b].dueAt }

func (h *deliveryHeap) Swap(a, b int) {
	(*h)[a], (*h)[b] = (*h)[b], (*h)[a]
	(*h)[a].heapIndex, (*h)[b].heapIndex = a, b
}

func (h *deliveryHeap) Push(element any) {
	pushed := element.(*Delivery)
	pushed.heapIndex, *h = len(*h), append(*h, pushed)
}

func (h *deliveryHeap) Pop() any {
	last := len(*h) - 1
	popped := (*h)[last]
	*h = slices.Delete(*h, last, last+1)
	return popped
}
