package node

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/ownership"
	"github.com/roamkv/roamkv/internal/support/wakeup"
)

const (
	// maxQueuedEvents bounds the events that wait for a slow subscriber, and the
	// acknowledgements in progress. An event that does not fit is repeated later (H11).
	maxQueuedEvents   = 1 << 16
	maxEventsPerBatch = 1024
	// subscriberTimeout is for how long a client that took a batch is expected to return.
	subscriberTimeout = time.Second
	// acknowledgementsPerSecond paces all but one batch, so that they delay neither the rest of a
	// crash's events nor clients. A full queue ends before its events are repeated. See journal/notices.md.
	acknowledgementsPerSecond = 5000
)

// eventQueue implements ownership.EventSink. It holds each event once, until a client takes it.
type eventQueue struct {
	isNotEmpty          wakeup.Signal
	acknowledgements    *semaphore.Weighted
	acknowledgementRate *rate.Limiter

	mutex       sync.Mutex
	events      map[clientapi.Event]struct{}
	waiterCount int
	takenAt     time.Time
}

func newEventQueue() *eventQueue {
	return &eventQueue{
		isNotEmpty: wakeup.NewSignal(), events: map[clientapi.Event]struct{}{},
		acknowledgements: semaphore.NewWeighted(maxQueuedEvents), acknowledgementRate: rate.NewLimiter(acknowledgementsPerSecond, maxEventsPerBatch),
	}
}

func (q *eventQueue) HasSubscriber() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.waiterCount > 0 || time.Since(q.takenAt) < subscriberTimeout
}

func (q *eventQueue) AddEvents(events []clientapi.Event) {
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

func (q *eventQueue) takeBatch() (batch []clientapi.Event) {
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
func (n *Node) ReceiveEvents(ctx context.Context) ([]clientapi.Event, error) {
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
func (n *Node) StartAcknowledgement(key string, id clientapi.EventID) error {
	if err := n.CheckIsolation(); err != nil {
		return err
	}
	current := n.core.Map()
	if current == nil {
		return errNotJoined
	}
	if limit := current.Settings.GetParameters().MaxKeyBytes; len(key) > limit {
		return fmt.Errorf("%w: the key has %d bytes, and the limit is %d", clientapi.ErrTooLarge, len(key), limit)
	}
	if !n.events.acknowledgements.TryAcquire(1) {
		return fmt.Errorf("%w: %d acknowledgements are in progress", clientapi.ErrUnavailable, maxQueuedEvents)
	}
	request := &ownership.Request{Key: key, Acknowledged: id, Unordered: true}
	request.Done = func(*ownership.Request) { n.events.acknowledgements.Release(1) }
	time.AfterFunc(n.events.acknowledgementRate.Reserve().Delay(), func() {
		if n.postCommand(command{request: request}) {
			n.flushSoon()
		}
	})
	return nil
}
