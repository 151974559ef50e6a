package owner

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
)

func TestUnverifiedHandleCountsOnceTowardsMemoryLimit(t *testing.T) {
	const limit = 20_000
	c := newTestCluster(t, func(config *Config) { config.MaxMemoryBytes = limit })
	held := c.acquire(nodeA)
	c.execute(nodeA, record.Set(strings.Repeat("v", limit*8/10), 0))
	c.tick(time.Millisecond)
	returned := c.rejoin(nodeA)

	require.True(t, c.nodes[returned].process.IsUnverified(testKey, held.Token()))
	require.False(t, c.nodes[returned].IsAtMemoryLimit())
	c.requireSuccess(c.call(returned, Request{Key: "other", Payload: &Acquire{}}))
	c.requireSuccess(c.call(returned, makeFencedRequest(held, record.Read())))
	c.requireSuccess(c.call(returned, Request{Key: "third", Payload: &Acquire{}}))
}

func TestUnverifiedHandlesCountTowardsMemoryLimit(t *testing.T) {
	c, replaced := newClusterWithFullNode(t)
	c.tick(time.Millisecond)
	returned := c.rejoin(nodeA)

	require.ErrorContains(t, c.call(returned, Request{Key: "other", Payload: &Acquire{}}).Err, "memory limit")
	require.True(t, c.nodes[returned].IsAtMemoryLimit())
	require.True(t, c.nodes[returned].process.IsUnverified(testKey, replaced.Token()))

	c.acquire(returned)
	c.execute(returned, record.Delete())
	c.requireSuccess(c.call(returned, Request{Key: "other", Payload: &Acquire{}}))
}

// locateWithoutSweep runs a Locate of testKey at nodeC for long enough to be repeated.
func (c *testCluster) locateWithoutSweep() clientapi.Location {
	located := c.submit(nodeC, Request{Payload: &Locate{}})
	c.runUntilIdle()
	c.runFor(2 * DefaultConfig().RetryInterval)
	return c.requireSuccess(located).AsLocate().Location
}

func TestLocateFindsUnverifiedHandle(t *testing.T) {
	for name, hasOtherOwner := range map[string]bool{"no owner": false, "other owner": true} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			handle := c.acquire(nodeA)
			c.tick(time.Millisecond)
			if c.expel(nodeA); hasOtherOwner {
				c.execute(nodeB, record.Increment(1))
				c.nodes[nodeB].tokenReporter.repeats, c.nodes[nodeB].tokenReporter.backlogs = nil, nil
			}
			returned := c.rejoinWithoutSweep()

			location := c.locateWithoutSweep()

			require.Equal(t, handle.Token(), location.Token)
			require.Equal(t, returned, location.Owner)
		})
	}
}

func TestLocateOmitsUnverifiedHandleOfEndedToken(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	c.tick(time.Millisecond)
	c.expel(nodeA)
	c.requireSuccess(c.call(nodeB, Request{Payload: &Release{Token: handle.Token()}}))
	c.nodes[nodeB].tokenReporter.backlogs = nil
	c.rejoinWithoutSweep()

	require.Zero(t, c.locateWithoutSweep().Token)
	require.True(t, isLost(handle))
}

func TestLocateStopsAskingMemberWithoutUnverifiedHandles(t *testing.T) {
	c := newTestCluster(t)
	c.rejoin(nodeA)
	c.locate()

	located := c.submit(nodeC, Request{Payload: &Locate{}})
	c.runUntilIdleExcept(kindHolderQuery)

	c.requireSuccess(located)
}

func TestDrainSpreadsUnverifiedHandles(t *testing.T) {
	const handleCount, period = 100, 400 * time.Millisecond
	c := newTestCluster(t)
	c.acquireKeys(handleCount)
	c.tick(time.Millisecond)
	node := c.nodes[c.rejoin(nodeB)]
	countDrained := func() uint64 { return node.process.CountEndedHandles()[clientapi.Drained] }

	node.Drain(period)
	require.False(t, node.IsDrained())
	c.runFor(period / 4)
	require.EqualValues(t, handleCount/4, countDrained())

	// The same schedule continues without a shard, and in the next one.
	c.expel(node.self)
	node.Close()
	c.runFor(period / 4)
	node.process.ExpireHandles(c.now.Monotonic)
	require.EqualValues(t, handleCount/2, countDrained())
	node = c.nodes[c.rejoin(node.self)]
	node.Drain(0)
	c.runFor(period / 4)
	require.EqualValues(t, handleCount*3/4, countDrained())

	c.runFor(period)
	require.EqualValues(t, handleCount, countDrained())
	require.True(t, node.IsDrained())
}

func TestUnverifiedHandleWorksDuringDrainPeriod(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	c.tick(time.Millisecond)
	returned := c.rejoin(nodeA)
	c.nodes[returned].Drain(time.Minute)

	c.requireSuccess(c.call(returned, makeFencedRequest(handle, record.Increment(1))))
}

func TestNoticesOutlastTheirReporter(t *testing.T) {
	const handleCount = 50
	for _, departure := range []string{"before the rejoin", "after the rejoin", "of a member that joined meanwhile"} {
		t.Run(departure, func(t *testing.T) {
			c := newTestCluster(t)
			var notifiedKeys []string
			for index := range handleCount {
				c.requireSuccess(c.call(nodeA, Request{Key: strconv.Itoa(index), Payload: &Acquire{OnChange: func(h *Handle) { notifiedKeys = append(notifiedKeys, h.Key()) }}}))
			}
			c.tick(time.Millisecond)
			c.expel(nodeA)
			reporter := nodeB
			if departure == "of a member that joined meanwhile" {
				reporter = clustermap.Incarnation(len(c.nodes) + 1)
				c.changeMap(clustermap.Delta{Members: []clustermap.Member{{Incarnation: reporter, JoinEpoch: c.clusterMap.Epoch + 1}}})
				c.startNode(reporter, DefaultConfig())
			}
			changedKey := strconv.Itoa(handleCount / 2)
			c.requireSuccess(c.call(reporter, Request{Key: changedKey, Payload: &Execute{Step: Step{Operations: []record.Operation{record.Increment(1)}}}}))
			if departure == "after the rejoin" {
				c.rejoin(nodeA)
				c.expel(reporter)
			} else {
				c.expel(reporter)
				c.rejoin(nodeA)
			}

			c.runFor(20 * time.Millisecond)

			require.True(t, slices.Contains(notifiedKeys, changedKey))
		})
	}
}
