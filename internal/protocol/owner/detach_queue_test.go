package owner

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/session"
)

func TestDetachmentIsRepeatedUntilAnswered(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	c.submit(nodeB, Request{Payload: &Acquire{}})
	c.loseWrite(nodeB)
	c.expel(nodeB)
	require.True(t, c.nodes[nodeA].Detach(testKey, handle.Token()))
	for range 30 {
		c.packets = nil
		c.tick(time.Second)
	}

	c.runFor(3 * time.Second)

	require.False(t, session.IsAttached(c.stored[testKey].Holder))
}

func TestRaceTokenLosesItsHandleAroundExpulsion(t *testing.T) {
	for name, loseHandle := range map[string]func(*testCluster){
		"detach": func(c *testCluster) {
			c.nodes[nodeA].Detach(testKey, c.acquire(nodeA).Token())
			c.loseWrite(nodeA)
		},
		"acquire in flight": func(c *testCluster) {
			c.submit(nodeA, Request{Payload: &Acquire{}})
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
			require.True(t, session.IsAttached(c.stored[testKey].Holder))

			c.rejoin(nodeA)
			c.runFor(10 * time.Millisecond)

			require.False(t, session.IsAttached(c.stored[testKey].Holder))
		})
	}
}

func TestRaceDetachmentOfFailedAcquireMeetsOlderToken(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxSweepResumes = 0 })
	handle := c.acquire(nodeA)
	c.submit(nodeA, Request{Payload: &Acquire{}})
	c.loseWrite(nodeA)
	returned := c.rejoin(nodeA)

	c.runFor(2 * gracePeriod)

	require.EqualValues(t, 1, c.nodes[returned].Stats().Loads, "the detachment has not run")
	require.True(t, session.IsAttached(c.stored[testKey].Holder))
	c.requireSuccess(c.call(returned, makeFencedRequest(handle)))
}

func TestFailedDetachmentsLeaveWindowToHints(t *testing.T) {
	c := newTestCluster(t)
	node, tokens := c.nodes[nodeA], map[string]uint64{}
	for index := range 4 * DefaultConfig().MaxHints {
		key := strconv.Itoa(index)
		tokens[key] = c.requireSuccess(c.call(nodeA, Request{Key: key, Payload: &Acquire{}})).GetHandle().Token()
	}
	node.isQuorumBlocked = true
	for key, token := range tokens {
		node.Detach(key, token)
	}
	c.runFor(20 * time.Second)

	for range 10 {
		c.runFor(time.Second)
		require.Equal(t, DefaultConfig().MaxHints, node.CountFreeHintSlots())
	}
	node.unblockQuorum()
	require.Zero(t, node.process.countDetachments())
	for key := range tokens {
		require.False(t, session.IsAttached(c.stored[key].Holder))
	}
}

func TestUnavailablePartitionUsesNoHintSlot(t *testing.T) {
	c := newTestCluster(t)
	node, handle := c.nodes[nodeA], c.acquire(nodeA)
	// Without addLiveVoter, the partition has no quorum.
	node.isQuorumBlocked, c.timeline = true, c.timeline.WithMap(c.clusterMap)

	node.Detach(testKey, handle.Token())
	node.ExpireRecord("other")

	require.Equal(t, DefaultConfig().MaxHints, node.CountFreeHintSlots())
	node.unblockQuorum()
	require.False(t, session.IsAttached(c.stored[testKey].Holder))
}

func TestDetachingRequestSucceedsOnlyForCurrentHandle(t *testing.T) {
	for name, prepare := range map[string]func(*testCluster) clustermap.Incarnation{
		"current":    func(*testCluster) clustermap.Incarnation { return nodeA },
		"unverified": func(c *testCluster) clustermap.Incarnation { return c.rejoin(nodeA) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			handle := c.acquire(nodeA)
			holder := prepare(c)

			detach := c.submit(holder, Request{Payload: &Detach{Token: handle.Token()}})
			later := c.call(holder, makeFencedRequest(handle, record.Increment(1)))

			c.requireSuccess(detach)
			require.ErrorIs(t, later.Err, clientapi.ErrFenced)
			require.NotZero(t, c.getStoredToken().GraceDeadline)
			c.requireSuccess(c.call(nodeB, makeConditionalAcquire(handle)))
		})
	}
}

func TestRaceDetachingRequestFollowsTakeover(t *testing.T) {
	for _, hasRejoined := range []bool{false, true} {
		c := newTestCluster(t)
		handle, holder := c.acquire(nodeA), nodeA
		c.expel(nodeA)
		c.requireSuccess(c.call(nodeB, makeAcquire(0, record.Increment(1))))
		if hasRejoined {
			holder = c.rejoin(nodeA)
		}

		detach := c.submit(holder, Request{Payload: &Detach{Token: handle.Token()}})
		if !hasRejoined {
			c.rejoin(nodeA)
		}
		c.runFor(time.Second)

		require.True(t, detach.isDone)
		require.Error(t, detach.Err)
		require.True(t, isLost(handle))
	}
}
