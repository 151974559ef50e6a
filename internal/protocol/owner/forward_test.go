package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

func TestPlainOperationMovesRecordUnlessHeld(t *testing.T) {
	c := newTestCluster(t)
	c.execute(nodeA, record.Increment(1))
	c.execute(nodeB, record.Increment(1))
	require.Equal(t, nodeB, c.locate().Owner)

	handle := c.acquire(nodeB)
	c.requireNoMove(func() { require.Equal(t, int64(3), c.execute(nodeA, record.Increment(1)).Number) })
	require.False(t, isLost(handle))
}

func TestForwardedBatchCommitsOnce(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeA)
	commitsBefore := c.nodes[nodeA].Stats().Commits
	var increments []*testRequest
	for range 100 {
		increments = append(increments, c.submit(nodeB, makeRequest(record.Increment(1))))
	}
	c.runUntilIdle()

	for index, increment := range increments {
		require.Equal(t, int64(index+1), c.requireSuccess(increment).GetResults()[0].Number)
	}
	require.Equal(t, commitsBefore+2, c.nodes[nodeA].Stats().Commits, "the first increment, then the rest")
}

func TestForwardIsResolvedAfterOwnersCrash(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeA)
	increment := c.submit(nodeB, makeRequest(record.Increment(1)))
	c.intercept(lookup.KindAnswer)

	c.expel(nodeA)
	c.runUntilIdle()

	require.Equal(t, int64(1), c.requireSuccess(increment).GetResults()[0].Number)
	require.Equal(t, "1", c.execute(nodeC, record.Get()).Value)
}

func TestRetriedReadDoesNotSeeLaterWrite(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeA)
	c.submit(nodeB, makeRequest(record.Increment(1)))
	read := c.submit(nodeB, makeRequest(record.Get()))
	c.submit(nodeB, makeRequest(record.Increment(1)))
	c.deliver(c.intercept(lookup.KindAnswer))
	c.intercept(lookup.KindAnswer)

	c.runFor(time.Second)

	require.Equal(t, "1", c.requireSuccess(read).GetResults()[0].Value)
}

func TestLargeResultsAreSplitAcrossBatches(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxBatchBytes = 500 })
	c.acquire(nodeA)
	c.execute(nodeA, record.Set(string(make([]byte, 300)), 0))
	var reads []*testRequest
	for range 10 {
		reads = append(reads, c.submit(nodeB, makeRequest(record.Get())))
	}
	c.runUntilIdle()

	for _, read := range reads {
		require.Len(t, c.requireSuccess(read).GetResults()[0].Value, 300)
	}
	require.Equal(t, uint64(6), c.nodes[nodeB].Stats().Forwards)
}

// runTraffic has each of nodes increment the record every 10 ms, and returns the moves.
func (c *testCluster) runTraffic(duration time.Duration, nodes ...clustermap.Incarnation) (moveCount uint64) {
	for range duration / (10 * time.Millisecond) {
		for _, id := range nodes {
			movesBefore := c.nodes[id].Stats().MovesIn
			c.execute(id, record.Increment(1))
			moveCount += c.nodes[id].Stats().MovesIn - movesBefore
		}
		c.tick(10 * time.Millisecond)
	}
	return moveCount
}

func TestContendedRecordStaysThenFollowsDominantNodeThenCools(t *testing.T) {
	c := newTestCluster(t)
	require.Equal(t, uint64(DefaultConfig().Damping.FreeMoves), c.runTraffic(5*time.Second, nodeA, nodeB, nodeC))

	require.Equal(t, uint64(1), c.runTraffic(time.Second, homeNode, homeNode, homeNode, homeNode, nodeA))
	require.Equal(t, homeNode, c.locate().Owner)

	c.runFor(DefaultConfig().Damping.CoolDownTime)
	require.Equal(t, "2000", c.execute(nodeB, record.Get()).Value)
	require.Equal(t, nodeB, c.locate().Owner)
}

func TestAcquireTakesContendedRecordAtOnce(t *testing.T) {
	c := newTestCluster(t)
	c.runTraffic(time.Second, nodeA, nodeB, nodeC)

	require.Equal(t, 1, c.requireSuccess(c.call(homeNode, Request{Payload: &Acquire{}})).AttemptCount)
}

func TestTurnHoldsBackOtherWritesUntilItEndsOrExpires(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeA)
	begin := Request{Payload: &Execute{Step: Step{Operations: []record.Operation{record.Read()}}, Turn: clientapi.BeginTurn}}
	revision := c.requireSuccess(c.call(nodeB, begin)).GetResults()[0].Record().Revision()
	c.submit(nodeA, makeRequest(record.Increment(1)))
	lastCompetitor := c.submit(nodeB, makeRequest(record.Increment(1)))
	c.runUntilIdle()

	end := c.call(nodeB, Request{
		Payload: &Execute{Step: Step{Operations: []record.Operation{record.RequireRevision(revision), record.Set("10", 0)}}, Turn: clientapi.EndTurn},
	})

	require.True(t, c.requireSuccess(end).GetResults()[1].Applied)
	require.Equal(t, int64(12), c.requireSuccess(lastCompetitor).GetResults()[0].Number)

	c.call(nodeC, begin)
	blocked := c.submit(nodeA, makeRequest(record.Increment(1)))
	c.runUntilIdle()
	require.False(t, blocked.isDone)
	c.runFor(DefaultConfig().TurnTimeout)
	c.requireSuccess(blocked)
}
