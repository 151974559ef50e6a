package ownership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// moveSubscriber leaves only node id with a subscriber, or none if id is 0.
func (c *eventCluster) moveSubscriber(id clustermap.Incarnation) {
	for _, node := range c.nodes {
		if node.config.EventSink = nil; node.self == id {
			node.config.EventSink = &c.sink
		}
	}
}

// abandonKey commits an event at nodeA.
func (c *eventCluster) abandonKey(key string) clientapi.Event {
	token := c.call(nodeA, Request{Action: clientapi.Acquire, Key: key, Options: clientapi.TokenOptions{ReportsLoss: true, LossData: "will"}}).Handle.Token()
	c.requireSuccess(c.call(nodeB, Request{Action: clientapi.Release, Key: key, Token: token, IsAbandoned: true}))
	return clientapi.Event{Key: key, ID: clientapi.EventID{Kind: clientapi.HolderLost, Token: token}, Data: "will"}
}

func (c *eventCluster) requirePromptEvents(expected ...clientapi.Event) {
	c.t.Helper()
	c.runFor(50 * time.Millisecond)
	require.Equal(c.t, expected, c.takeEvents())
}

func TestEventsFollowSubscriber(t *testing.T) {
	c := newEventCluster(t)
	c.moveSubscriber(nodeB)
	c.requirePromptEvents(c.abandonKey("remote"))
	c.moveSubscriber(nodeC)
	c.requirePromptEvents(c.abandonKey("moved"))

	c.moveSubscriber(0)
	waiting := c.abandonKey("waiting")
	c.requirePromptEvents()
	c.moveSubscriber(c.rejoin(nodeB))
	c.requirePromptEvents(waiting)
}

func TestRaceSubscriberCrashesBeforeAcknowledgement(t *testing.T) {
	c := newEventCluster(t)
	c.moveSubscriber(nodeC)
	event := c.abandonKey(testKey)
	c.requirePromptEvents(event)

	c.expel(nodeC)
	c.moveSubscriber(nodeB)
	c.runFor(eventRetryInterval)
	c.requirePromptEvents(event)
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

func TestEventsWithoutSubscriberDoNotAccumulate(t *testing.T) {
	c := newEventCluster(t)
	c.moveSubscriber(0)
	c.abandonKey(testKey)
	c.acquire(nodeA) // keeps the record in memory, since no voter hints here
	c.runFor(10 * eventRetryInterval)
	require.LessOrEqual(t, len(c.nodes[nodeA].eventRouter.unrouted), 2)

	c.moveSubscriber(nodeB)
	c.runFor(eventRetryInterval + time.Second)
	require.NotEmpty(t, c.takeEvents())
}
