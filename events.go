package roamkv

import (
	"context"
	"sync"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// maxEventHandlers bounds the handlers that one HandleEvents runs at once.
const maxEventHandlers = 256

// Event reports the end of a session or of a record, even if its node has crashed.
// Kind, Key and Token identify it.
type Event struct {
	Kind EventKind
	Key  string
	// Token belongs to the acquire that asked for the event.
	Token uint64
	// Data is the argument of [WithHolderLossEvent].
	Data string
}

// EventKind says what an [Event] reports.
type EventKind uint8

// The kinds of events.
const (
	// HolderLost means that a token has ended without a release or a successor: by
	// its grace period or idle timeout, or by [Handle.Abandon]. The token will never work again.
	HolderLost = EventKind(clientapi.HolderLost)
	// RecordExpired means that an expiry or an idle timeout has deleted the record.
	RecordExpired = EventKind(clientapi.RecordExpired)
)

// String returns "lost" or "expired".
func (k EventKind) String() string { return clientapi.EventKind(k).String() }

// HandleEvents subscribes to the events of the whole cluster. Each event goes to one
// subscriber, on any node. It runs up to 256 handlers at once, and returns an error
// once ctx has ended or the node has closed, and they have returned.
//
// A handler that returns nil acknowledges its event. Until that has committed, the
// event is repeated every 15 seconds for an hour, to another subscriber if there is
// one. So a handler sees duplicates after a fault, or if it takes over 5 seconds.
// Events have no order. A record keeps its 16 latest.
//
// While [Node.IsolationChanges] reports an isolation, the events go to other nodes or wait.
func (n *Node) HandleEvents(ctx context.Context, handler func(context.Context, Event) error) error {
	var subscriber node.EventSubscriber
	var handlers sync.WaitGroup
	defer handlers.Wait()
	// An event is taken only when a slot is free, because its repeat does not wait for one.
	slots := make(chan struct{}, maxEventHandlers)
	for {
		slots <- struct{}{}
		<-slots
		events, err := n.internal.ReceiveEvents(ctx, &subscriber, cap(slots)-len(slots))
		if err != nil {
			return err
		}
		for _, event := range events {
			slots <- struct{}{}
			handlers.Go(func() {
				defer func() { <-slots }()
				if handler(ctx, Event{EventKind(event.ID.Kind), event.Key, event.ID.Token, event.Data}) == nil {
					_ = n.internal.StartAcknowledgement(event.Key, event.ID) // after a failure, the event is repeated
				}
			})
		}
	}
}
