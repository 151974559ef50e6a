package owner

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/events"
)

// moveSubscriber leaves only node id with a subscriber, or none if id is 0.
func (c *eventCluster) moveSubscriber(id clustermap.Incarnation) {
	for _, node := range c.nodes {
		if node.sink.Sink = nil; node.self == id {
			node.sink.Sink = &c.sink
		}
	}
}

// abandonKey commits an event at nodeA.
func (c *eventCluster) abandonKey(key string) clientapi.Event {
	token := c.call(nodeA, Request{Key: key, Payload: &Acquire{Options: clientapi.TokenOptions{ReportsLoss: true, LossData: "will"}}}).GetHandle().Token()
	c.requireSuccess(c.call(nodeC, Request{Key: key, Payload: &Release{Token: token, IsAbandoned: true}}))
	return clientapi.Event{Key: key, ID: clientapi.EventID{Kind: clientapi.HolderLost, Token: token}, Data: "will"}
}

func (c *eventCluster) requireImmediateEvents(expected ...clientapi.Event) {
	c.t.Helper()
	c.runFor(50 * time.Millisecond)
	require.Equal(c.t, expected, c.takeEvents())
}

func TestEventsFollowSubscriber(t *testing.T) {
	c := newEventCluster(t)
	c.moveSubscriber(nodeB)
	c.requireImmediateEvents(c.abandonKey("remote"))
	c.moveSubscriber(nodeC)
	c.requireImmediateEvents(c.abandonKey("moved"))

	c.moveSubscriber(0)
	waiting := c.abandonKey("waiting")
	c.requireImmediateEvents()
	c.moveSubscriber(c.rejoin(nodeB))
	c.requireImmediateEvents(waiting)
}

func TestCreditEndsWithItsMember(t *testing.T) {
	c := newEventCluster(t)
	c.moveSubscriber(nodeB)
	c.requireImmediateEvents(c.abandonKey("first"))

	c.expel(nodeB)
	c.moveSubscriber(nodeC)
	c.requireImmediateEvents(c.abandonKey("second"))
}

func TestRaceSubscriberCrashesBeforeAcknowledgement(t *testing.T) {
	c := newEventCluster(t)
	c.moveSubscriber(nodeC)
	event := c.abandonKey(testKey)
	c.requireImmediateEvents(event)

	c.expel(nodeC)
	c.moveSubscriber(nodeB)
	c.runFor(eventRetryInterval)
	c.requireImmediateEvents(event)
}

func TestQueryForSubscribersIsRepeated(t *testing.T) {
	c := newEventCluster(t)
	c.moveSubscriber(nodeC)
	event := c.abandonKey(testKey)
	c.tick(0)
	c.packets = nil

	c.runFor(eventRetryInterval + time.Second)
	require.Contains(t, c.takeEvents(), event)
}

func TestEventWithoutSubscriberCostsNoWrite(t *testing.T) {
	c := newEventCluster(t)
	c.moveSubscriber(0)
	event := c.abandonKey(testKey)
	version := c.stored[testKey].Version

	c.runFor(20 * eventRetryInterval)

	require.Equal(t, version, c.stored[testKey].Version)
	require.Equal(t, events.Stats{Pending: 1, Overdue: 1, Created: 1}, c.nodes[nodeA].Stats().Events)
	c.moveSubscriber(nodeB)
	c.requireImmediateEvents(event)
}

// addSink gives node id a subscriber of its own.
func (c *eventCluster) addSink(id clustermap.Incarnation) *testSink {
	sink := new(testSink)
	c.nodes[id].sink.Sink = sink
	return sink
}

// acknowledgeEvents takes up to maxCount events from sink.
func (c *eventCluster) acknowledgeEvents(sink *testSink, maxCount int) []clientapi.Event {
	events := sink.events[:min(maxCount, len(sink.events))]
	sink.events = sink.events[len(events):]
	for _, event := range events {
		c.requireSuccess(c.call(nodeA, Request{Key: event.Key, Payload: &Acknowledge{ID: event.ID}}))
	}
	return events
}

func TestEventsAvoidFailingSubscribers(t *testing.T) {
	c := newEventCluster(t)
	c.moveSubscriber(0)
	local, remote, working := c.addSink(nodeA), c.addSink(nodeB), c.addSink(nodeC)
	first := []clientapi.Event{c.abandonKey("first")}
	c.runFor(2*eventRetryInterval + time.Second)
	require.Equal(t, first, c.acknowledgeEvents(working, 2))

	second := []clientapi.Event{c.abandonKey("second")}
	c.runFor(time.Second)
	require.Equal(t, second, c.acknowledgeEvents(working, 2))
	require.Equal(t, first, local.events)
	require.Equal(t, first, remote.events)
}

func TestBacklogOfSlowSubscriberIsDeliveredOnce(t *testing.T) {
	const eventCount, eventsPerSecond = 3 * events.MaxBatchLength, 16
	for _, id := range []clustermap.Incarnation{nodeA, nodeB} {
		c := newEventCluster(t)
		c.moveSubscriber(0)
		var expected, received []clientapi.Event
		for index := range eventCount {
			expected = append(expected, c.abandonKey(strconv.Itoa(index)))
		}

		sink := c.addSink(id)
		for range 2 * eventCount / eventsPerSecond {
			c.tick(time.Second)
			c.runUntilIdle()
			received = append(received, c.acknowledgeEvents(sink, eventsPerSecond)...)
		}

		require.ElementsMatch(t, expected, received)
	}
}

func TestRaceRecordMovesBeforeAcknowledgement(t *testing.T) {
	c := newEventCluster(t)
	event := c.abandonKey(testKey)
	c.acquire(nodeB)
	c.requireImmediateEvents(event)

	for elapsed := time.Second; elapsed < DefaultConfig().EventRetryInterval; elapsed += time.Second {
		c.acquire(nodeC)
		c.runFor(time.Second)
		require.Empty(t, c.takeEvents())
	}
	c.runFor(2 * time.Second)
	c.requireImmediateEvents(event)
}

func TestEvictedRecordRepeatsItsEventElsewhere(t *testing.T) {
	for _, isSentFirst := range []bool{true, false} {
		c := newEventCluster(t)
		c.moveSubscriber(nodeA)
		working, event := c.addSink(nodeB), c.abandonKey(testKey)
		if isSentFirst {
			c.tick(0)
		}
		c.nodes[nodeA].EvictRecords([]string{testKey})
		c.runUntilIdle()
		require.Empty(t, c.nodes[nodeA].ListOwned())
		c.requireImmediateEvents(event)

		c.runFor(eventRetryInterval + time.Second)

		require.Equal(t, []clientapi.Event{event}, working.events)
	}
}

// replaceableSink has no subscriber while its Sink is nil.
type replaceableSink struct{ events.Sink }

func (s *replaceableSink) HasSubscriber() bool { return s.Sink != nil && s.Sink.HasSubscriber() }

func (s *replaceableSink) TakeUnclaimedEvents() []clientapi.Event {
	if s.Sink == nil {
		return nil
	}
	return s.Sink.TakeUnclaimedEvents()
}
