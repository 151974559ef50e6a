package inbox

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/support/wakeup"
)

const (
	// MaxEventsPerReceive is also how many events the queue asks the owners for.
	MaxEventsPerReceive = 1024
	// maxQueuedEvents bounds the events that arrive beyond that, the taken ones that
	// are remembered, and the acknowledgements in progress. Owners repeat what does not fit.
	maxQueuedEvents = 1 << 16
	// subscriberTimeout is for how long after a call of ReceiveEvents the next is expected.
	subscriberTimeout = time.Second
	// minWaitAfterMiss lets the owners answer a call whose predecessor ended before its events arrived.
	minWaitAfterMiss = subscriberTimeout / 4
)

// eventKey identifies an event in the cluster.
type eventKey struct {
	key string
	id  clientapi.EventID
}

// Subscriber is one client of ReceiveEvents. Its zero value is ready for use.
type Subscriber struct {
	// Scope has the keys whose events it takes. It must not change.
	Scope clientapi.KeyScope

	waiterCount int
	// expectedUntil is when it stops counting as a subscriber, unless it is waiting.
	expectedUntil time.Time
	// failedAt is when an event that it had taken was last repeated.
	failedAt time.Time
}

type queuedEvent struct {
	clientapi.Event
	addedAt, takenAt time.Time
	// taker is nil while the event is queued.
	taker *Subscriber
}

func (e *queuedEvent) getKey() eventKey { return eventKey{e.Key, e.ID} }

// eventQueue implements events.Sink. It holds each event until a subscriber takes
// it, and then remembers the taker, so that a repeat goes to another (N12).
type eventQueue struct {
	// maxWait is the age at which an event is dropped, because its acknowledgement
	// might not precede its repeat.
	maxWait time.Duration
	added   wakeup.Broadcast

	mutex sync.Mutex
	// events has those of the three lists below that are still valid.
	events                  map[eventKey]*queuedEvent
	initial, repeats, taken []*queuedEvent
	subscribers             map[*Subscriber]struct{}
	// hasMissedEvents is set from when TakeUnclaimedEvents returned an event until the next addWaiter.
	hasMissedEvents bool
	// isStopped is set once the subscribers get no more events.
	isStopped bool
}

func newEventQueue(maxWait time.Duration) *eventQueue {
	return &eventQueue{maxWait: maxWait, events: map[eventKey]*queuedEvent{}, subscribers: map[*Subscriber]struct{}{}}
}

func (q *eventQueue) HasSubscriber() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.removeInactiveSubscribers()
	return len(q.subscribers) > 0
}

func (q *eventQueue) removeInactiveSubscribers() {
	now := time.Now()
	maps.DeleteFunc(q.subscribers, func(s *Subscriber, _ struct{}) bool {
		return q.isStopped || s.waiterCount == 0 && !now.Before(s.expectedUntil)
	})
}

// stopTaking makes the queue count as having no subscriber, so that its events are routed again (N4).
func (q *eventQueue) stopTaking() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isStopped = true
}

// awaitsAcknowledgement reports whether an event that was taken within maxWait has not been acknowledged.
func (q *eventQueue) awaitsAcknowledgement() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	return slices.ContainsFunc(q.taken, func(e *queuedEvent) bool { return now.Sub(e.takenAt) < q.maxWait && q.events[e.getKey()] == e })
}

func (q *eventQueue) CountFreeSlots() int { return max(0, MaxEventsPerReceive-q.countQueued()) }

func (q *eventQueue) countQueued() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.initial) + len(q.repeats)
}

func (q *eventQueue) AddEvents(events []clientapi.Event) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	for _, event := range events[:min(len(events), maxQueuedEvents-len(q.initial)-len(q.repeats))] {
		added := &queuedEvent{Event: event, addedAt: now}
		switch earlier := q.events[added.getKey()]; {
		case earlier == nil:
			q.initial = append(q.initial, added)
		case earlier.taker != nil:
			earlier.taker.failedAt = now
			q.repeats = append(q.repeats, added)
		default:
			continue
		}
		q.events[added.getKey()] = added
	}
	q.added.Notify()
}

func (q *eventQueue) TakeUnclaimedEvents() (events []clientapi.Event) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.initial)+len(q.repeats) == 0 {
		return nil
	}
	q.dropOldEvents()
	if q.removeInactiveSubscribers(); len(q.subscribers) > 0 {
		return nil
	}
	for _, list := range []*[]*queuedEvent{&q.repeats, &q.initial} {
		for len(*list) > 0 {
			if next := q.removeFirst(list); next != nil {
				events, q.hasMissedEvents = append(events, next.Event), true
			}
		}
	}
	return events
}

// dropOldEvents removes those that their owners may have repeated, and another subscriber acknowledged.
func (q *eventQueue) dropOldEvents() {
	for _, list := range []*[]*queuedEvent{&q.repeats, &q.initial} {
		for len(*list) > 0 && time.Since((*list)[0].addedAt) > q.maxWait {
			q.removeFirst(list)
		}
	}
}

// suppressEvent ignores the event until forgetEvent, even if it is queued now.
func (q *eventQueue) suppressEvent(key eventKey) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.events[key] = new(queuedEvent)
}

func (q *eventQueue) forgetEvent(key eventKey) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delete(q.events, key)
}

// addWaiter reports whether events have arrived between two calls, and were handed back.
func (q *eventQueue) addWaiter(s *Subscriber) (hasMissedEvents bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	s.waiterCount++
	q.subscribers[s] = struct{}{}
	hasMissedEvents, q.hasMissedEvents = q.hasMissedEvents, false
	return hasMissedEvents
}

func (q *eventQueue) removeWaiter(s *Subscriber, isCancelled bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	s.waiterCount--
	if s.expectedUntil = time.Now().Add(subscriberTimeout); isCancelled {
		s.expectedUntil = time.Time{}
	}
}

func (q *eventQueue) takeEvents(s *Subscriber, maxCount int) (events []clientapi.Event) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isStopped {
		return nil
	}
	q.dropOldEvents()
	now := time.Now()
	lists := []*[]*queuedEvent{&q.repeats, &q.initial}
	if q.hasBetterSubscriber(s) {
		lists = lists[1:]
	}
	for _, list := range lists {
		for len(*list) > 0 && len(events) < maxCount {
			if next := q.removeFirst(list); next != nil {
				events = append(events, next.Event)
				next.taker, next.takenAt, next.Data = s, now, ""
				q.events[next.getKey()], q.taken = next, append(q.taken, next)
			}
		}
	}
	for len(q.taken) > maxQueuedEvents || len(q.taken) > 0 && q.events[q.taken[0].getKey()] != q.taken[0] {
		q.removeFirst(&q.taken)
	}
	return events
}

// removeFirst forgets the first event of list. It returns that event, or nil if it was not valid.
func (q *eventQueue) removeFirst(list *[]*queuedEvent) *queuedEvent {
	first := (*list)[0]
	(*list)[0], *list = nil, (*list)[1:]
	if q.events[first.getKey()] != first {
		return nil
	}
	delete(q.events, first.getKey())
	return first
}

// hasBetterSubscriber reports whether another subscriber has failed less recently than s.
func (q *eventQueue) hasBetterSubscriber(s *Subscriber) bool {
	q.removeInactiveSubscribers()
	for other := range q.subscribers {
		if other.failedAt.Before(s.failedAt) {
			return true
		}
	}
	return false
}
