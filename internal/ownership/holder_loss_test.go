package ownership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/record"
)

var eventRetryInterval = DefaultConfig().EventRetryInterval

// eventCluster has a handle on nodeA that has asked for an event.
type eventCluster struct {
	*testCluster
	handle    *Handle
	delivered []uint64
}

func newEventCluster(t *testing.T) *eventCluster {
	c := new(eventCluster)
	c.testCluster = newTestCluster(t, func(config *Config) {
		config.OnHolderLoss = func(loss HolderLoss) { c.delivered = append(c.delivered, loss.Token) }
	})
	c.acquireWithEvent()
	return c
}

func (c *eventCluster) acquireWithEvent() {
	c.handle = c.requireSuccess(c.call(nodeA, Request{Action: Acquire, ReportsLoss: true})).Handle
}

// detachForGracePeriod leaves the token due to end at its next use.
func (c *eventCluster) detachForGracePeriod() {
	c.nodes[nodeA].Detach(testKey, c.handle.Token())
	c.runFor(gracePeriod + time.Second)
}

func (c *eventCluster) takeDelivered() []uint64 {
	delivered := c.delivered
	c.delivered = nil
	return delivered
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

	c.requireSuccess(c.call(nodeC, Request{AcknowledgedToken: token}))
	c.takeDelivered()
	c.runFor(time.Minute)
	c.hint(nodeB)
	require.Empty(t, c.delivered)
	require.Zero(t, c.stored[testKey].Holder)
}

func TestReleaseAndTakeoverCauseNoEvent(t *testing.T) {
	c := newEventCluster(t)
	c.acquireWithEvent()
	c.requireSuccess(c.call(c.rejoin(nodeA), makeRelease(c.handle)))
	c.runFor(2 * gracePeriod)
	c.hint(nodeB)

	require.Empty(t, c.delivered)
}

func TestRaceEventMissesQuorumBeforeResume(t *testing.T) {
	c := newEventCluster(t)
	c.expel(nodeA)
	c.hint(nodeB)
	c.runFor(gracePeriod)
	c.nodes[nodeB].ExpireRecord(testKey)
	c.loseWrite(nodeB)
	c.expel(nodeB)
	c.now.Cluster -= time.Second

	c.requireSuccess(c.call(c.rejoin(nodeA), makeFencedRequest(c.handle, record.Get())))
	require.Empty(t, c.delivered)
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

	require.Equal(t, []uint64{c.handle.Token()}, c.delivered)
}

func TestPendingEventsAreBounded(t *testing.T) {
	c := newEventCluster(t)
	var tokens []uint64
	for range maxPendingEvents + 1 {
		c.acquireWithEvent()
		tokens = append(tokens, c.handle.Token())
		c.detachForGracePeriod()
	}
	c.takeDelivered()
	c.hint(nodeA)
	require.Equal(t, tokens[1:], c.takeDelivered())

	c.runFor(DefaultConfig().EventRetention)
	c.hint(nodeA)
	require.Empty(t, c.delivered)
	require.Zero(t, c.stored[testKey].Holder)
}
