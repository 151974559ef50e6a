package node

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/roamkv/roamkv/internal/ownership"
	"github.com/roamkv/roamkv/internal/wakeup"
)

const (
	// maxQueuedEvents bounds the events that wait for a slow subscriber, and the
	// acknowledgements in progress. An event that does not fit is repeated later (H11).
	maxQueuedEvents   = 1 << 16
	maxEventsPerBatch = 1024
	// subscriberTimeout is for how long a client that took a batch is expected to return.
	subscriberTimeout = time.Second
)

// eventQueue implements ownership.EventSink. It holds each event once, until a client takes it.
type eventQueue struct {
	isNotEmpty       wakeup.Signal
	acknowledgements *semaphore.Weighted

	mutex       sync.Mutex
	events      map[ownership.Event]struct{}
	waiterCount int
	takenAt     time.Time
}

func newEventQueue() *eventQueue {
	return &eventQueue{
		isNotEmpty: wakeup.NewSignal(), acknowledgements: semaphore.NewWeighted(maxQueuedEvents), events: map[ownership.Event]struct{}{},
	}
}

func (q *eventQueue) HasSubscriber() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.waiterCount > 0 || time.Since(q.takenAt) < subscriberTimeout
}

func (q *eventQueue) AddEvents(events []ownership.Event) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, event := range events[:min(len(events), maxQueuedEvents-len(q.events))] {
		q.events[event] = struct{}{}
	}
	q.isNotEmpty.Raise()
}

func (q *eventQueue) addWaiter() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiterCount++
}

// removeWaiter ends the subscription at once if the waiter was cancelled.
func (q *eventQueue) removeWaiter(ctx context.Context) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiterCount--
	if q.takenAt = time.Now(); ctx.Err() == context.Canceled {
		q.takenAt = time.Time{}
	}
}

func (q *eventQueue) takeBatch() (batch []ownership.Event) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for event := range q.events {
		if len(batch) == maxEventsPerBatch {
			q.isNotEmpty.Raise()
			break
		}
		batch = append(batch, event)
		delete(q.events, event)
	}
	return batch
}

// ReceiveEvents subscribes until there are events, and takes some in no order.
func (n *Node) ReceiveEvents(ctx context.Context) ([]ownership.Event, error) {
	n.events.addWaiter()
	defer n.events.removeWaiter(ctx)
	for ctx.Err() == nil {
		if batch := n.events.takeBatch(); batch != nil {
			return batch, nil
		}
		select {
		case <-n.events.isNotEmpty:
		case <-ctx.Done():
		case <-n.closed:
			return nil, errClosed
		}
	}
	return nil, WrapUnavailable(ctx.Err())
}

// StartAcknowledgement does not wait for its commit. If that fails, the event is repeated.
func (n *Node) StartAcknowledgement(event ownership.Event) {
	if !n.events.acknowledgements.TryAcquire(1) {
		return
	}
	request := &ownership.Request{Key: event.Key, Acknowledged: event.ID, Unordered: true}
	request.Done = func(*ownership.Request) { n.events.acknowledgements.Release(1) }
	if n.postCommand(command{request: request}) {
		n.flushSoon()
	}
}
