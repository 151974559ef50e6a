// Package inbox hands the events that reach a node to its subscribers, and commits their acknowledgements.
package inbox

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/events"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/support/wakeup"
)

// pollInterval paces the retries of a subscriber and of the acknowledgements.
const pollInterval = 10 * time.Millisecond

// Host is the node whose events an Inbox holds.
type Host struct {
	// GetMap returns nil before the first map.
	GetMap         func() *clustermap.Map
	CheckIsolation func() error
	// Submit starts a request, and FlushSoon sends those that have been started.
	Submit    func(request *owner.Request)
	FlushSoon func()
	Closed    <-chan struct{}
}

// Inbox is safe for concurrent use.
type Inbox struct {
	host Host
	// queue is for the subscribers of all keys.
	queue        *eventQueue
	scoped       scopedQueues
	acknowledger eventAcknowledger
	// isStopping is set by StopDelivery.
	isStopping atomic.Bool
}

// New returns an inbox that drops an event which no subscriber has taken within maxWait.
func New(host Host, maxWait time.Duration) *Inbox {
	return &Inbox{host: host, queue: newEventQueue(maxWait), acknowledger: eventAcknowledger{hasWork: wakeup.NewSignal()}}
}

// GetEventSink returns the side of the inbox that the core fills.
func (i *Inbox) GetEventSink() events.Sink { return i.queue }

// GetEventUsage counts the events in the longest queue, and the acknowledgements that wait for their commits.
func (i *Inbox) GetEventUsage() (queued, acknowledgements clientapi.Usage) {
	maxCount := 0
	i.visitQueues(func(queue *eventQueue, _ clientapi.KeyScope) { maxCount = max(maxCount, queue.countQueued()) })
	return clientapi.NewUsage(maxCount, maxQueuedEvents), clientapi.NewUsage(i.acknowledger.countWaiting(), maxQueuedEvents)
}

// ReceiveEvents subscribes until there are events, and takes up to maxCount in no order.
// It takes none while their acknowledgements could not commit before they are repeated.
func (i *Inbox) ReceiveEvents(ctx context.Context, subscriber *Subscriber, maxCount int) ([]clientapi.Event, error) {
	queue, err := i.openQueue(subscriber.Scope)
	if err != nil {
		return nil, err
	}
	if i.isStopping.Load() {
		queue.stopTaking() // It may be new.
	}
	var minWait time.Duration
	if queue.addWaiter(subscriber) {
		minWait = minWaitAfterMiss
	}
	defer func() { queue.removeWaiter(subscriber, errors.Is(ctx.Err(), context.Canceled)) }()
	// Without minWait, a subscriber that polls rarely and briefly would never get an event.
	for startedAt := time.Now(); ctx.Err() == nil || errors.Is(ctx.Err(), context.DeadlineExceeded) && time.Since(startedAt) < minWait; {
		added := queue.added.Subscribe()
		if i.host.CheckIsolation() == nil && i.acknowledger.estimateDelay() < i.queue.maxWait {
			if events := queue.takeEvents(subscriber, maxCount); events != nil {
				return events, nil
			}
		}
		var retry <-chan time.Time
		done := ctx.Done()
		if ctx.Err() != nil {
			done, retry = nil, time.After(pollInterval)
		} else if queue.countQueued() > 0 {
			retry = time.After(pollInterval)
		}
		select {
		case <-added:
		case <-retry:
		case <-done:
		case <-i.host.Closed:
			return nil, clientapi.ErrClosed
		}
	}
	return nil, clientapi.WrapUnavailable(ctx.Err())
}

// StartAcknowledgement does not wait for its commit. If that fails, the event is repeated.
func (i *Inbox) StartAcknowledgement(key string, id clientapi.EventID) error {
	if err := i.host.CheckIsolation(); err != nil {
		return err
	}
	current := i.host.GetMap()
	if current == nil {
		return clientapi.ErrNotJoined
	}
	if limit := current.Settings.GetParameters().MaxKeyBytes; len(key) > limit {
		return fmt.Errorf("%w: the key has %d bytes, and the limit is %d", clientapi.ErrTooLarge, len(key), limit)
	}
	event := eventKey{key, id}
	if i.updateQueues(event, (*eventQueue).suppressEvent); !i.acknowledger.add(event) {
		i.updateQueues(event, (*eventQueue).forgetEvent)
		return fmt.Errorf("%w: %d acknowledgements are waiting", clientapi.ErrUnavailable, maxQueuedEvents)
	}
	return nil
}

// StopDelivery begins a planned stop. The subscribers get no more events, and the acknowledgements are no longer paced.
func (i *Inbox) StopDelivery() {
	i.isStopping.Store(true)
	i.visitQueues(func(queue *eventQueue, _ clientapi.KeyScope) { queue.stopTaking() })
}

// AwaitsSubscribers reports whether a subscriber may still acknowledge an event in time. After StopDelivery, that ends within maxWait.
func (i *Inbox) AwaitsSubscribers() (isAwaiting bool) {
	i.visitQueues(func(queue *eventQueue, _ clientapi.KeyScope) {
		isAwaiting = isAwaiting || queue.awaitsAcknowledgement()
	})
	return isAwaiting
}

// HasAcknowledgements reports whether an acknowledgement waits or is in progress.
func (i *Inbox) HasAcknowledgements() bool { return !i.acknowledger.isIdle() }

// RunAcknowledgementLoop submits the acknowledgements until the node closes.
func (i *Inbox) RunAcknowledgementLoop() {
	pace := rate.NewLimiter(acknowledgementsPerSecond, MaxEventsPerReceive)
	for {
		select {
		case <-i.acknowledger.hasWork:
		case <-i.host.Closed:
			return
		}
		// One flush for all, so that they share packets and syncs.
		isPaced := i.submitAcknowledgements(pace)
		if i.host.FlushSoon(); isPaced {
			time.Sleep(pollInterval)
			i.acknowledger.hasWork.Raise()
		}
	}
}

// submitAcknowledgements fills the free slots, unless pace stops it. A backlog that
// would soon hold back the subscribers is not paced.
func (i *Inbox) submitAcknowledgements(pace *rate.Limiter) (isPaced bool) {
	for range i.acknowledger.countStartable() {
		if !i.isStopping.Load() && i.acknowledger.estimateDelay() < i.queue.maxWait*4/5 && !pace.Allow() {
			return true
		}
		event, startedAt := i.acknowledger.startFirst(), time.Now()
		i.host.Submit(&owner.Request{
			Key:       event.key,
			Payload:   &owner.Acknowledge{ID: event.id},
			Unordered: true, Done: func(*owner.Request) {
				i.updateQueues(event, (*eventQueue).forgetEvent)
				i.acknowledger.recordEnd(time.Since(startedAt))
			},
		})
	}
	return false
}
