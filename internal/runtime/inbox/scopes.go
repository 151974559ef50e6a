package inbox

import (
	"errors"
	"sync"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/events"
)

var errNoScopedEvents = clientapi.WrapUnavailable(errors.New("a user with key prefixes gets events only once the node has joined, and every node runs this release"))

// scopedQueues has a queue for each scope that has had a subscriber, so that a full one delays no other (N13).
type scopedQueues struct {
	mutex sync.Mutex
	// The elements of both lists correspond, and never change.
	queues []*eventQueue
	sinks  []events.ScopedSink
}

// ListScopedSinks is GetEventSink for the subscribers with key prefixes.
func (i *Inbox) ListScopedSinks() []events.ScopedSink {
	i.scoped.mutex.Lock()
	defer i.scoped.mutex.Unlock()
	return i.scoped.sinks
}

func (i *Inbox) openQueue(scope clientapi.KeyScope) (*eventQueue, error) {
	if scope == clientapi.AllKeys {
		return i.queue, nil
	}
	if current := i.host.GetMap(); current == nil || !current.HasScopedEvents() {
		return nil, errNoScopedEvents
	}
	i.scoped.mutex.Lock()
	defer i.scoped.mutex.Unlock()
	for index, sink := range i.scoped.sinks {
		if sink.Scope == scope {
			return i.scoped.queues[index], nil
		}
	}
	queue := newEventQueue(i.queue.maxWait)
	i.scoped.queues, i.scoped.sinks = append(i.scoped.queues, queue), append(i.scoped.sinks, events.ScopedSink{Sink: queue, Scope: scope})
	return queue, nil
}

func (i *Inbox) visitQueues(visit func(*eventQueue, clientapi.KeyScope)) {
	i.scoped.mutex.Lock()
	queues, sinks := i.scoped.queues, i.scoped.sinks
	i.scoped.mutex.Unlock()
	visit(i.queue, clientapi.AllKeys)
	for index, queue := range queues {
		visit(queue, sinks[index].Scope)
	}
}

// updateQueues calls update for each queue that can have event.
func (i *Inbox) updateQueues(event eventKey, update func(*eventQueue, eventKey)) {
	i.visitQueues(func(queue *eventQueue, scope clientapi.KeyScope) {
		if scope.ContainsKey(event.key) {
			update(queue, event)
		}
	})
}
