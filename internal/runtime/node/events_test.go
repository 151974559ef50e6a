package node

import (
	"context"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/support/wakeup"
)

func makeEvents(count int) (events []clientapi.Event) {
	for index := range count {
		events = append(events, clientapi.Event{Key: strconv.Itoa(index), Data: "will"})
	}
	return events
}

func TestRepeatsVisitEachLocalSubscriber(t *testing.T) {
	queue, events := newEventQueue(time.Hour), makeEvents(3)
	var subscribers [3]EventSubscriber
	for index := range subscribers {
		queue.addWaiter(&subscribers[index])
	}
	for round := range 2 * len(subscribers) {
		queue.AddEvents(events)
		next := round % len(subscribers)
		for failed := range next {
			require.Empty(t, queue.takeEvents(&subscribers[failed], MaxEventsPerReceive))
		}
		require.Equal(t, events, queue.takeEvents(&subscribers[next], MaxEventsPerReceive))
	}
}

func TestSubscriberWaitsForBacklogOfAcknowledgements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, events := &Node{events: newEventQueue(time.Second), acknowledger: eventAcknowledger{hasWork: wakeup.NewSignal()}}, makeEvents(1)
		for range acknowledgementsPerSecond {
			n.acknowledger.add(eventKey{})
		}
		n.events.AddEvents(events)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		_, err := n.ReceiveEvents(ctx, new(EventSubscriber), 1)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		n.acknowledger.startFirst()

		received, err := n.ReceiveEvents(t.Context(), new(EventSubscriber), 1)
		require.NoError(t, err)
		require.Equal(t, events, received)
	})
}

func TestQueueSkipsAcknowledgedAndOldEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, events, subscriber := newEventQueue(time.Second), makeEvents(4), new(EventSubscriber)
		queue.suppressEvent(eventKey{key: events[0].Key})
		queue.AddEvents(events)
		queue.suppressEvent(eventKey{key: events[1].Key})
		require.Equal(t, events[2:3], queue.takeEvents(subscriber, 1))
		time.Sleep(2 * time.Second)

		require.Empty(t, queue.takeEvents(subscriber, 1), "its owner may have repeated the last one")
		require.Equal(t, MaxEventsPerReceive, queue.CountFreeSlots())
	})
}

func TestQueueHandsBackEventsOnceItsSubscribersHaveLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, events, subscriber := &Node{events: newEventQueue(time.Hour)}, makeEvents(2), new(EventSubscriber)
		n.events.addWaiter(subscriber)
		n.events.removeWaiter(subscriber, false)
		n.events.AddEvents(events)
		require.Empty(t, n.events.TakeUnclaimedEvents())

		time.Sleep(subscriberTimeout)
		require.Equal(t, events, n.events.TakeUnclaimedEvents())
		require.Equal(t, MaxEventsPerReceive, n.events.CountFreeSlots())

		// The next call waits for the owners, however short its timeout.
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		time.AfterFunc(minWaitAfterMiss/2, func() { n.events.AddEvents(events) })
		received, err := n.ReceiveEvents(ctx, subscriber, len(events))
		require.NoError(t, err)
		require.Equal(t, events, received)
	})
}
