package node

import (
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/ownership"
	"github.com/roamkv/roamkv/internal/support/wakeup"
)

const (
	// acknowledgementsPerSecond paces a small backlog, so that it delays neither the
	// rest of a crash's events nor clients. See journal/design/event-delivery.md.
	acknowledgementsPerSecond = 5000
	// maxRunningAcknowledgements keeps a backlog out of the core, where it would time out.
	maxRunningAcknowledgements = 256
)

// eventAcknowledger queues the acknowledgements of a node's subscribers, which do not
// wait for their commits.
type eventAcknowledger struct {
	hasWork wakeup.Signal

	mutex        sync.Mutex
	waiting      []eventKey
	runningCount int
	// meanLatency is a moving average over about maxRunningAcknowledgements.
	meanLatency time.Duration
}

// add returns false if the queue is full.
func (a *eventAcknowledger) add(event eventKey) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.waiting) == maxQueuedEvents {
		return false
	}
	a.waiting = append(a.waiting, event)
	a.hasWork.Raise()
	return true
}

func (a *eventAcknowledger) countStartable() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return min(len(a.waiting), maxRunningAcknowledgements-a.runningCount)
}

func (a *eventAcknowledger) startFirst() (event eventKey) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.runningCount++
	event, a.waiting[0], a.waiting = a.waiting[0], eventKey{}, a.waiting[1:]
	return event
}

func (a *eventAcknowledger) countWaiting() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return len(a.waiting)
}

func (a *eventAcknowledger) recordEnd(latency time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.runningCount--
	a.meanLatency += (latency - a.meanLatency) / maxRunningAcknowledgements
	a.hasWork.Raise()
}

// estimateDelay returns for how long a new acknowledgement would wait.
func (a *eventAcknowledger) estimateDelay() time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return time.Duration(len(a.waiting)) * max(time.Second/acknowledgementsPerSecond, a.meanLatency/maxRunningAcknowledgements)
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
	event := eventKey{key, id}
	if n.events.suppressEvent(event); !n.acknowledger.add(event) {
		n.events.forgetEvent(event)
		return fmt.Errorf("%w: %d acknowledgements are waiting", clientapi.ErrUnavailable, maxQueuedEvents)
	}
	return nil
}

func (n *Node) runAcknowledgementLoop() {
	pace := rate.NewLimiter(acknowledgementsPerSecond, MaxEventsPerReceive)
	for {
		select {
		case <-n.acknowledger.hasWork:
		case <-n.closed:
			return
		}
		// One flush for all, so that they share packets and syncs.
		isPaced := n.submitAcknowledgements(pace)
		if n.flushSoon(); isPaced {
			time.Sleep(tickInterval)
			n.acknowledger.hasWork.Raise()
		}
	}
}

// submitAcknowledgements fills the free slots, unless pace stops it. A backlog that
// would soon hold back the subscribers is not paced.
func (n *Node) submitAcknowledgements(pace *rate.Limiter) (isPaced bool) {
	for range n.acknowledger.countStartable() {
		if n.acknowledger.estimateDelay() < n.events.maxWait*4/5 && !pace.Allow() {
			return true
		}
		event, startedAt := n.acknowledger.startFirst(), time.Now()
		n.Submit(&ownership.Request{Key: event.key, Acknowledged: event.id, Unordered: true, Done: func(*ownership.Request) {
			n.events.forgetEvent(event)
			n.acknowledger.recordEnd(time.Since(startedAt))
		}})
	}
	return false
}
