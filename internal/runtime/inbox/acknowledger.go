package inbox

import (
	"sync"
	"time"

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

func (a *eventAcknowledger) isIdle() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return len(a.waiting)+a.runningCount == 0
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
