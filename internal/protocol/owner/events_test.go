package owner

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/events"
	"github.com/roamkv/roamkv/internal/protocol/session"
)

// eventRetryInterval includes the wait for a better subscriber (N12).
var eventRetryInterval = DefaultConfig().EventRetryInterval + 2*DefaultConfig().RetryInterval

// eventCluster has a handle on nodeA that has asked for an event.
type eventCluster struct {
	*testCluster
	handle *Handle
	// sink is the subscriber of every node.
	sink testSink
}

type testSink struct{ events, unclaimed []clientapi.Event }

func (*testSink) HasSubscriber() bool { return true }
func (s *testSink) TakeUnclaimedEvents() (events []clientapi.Event) {
	events, s.unclaimed = s.unclaimed, nil
	return events
}
func (s *testSink) CountFreeSlots() int {
	return max(0, events.MaxBatchLength+2*session.MaxPendingEvents-len(s.events))
}
func (s *testSink) AddEvents(events []clientapi.Event) { s.events = append(s.events, events...) }

func newEventCluster(t *testing.T) *eventCluster {
	c := new(eventCluster)
	c.testCluster = newTestCluster(t, func(config *Config) { config.EventSink = &c.sink })
	c.acquireWithEvent()
	return c
}

func (c *eventCluster) acquireWithEvent() {
	c.acquireWithOptions(clientapi.TokenOptions{ReportsLoss: true})
}

func (c *eventCluster) acquireWithOptions(options clientapi.TokenOptions, operations ...record.Operation) {
	c.handle = c.requireSuccess(c.call(nodeA, Request{Payload: &Acquire{Step: Step{Operations: operations}, Options: options}})).GetHandle()
}

func (c *eventCluster) detachForGracePeriod() {
	c.nodes[nodeA].Detach(testKey, c.handle.Token())
	c.runFor(gracePeriod + time.Second)
}

// takeEvents returns what has been delivered since its last call.
func (c *eventCluster) takeEvents() (events []clientapi.Event) {
	c.tick(0)
	c.runUntilIdle()
	events, c.sink.events = c.sink.events, nil
	return events
}

func (c *eventCluster) takeDelivered() (tokens []uint64) {
	for _, event := range c.takeEvents() {
		tokens = append(tokens, event.ID.Token)
	}
	return tokens
}

func TestEventIsRepeatedUntilAcknowledged(t *testing.T) {
	c := newEventCluster(t)
	token := c.handle.Token()
	c.detachForGracePeriod()
	for range 2 {
		c.hint(nodeB)
		c.hint(nodeB)
		require.Equal(t, []uint64{token}, c.takeDelivered())
		require.NotZero(t, c.stored[testKey].Holder, "voters must hint again, and not purge")
		c.runFor(eventRetryInterval)
	}

	c.requireSuccess(c.call(nodeC, Request{Payload: &Acknowledge{ID: clientapi.EventID{Kind: clientapi.HolderLost, Token: token}}}))
	c.takeDelivered()
	c.runFor(time.Minute)
	c.hint(nodeB)
	require.Empty(t, c.takeDelivered())
	require.Zero(t, c.stored[testKey].Holder)
}

func TestReleaseAndTakeoverCauseNoEvent(t *testing.T) {
	c := newEventCluster(t)
	c.acquireWithEvent()
	c.requireSuccess(c.call(c.rejoin(nodeA), makeRelease(c.handle)))
	c.runFor(2 * gracePeriod)
	c.hint(nodeB)

	require.Empty(t, c.takeDelivered())
}

func TestPreloadedRecordNeedsNoFurtherHint(t *testing.T) {
	const lead = 3 * time.Second
	c := newEventCluster(t)
	c.nodes[nodeB].config.IdleTimeout = lead / 10
	c.expel(nodeA)
	c.runFor(gracePeriod - lead)
	require.True(t, versioned.NeedsPreload(c.stored[testKey].Holder))

	c.hint(nodeB)
	require.False(t, versioned.NeedsPreload(c.stored[testKey].Holder))

	c.runFor(lead - timerMargin)
	require.Empty(t, c.takeDelivered())
	c.runFor(2 * timerMargin)
	require.Equal(t, []uint64{c.handle.Token()}, c.takeDelivered())
}

func TestRaceEventMissesQuorumBeforeResume(t *testing.T) {
	c := newEventCluster(t)
	c.expel(nodeA)
	c.hint(nodeB)
	c.tick(gracePeriod)
	c.loseWrite(nodeB)
	c.tick(0)
	c.expel(nodeB)
	c.now.Cluster -= time.Second

	c.requireSuccess(c.call(c.rejoin(nodeA), makeFencedRequest(c.handle, record.Get())))
	require.Empty(t, c.takeDelivered())
}

func TestRaceEventPrecedesDeletionAcquireAndCrash(t *testing.T) {
	c := newEventCluster(t)
	c.execute(nodeA, record.Set("value", 0))
	c.detachForGracePeriod()
	c.execute(nodeA, record.Delete())
	c.acquire(nodeA)
	c.expel(nodeA)
	c.acquire(nodeB)
	c.takeDelivered()

	c.runFor(eventRetryInterval + time.Second)

	require.Equal(t, []uint64{c.handle.Token()}, c.takeDelivered())
}

func TestPendingEventsAreBounded(t *testing.T) {
	c := newEventCluster(t)
	c.moveSubscriber(0)
	var tokens []uint64
	for range session.MaxPendingEvents + 1 {
		c.acquireWithEvent()
		tokens = append(tokens, c.handle.Token())
		c.detachForGracePeriod()
	}
	c.moveSubscriber(nodeA)
	require.ElementsMatch(t, tokens[1:], c.takeDelivered())

	c.runFor(DefaultConfig().EventRetention + eventRetryInterval)
	require.EqualValues(t, len(tokens), c.nodes[nodeA].Stats().Events.Dropped)
	c.takeDelivered()
	c.runFor(eventRetryInterval)
	c.hint(nodeA)
	require.Empty(t, c.takeDelivered())
	require.Zero(t, c.stored[testKey].Holder)
}

func TestExpiryEventOutlastsRelease(t *testing.T) {
	c := newEventCluster(t)
	c.acquireWithOptions(clientapi.TokenOptions{ReportsLoss: true, ReportsExpiry: true}, record.Set("value", 0), record.SetIdleTimeout(1000))
	c.requireSuccess(c.call(nodeA, makeRelease(c.handle)))
	c.runFor(time.Second)
	c.requireImmediateEvents(clientapi.Event{Key: testKey, ID: clientapi.EventID{Kind: clientapi.RecordExpired, Token: c.handle.Token()}})

	c.execute(nodeA, record.Set("unreported", 1))
	c.runFor(time.Second)
	require.False(t, c.execute(nodeA, record.Get()).Found)
	c.requireImmediateEvents()
}

func TestEventsOfOneTokenAreAcknowledgedSeparately(t *testing.T) {
	c := newEventCluster(t)
	c.acquireWithOptions(clientapi.TokenOptions{ReportsLoss: true, ReportsExpiry: true}, record.Set("value", 0), record.SetIdleTimeout(1))
	lost, expired := clientapi.EventID{Kind: clientapi.HolderLost, Token: c.handle.Token()}, clientapi.EventID{Kind: clientapi.RecordExpired, Token: c.handle.Token()}
	c.nodes[nodeA].Detach(testKey, c.handle.Token())
	c.requireImmediateEvents(clientapi.Event{Key: testKey, ID: lost}, clientapi.Event{Key: testKey, ID: expired})

	c.requireSuccess(c.call(nodeC, Request{Payload: &Acknowledge{ID: expired}}))
	require.Equal(t, lost, decodeMetadata(c.stored[testKey].Metadata).Events.List[0].ID)
	c.runFor(eventRetryInterval)
	c.requireImmediateEvents(clientapi.Event{Key: testKey, ID: lost})
}

func (c *eventCluster) abandonSession(id clustermap.Incarnation) (token uint64) {
	c.t.Helper()
	token = c.requireSuccess(c.call(id, Request{Payload: &Acquire{Options: clientapi.TokenOptions{ReportsLoss: true}}})).GetHandle().Token()
	c.requireSuccess(c.call(id, Request{Payload: &Release{Token: token, IsAbandoned: true}}))
	return token
}

func TestEachEventOfMovingRecordHasItsOwnDueTime(t *testing.T) {
	c := newEventCluster(t)
	first := c.abandonSession(nodeA)
	require.Equal(t, []uint64{first}, c.takeDelivered())
	c.acquire(nodeB)
	c.runFor(14 * time.Second)
	second := c.abandonSession(nodeB)
	require.Equal(t, []uint64{second}, c.takeDelivered())

	c.acquire(nodeA)
	c.runFor(5 * time.Second)
	require.Equal(t, []uint64{first}, c.takeDelivered())
	c.acquire(nodeB)
	c.runFor(11 * time.Second)
	require.Equal(t, []uint64{second}, c.takeDelivered())
}

func TestHeaderOfAttachedTokenShowsPendingEvents(t *testing.T) {
	c := newEventCluster(t)
	token := c.abandonSession(nodeA)
	handle := c.acquire(nodeB)
	c.requireSuccess(c.call(nodeB, makeFencedRequest(handle, record.Set("value", 0), record.SetIdleTimeout(5000))))
	require.NotZero(t, c.stored[testKey].Holder&versioned.HolderEventsBit)

	c.requireSuccess(c.call(nodeC, Request{Payload: &Acknowledge{ID: clientapi.EventID{Kind: clientapi.HolderLost, Token: token}}}))
	require.Zero(t, c.stored[testKey].Holder&versioned.HolderEventsBit)
}

func TestHandleWithPendingEventResumesAtOnce(t *testing.T) {
	c := newEventCluster(t)
	token := c.abandonSession(nodeA)
	c.acquire(nodeA)
	c.runFor(eventRetryInterval)
	c.takeDelivered()
	for index := range 300 {
		c.requireSuccess(c.call(nodeA, Request{Key: strconv.Itoa(index), Payload: &Acquire{}}))
	}

	c.rejoin(nodeA)
	c.runFor(time.Second)

	require.Equal(t, []uint64{token}, c.takeDelivered())
}

func TestUnclaimedEventIsRoutedAgainAtOnce(t *testing.T) {
	for _, owner := range []clustermap.Incarnation{homeNode, nodeA} { // The sink's first caller is homeNode.
		c := newEventCluster(t)
		token := c.abandonSession(owner)

		c.sink.unclaimed = c.takeEvents()

		require.Equal(t, []uint64{token}, c.takeDelivered())
	}
}

// N11
func TestEvictionsOfRecordWithEventAddNoRepeats(t *testing.T) {
	c := newEventCluster(t)
	c.moveSubscriber(0)
	c.abandonSession(nodeA)
	for range 10 {
		c.nodes[nodeA].EvictRecords([]string{testKey})
		c.runFor(time.Second)
		c.execute(nodeA, record.Get())
	}
	require.Len(t, c.nodes[nodeA].sessions.timers.hints, 1)

	c.runFor(eventRetryInterval)
	c.nodes[nodeA].EvictRecords([]string{testKey})
	c.runUntilIdle()
	require.Len(t, c.nodes[nodeA].sessions.timers.hints, 1, "the hint has run, and the record has left again")
}

func TestEvictedRecordDoesNotRepeatEventEarly(t *testing.T) {
	for name, release := range map[string]func(*testNode){
		"scan":   func(n *testNode) { n.EvictRecords([]string{testKey}) },
		"drain":  func(n *testNode) { n.Drain(0) },
		"memory": func(n *testNode) { n.memory.maxBytes = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			c := newEventCluster(t)
			token := c.abandonSession(nodeA)
			require.Equal(t, []uint64{token}, c.takeDelivered())

			release(c.nodes[nodeA])
			c.runFor(time.Second)
			require.Nil(t, c.nodes[nodeA].entries.find(testKey))
			c.requireSuccess(c.call(nodeB, makeRequest()))

			require.Empty(t, c.takeDelivered())
			c.runFor(eventRetryInterval)
			require.Equal(t, []uint64{token}, c.takeDelivered())
		})
	}
}

func TestEventThatIsSentAsItsRecordLeavesIsNotRepeatedEarly(t *testing.T) {
	c := newEventCluster(t)
	event := c.abandonKey("other")
	c.nodes[nodeA].EvictRecords([]string{event.Key})
	c.runUntilIdle()
	c.requireImmediateEvents(event)

	c.requireSuccess(c.call(nodeB, Request{Key: event.Key, Payload: &Execute{}}))

	require.Empty(t, c.takeDelivered())
}
