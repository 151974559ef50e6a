package ownership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/wire"
)

func TestDetachmentIsRepeatedUntilAnswered(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	c.submit(nodeB, Request{Action: clientapi.Acquire})
	c.loseWrite(nodeB)
	c.expel(nodeB)
	require.True(t, c.nodes[nodeA].Detach(testKey, handle.Token()))
	for range 30 {
		c.packets = nil
		c.tick(time.Second)
	}

	c.runFor(3 * time.Second)

	require.False(t, isAttached(c.stored[testKey].Holder))
}

func TestRaceTokenLosesItsHandleAroundExpulsion(t *testing.T) {
	for name, loseHandle := range map[string]func(*testCluster){
		"detach": func(c *testCluster) {
			c.nodes[nodeA].Detach(testKey, c.acquire(nodeA).Token())
			c.loseWrite(nodeA)
		},
		"acquire in flight": func(c *testCluster) {
			c.submit(nodeA, Request{Action: clientapi.Acquire})
			c.stored[testKey] = c.loseWrite(nodeA)
		},
		"local expiry": func(c *testCluster) {
			c.acquire(nodeA)
			c.nodes[nodeA].Close()
			c.nodes[nodeA].process.ExpireHandles(c.now.Monotonic + gracePeriod)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			loseHandle(c)
			require.True(t, isAttached(c.stored[testKey].Holder))

			c.rejoin(nodeA)
			c.runFor(10 * time.Millisecond)

			require.False(t, isAttached(c.stored[testKey].Holder))
		})
	}
}

func TestRaceDetachmentOfFailedAcquireMeetsOlderToken(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxSweepResumes = 0 })
	handle := c.acquire(nodeA)
	c.submit(nodeA, Request{Action: clientapi.Acquire})
	c.loseWrite(nodeA)
	returned := c.rejoin(nodeA)

	c.runFor(2 * gracePeriod)

	require.EqualValues(t, 1, c.nodes[returned].Stats().Loads, "the detachment has not run")
	require.True(t, isAttached(c.stored[testKey].Holder))
	c.requireSuccess(c.call(returned, makeFencedRequest(handle)))
}

func TestRaceFormatRisesDuringDetachment(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	c.nodes[nodeB].Cancel(&c.submit(nodeB, Request{Action: clientapi.Acquire}).Request)
	c.intercept(KindTokenReport)
	c.setFormat(processFormatVersion - 1)
	c.nodes[nodeA].Detach(testKey, handle.Token())
	forwarded, message := c.intercept(kindLookup), new(lookup)
	require.NoError(t, wire.Decode(forwarded.encoded, message))
	message.Batch.Calls[0].Detached = detachment{} // Format 3 omits it.
	forwarded.encoded = wire.Append(nil, message)

	c.setFormat(processFormatVersion)
	c.deliver(forwarded)
	c.runUntilIdle()

	require.False(t, isAttached(c.stored[testKey].Holder))
}
