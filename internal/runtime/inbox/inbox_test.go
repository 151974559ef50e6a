package inbox

import (
	"context"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
)

func makeEvents(count int) (events []clientapi.Event) {
	for index := range count {
		events = append(events, clientapi.Event{Key: strconv.Itoa(index), Data: "will"})
	}
	return events
}

func newTestInbox(maxWait time.Duration) *Inbox {
	return New(Host{CheckIsolation: func() error { return nil }}, maxWait)
}

func TestRepeatsVisitEachLocalSubscriber(t *testing.T) {
	queue, events := newEventQueue(time.Hour), makeEvents(3)
	var subscribers [3]Subscriber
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
		inbox, events := newTestInbox(time.Second), makeEvents(1)
		for range acknowledgementsPerSecond {
			inbox.acknowledger.add(eventKey{})
		}
		inbox.queue.AddEvents(events)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		_, err := inbox.ReceiveEvents(ctx, new(Subscriber), 1)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		inbox.acknowledger.startFirst()

		received, err := inbox.ReceiveEvents(t.Context(), new(Subscriber), 1)
		require.NoError(t, err)
		require.Equal(t, events, received)
	})
}

func TestQueueSkipsAcknowledgedAndOldEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, events, subscriber := newEventQueue(time.Second), makeEvents(4), new(Subscriber)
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
		inbox, events, subscriber := newTestInbox(time.Hour), makeEvents(2), new(Subscriber)
		inbox.queue.addWaiter(subscriber)
		inbox.queue.removeWaiter(subscriber, false)
		inbox.queue.AddEvents(events)
		require.Empty(t, inbox.queue.TakeUnclaimedEvents())

		time.Sleep(subscriberTimeout)
		require.Equal(t, events, inbox.queue.TakeUnclaimedEvents())
		require.Equal(t, MaxEventsPerReceive, inbox.queue.CountFreeSlots())

		// The next call waits for the owners, however short its timeout.
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		time.AfterFunc(minWaitAfterMiss/2, func() { inbox.queue.AddEvents(events) })
		received, err := inbox.ReceiveEvents(ctx, subscriber, len(events))
		require.NoError(t, err)
		require.Equal(t, events, received)
	})
}

func TestStopAwaitsTakenEventsAndReturnsTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox, events, subscriber := newTestInbox(time.Second), makeEvents(3), new(Subscriber)
		inbox.queue.AddEvents(events)
		_, err := inbox.ReceiveEvents(t.Context(), subscriber, 2)
		require.NoError(t, err)

		inbox.StopDelivery()

		require.False(t, inbox.queue.HasSubscriber())
		require.Empty(t, inbox.queue.takeEvents(subscriber, 1))
		require.Equal(t, events[2:], inbox.queue.TakeUnclaimedEvents())
		inbox.queue.suppressEvent(eventKey{key: events[0].Key})
		require.True(t, inbox.AwaitsSubscribers())
		time.Sleep(time.Second)
		require.False(t, inbox.AwaitsSubscribers(), "the handler of the second event may have failed")
	})
}
