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
	// acknowledgementsPerSecond paces all but one batch, so that they delay neither the
	// rest of a crash's events nor clients. See journal/notices.md.
	acknowledgementsPerSecond = 5000
	// maxRunningAcknowledgements keeps a backlog out of the core, where it would time out.
	maxRunningAcknowledgements = 256
)

// eventAcknowledger queues the acknowledgements of a node's subscribers, which do not
// wait for their commits.
type eventAcknowledger struct {
	isNotEmpty wakeup.Signal

	mutex   sync.Mutex
	waiting []eventKey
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
	a.isNotEmpty.Raise()
	return true
}

func (a *eventAcknowledger) removeFirst() (event eventKey) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	event, a.waiting[0], a.waiting = a.waiting[0], eventKey{}, a.waiting[1:]
	return event
}

func (a *eventAcknowledger) countWaiting() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return len(a.waiting)
}

func (a *eventAcknowledger) recordLatency(latency time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.meanLatency += (latency - a.meanLatency) / maxRunningAcknowledgements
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
	pace, slots := rate.NewLimiter(acknowledgementsPerSecond, MaxEventsPerReceive), make(chan struct{}, maxRunningAcknowledgements)
	for {
		var freeSlot chan<- struct{}
		if n.acknowledger.countWaiting() > 0 {
			freeSlot = slots
		}
		select {
		case freeSlot <- struct{}{}:
			// Those of one tick go together, and so share packets and syncs.
			time.Sleep(pace.Reserve().Delay().Truncate(tickInterval))
			n.submitAcknowledgement(n.acknowledger.removeFirst(), func() { <-slots })
		case <-n.acknowledger.isNotEmpty:
		case <-n.closed:
			return
		}
	}
}

func (n *Node) submitAcknowledgement(event eventKey, done func()) {
	startedAt := time.Now()
	request := &ownership.Request{Key: event.key, Acknowledged: event.id, Unordered: true, Done: func(*ownership.Request) {
		n.acknowledger.recordLatency(time.Since(startedAt))
		n.events.forgetEvent(event)
		done()
	}}
	if n.postCommand(command{request: request}) {
		n.flushSoon()
	}
}
