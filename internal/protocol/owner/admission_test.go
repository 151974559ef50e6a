package owner

import (
	"math"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// submitAcquires submits one acquire for each of the keys "0" to count-1.
func (c *testCluster) submitAcquires(count int, request Request) (acquires []*testRequest) {
	for index := range count {
		request.Key = strconv.Itoa(index)
		acquires = append(acquires, c.submit(nodeA, request))
	}
	return acquires
}

// acquireKeys makes nodeB the owner of the keys "0" to count-1.
func (c *testCluster) acquireKeys(count int) {
	for index := range count {
		c.requireSuccess(c.call(nodeB, Request{Key: strconv.Itoa(index), Payload: &Acquire{}}))
	}
}

// submitIncrement submits an increment of key at nodeB.
func (c *testCluster) submitIncrement(key string, timeout time.Duration) *testRequest {
	return c.submit(nodeB, Request{Key: key, Payload: &Execute{Step: Step{Operations: []record.Operation{record.Increment(1)}}}, Timeout: timeout})
}

func TestWaitingWritesOfOneKeyShareOneCommit(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxLocalWrites = 2 })
	c.acquireKeys(4)
	commitCount := c.nodes[nodeB].Stats().Commits
	var writes []*testRequest
	for index := range 40 {
		writes = append(writes, c.submitIncrement(strconv.Itoa(index%4), 0))
	}
	require.Len(t, c.nodes[nodeB].quorumCalls, 2)

	c.runUntilIdle()

	for index, write := range writes {
		require.EqualValues(t, index/4+1, c.requireSuccess(write).GetResults()[0].Number)
	}
	require.EqualValues(t, 2+4, c.nodes[nodeB].Stats().Commits-commitCount)
}

func TestWriteNearItsDeadlineNeverRuns(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxLocalWrites, config.MaxWindowGrowth = 1, 1 })
	c.acquireKeys(2)
	for range 200 {
		c.submitIncrement("0", 0)
		c.tick(80 * time.Millisecond)
		c.runUntilIdle()
	}
	c.submitIncrement("0", 0)
	short, long := c.submitIncrement("1", 100*time.Millisecond), c.submitIncrement("1", time.Second)

	c.tick(80 * time.Millisecond)
	c.runUntilIdle()

	require.EqualValues(t, 1, c.requireSuccess(long).GetResults()[0].Number)
	require.False(t, short.isDone, "an early refusal would only be retried sooner")
	c.tick(20 * time.Millisecond)
	require.ErrorIs(t, short.Err, clientapi.ErrUnavailable)
}

func TestFullWindowOfWritesDoesNotDelayAcquire(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxLocalWrites = 1 })
	c.acquireKeys(2)
	c.submitIncrement("0", 0)
	c.submitIncrement("1", 0)

	acquire := c.submit(nodeB, Request{Payload: &Acquire{}})

	require.Equal(t, 1, acquire.AttemptCount)
}

// submitBacklog makes writes wait at nodeB, whose MaxLocalWrites must be 1, and returns the last.
func (c *testCluster) submitBacklog() (last *testRequest) {
	const backlogLength = 40
	c.acquireKeys(backlogLength)
	for index := range backlogLength {
		last = c.submitIncrement(strconv.Itoa(index), 0)
	}
	return last
}

func TestAcquirePassesBacklogWithEarlierWriteOfItsKey(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxLocalWrites = 1 })
	c.acquire(nodeB)
	last := c.submitBacklog()
	earlier := c.submitIncrement(testKey, 0)

	acquire := c.submit(nodeB, Request{Payload: &Acquire{}})
	c.runUntilDone(acquire)

	c.requireSuccess(earlier)
	c.requireSuccess(acquire)
	require.False(t, last.isDone)
}

func TestOnlyFirstWriteAfterAcquirePassesBacklog(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxLocalWrites = 1 })
	handle := c.acquire(nodeB)
	write, last := makeFencedRequest(handle, record.Increment(1)), c.submitBacklog()

	c.runUntilDone(c.submit(nodeB, makeFencedRequest(handle, record.Read())))
	c.runUntilDone(c.submit(nodeB, write))
	require.False(t, last.isDone)

	c.runUntilDone(c.submit(nodeB, write))
	require.True(t, last.isDone)
}

func TestLargeRecordRunsFewOperationsForEachCommit(t *testing.T) {
	c := newTestCluster(t)
	c.execute(nodeB, record.SetField("padding", strings.Repeat("x", 1<<19)))
	var writes []*testRequest
	for range 100 {
		writes = append(writes, c.submit(nodeB, makeRequest(record.IncrementField("count", 1))))
	}
	require.EqualValues(t, 1+1+4, c.nodes[nodeB].Stats().LocalOperations)

	c.runUntilIdle()

	for index, write := range writes {
		require.EqualValues(t, index+1, c.requireSuccess(write).GetResults()[0].Number)
	}
}

func TestLookupWaitsForCongestedHome(t *testing.T) {
	c := newTestCluster(t)
	sent := c.submit(nodeA, Request{Key: "sent", Payload: &Acquire{}})
	c.congested = homeNode
	waiting := c.submit(nodeA, Request{Key: "waiting", Payload: &Acquire{}})
	for range 3 {
		c.tick(time.Second)
	}
	require.Len(t, c.packets, 1)

	c.congested = 0
	c.runUntilIdle()
	c.runFor(10 * time.Millisecond)

	require.Equal(t, 1, c.requireSuccess(sent).AttemptCount)
	require.Equal(t, 1, c.requireSuccess(waiting).AttemptCount)
}

// acquireRepeatedly moves the median latency of nodeA's acquires to latency.
func (c *testCluster) acquireRepeatedly(latency time.Duration) {
	for range 200 {
		c.submit(nodeA, Request{Key: "other", Payload: &Acquire{}})
		c.tick(latency)
		c.runUntilIdle()
	}
}

// loseLookupInOverload returns an acquire whose first lookup was dropped.
func (c *testCluster) loseLookupInOverload() *testRequest {
	// In steps, because the slots of far slower work expire.
	for _, latency := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond} {
		c.acquireRepeatedly(latency)
	}
	lost := c.submit(nodeA, Request{Payload: &Acquire{}})
	c.packets = nil
	return lost
}

func TestLookupInOverloadIsRepeatedWhenItsSlotExpires(t *testing.T) {
	const margin = 100 * time.Millisecond
	c := newTestCluster(t)
	lost := c.loseLookupInOverload()

	c.runFor(DefaultConfig().MaxSlotTimeout - margin)
	require.Equal(t, 1, lost.AttemptCount)

	c.runFor(2 * margin)
	require.Equal(t, 2, c.requireSuccess(lost).AttemptCount)
}

func TestLostLookupIsRepeatedSoonAfterOverloadEnds(t *testing.T) {
	c := newTestCluster(t)
	lost := c.loseLookupInOverload()

	c.acquireRepeatedly(time.Millisecond)
	c.runFor(DefaultConfig().MaxRetryInterval)

	require.Equal(t, 2, c.requireSuccess(lost).AttemptCount)
}

func TestForwardsAreBounded(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxLookups = 2 })
	var writes []*testRequest
	for index := range 10 {
		writes = append(writes, c.submitIncrement(strconv.Itoa(index), 0))
	}
	require.Len(t, c.packets, 2)

	c.runUntilIdle()

	for _, write := range writes {
		c.requireSuccess(write)
	}
}

func TestMaximumTimeoutDoesNotOverflow(t *testing.T) {
	c := newTestCluster(t)
	write := c.submitIncrement(testKey, math.MaxInt64)
	c.runFor(20 * time.Millisecond)
	c.requireSuccess(write)
}

func TestEveryRequestOfLargeBacklogTimesOut(t *testing.T) {
	c := newTestCluster(t)
	c.nodes[nodeA].isQuorumBlocked = true
	acquires := c.submitAcquires(5000, Request{Payload: &Acquire{}, Timeout: 10 * time.Millisecond})

	for range 3 {
		c.tick(10 * time.Millisecond)
	}

	for _, acquire := range acquires {
		require.ErrorIs(t, acquire.Err, clientapi.ErrUnavailable)
	}
}

func TestBlockedLoadsReleaseTheirSlotsEverMoreSlowly(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxLookups = 2 })
	c.nodes[nodeA].isQuorumBlocked = true
	c.submitAcquires(10, Request{Payload: &Acquire{}})
	c.runUntilIdle()

	for _, expectedCount := range []int{4, 4, 6, 6, 6, 6, 8} {
		c.tick(DefaultConfig().MinSlotTimeout)
		c.runUntilIdle()
		require.Len(t, c.nodes[nodeA].quorumCalls, expectedCount)
	}
}

func TestStalledAcquiresExpireSteadilyWhileWritesAreFast(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxLookups = 2 })
	handle := c.acquire(nodeA)
	c.acquireKeys(10)
	c.submitAcquires(10, Request{Payload: &Acquire{}})
	unrelated := c.submit(nodeA, Request{Key: "unrelated", Payload: &Acquire{}})

	for range 5 {
		c.submit(nodeA, makeFencedRequest(handle, record.Increment(1)))
		c.runUntilIdleExcept(lookup.KindTransfer)
		c.tick(DefaultConfig().MinSlotTimeout)
	}
	c.runUntilIdleExcept(lookup.KindTransfer)

	c.requireSuccess(unrelated)
}

// submitLateAcquires returns acquires that are granted after their slots have
// expired, as after the crash of an owner.
func (c *testCluster) submitLateAcquires(count int) []*testRequest {
	c.nodes[nodeA].isQuorumBlocked = true
	acquires := c.submitAcquires(count, Request{Payload: &Acquire{}})
	c.tick(DefaultConfig().MinSlotTimeout)
	c.runUntilIdle()
	c.nodes[nodeA].isQuorumBlocked = false
	return acquires
}

func TestLoadsOfLateGrantsArePaced(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxLookups = 2 })
	acquires := c.submitLateAcquires(10)
	require.Len(t, c.nodes[nodeA].quorumCalls, 2)

	c.runUntilIdle()

	for _, acquire := range acquires {
		require.Equal(t, 1, c.requireSuccess(acquire).AttemptCount)
	}
}

func TestBacklogOfLoadsHoldsBackLookups(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxLookups = 2 })
	c.nodes[nodeA].isQuorumBlocked = true

	c.submitAcquires(100, Request{Payload: &Acquire{}})
	c.runUntilIdle()

	require.Len(t, c.nodes[nodeA].quorumCalls, 2)
	require.InDelta(t, 2+8, c.nodes[nodeA].Stats().Lookups, 1, "one window of loads is in flight, and four wait")
}

func TestLoadIsDroppedIfNobodyWaitsForIt(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxLookups = 1 })
	acquires := c.submitLateAcquires(2)

	c.nodes[nodeA].Cancel(&acquires[1].Request)
	c.runUntilIdle()

	require.NotContains(t, c.stored, "1")
	require.Equal(t, 1, c.nodes[homeNode].Stats().DirectoryEntries)
}

func TestTakeoverHoldsItsSlotUntilItsFirstCommit(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxLookups = 2 })
	c.acquireKeys(5)
	c.nodes[nodeA].isQuorumBlocked = true

	acquires := c.submitAcquires(5, Request{Payload: &Acquire{Generation: 1}})
	c.runUntilIdle()

	require.Len(t, c.nodes[nodeA].quorumCalls, 2)
	require.Equal(t, uint64(2), c.nodes[nodeA].Stats().Lookups)
	c.nodes[nodeA].isQuorumBlocked = false
	c.runUntilIdle()
	for _, acquire := range acquires {
		c.requireSuccess(acquire)
	}
}

func TestAcquiresBehindDeadOwnerNeitherBlockOthersNorRetry(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxLookups = 2 })
	c.acquireKeys(2)
	c.execute(nodeC, record.Set("value", 0))
	displaced := c.submitAcquires(2, Request{Payload: &Acquire{}})
	c.intercept(lookup.KindTransfer)
	c.intercept(lookup.KindTransfer)

	c.tick(DefaultConfig().MinSlotTimeout)
	c.acquire(nodeA)

	c.tick(600 * time.Millisecond)
	c.expel(nodeB)
	c.runUntilIdle()
	for _, acquire := range displaced {
		require.Equal(t, 1, c.requireSuccess(acquire).AttemptCount)
	}
}

func TestNewestGenerationIsServedFirst(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(homeNode)
	c.submit(nodeA, Request{Payload: &Acquire{Generation: 1}})
	slowTransfer := c.intercept(lookup.KindTransfer)
	older := c.submit(nodeB, Request{Payload: &Acquire{Generation: 2}})
	newer := c.submit(nodeC, Request{Payload: &Acquire{Generation: 3}})
	c.runUntilIdle()

	c.deliver(slowTransfer)
	c.runUntilIdle()

	require.ErrorIs(t, older.Err, clientapi.ErrStaleGeneration)
	require.False(t, isLost(c.requireSuccess(newer).GetHandle()))
}

func TestNewestGenerationOvertakesOnlyUnorderedAcquiresOfItsNode(t *testing.T) {
	for _, isUnordered := range []bool{false, true} {
		c := newTestCluster(t)
		var acquires []*testRequest
		for generation := range uint64(3) {
			acquires = append(acquires, c.submit(nodeA, Request{Payload: &Acquire{Generation: generation + 1}, Unordered: isUnordered}))
		}

		c.runUntilDone(acquires[2])

		c.requireSuccess(acquires[2])
		require.Equal(t, isUnordered, acquires[1].GetHandle() == nil)
	}
}

func TestWritesWithoutLeaseNeedNoConfirmationWhileOthersCommit(t *testing.T) {
	c := newTestCluster(t)
	c.acquireKeys(1)
	c.nodes[nodeB].hasLease = false
	c.tick(time.Second)

	for range 20 {
		write := c.submitIncrement("0", 0)
		c.runFor(100 * time.Millisecond)
		c.requireSuccess(write)
	}

	require.EqualValues(t, 1, c.nodes[nodeB].Stats().Confirmations)
}

func TestWritesThatAwaitConfirmationHoldSlots(t *testing.T) {
	const windowSize = 2
	c := newTestCluster(t, func(config *Config) { config.MaxLocalWrites = windowSize })
	c.acquireKeys(4 * windowSize)
	c.nodes[nodeB].hasLease = false
	c.tick(time.Second)

	var writes []*testRequest
	for index := range 4 * windowSize {
		writes = append(writes, c.submitIncrement(strconv.Itoa(index), 0))
	}

	require.EqualValues(t, windowSize, c.nodes[nodeB].Stats().Confirmations)
	c.runUntilIdle()
	for _, write := range writes {
		c.requireSuccess(write)
	}
}

func (c *testCluster) setVoters(first, second clustermap.Incarnation) {
	partition := *c.clusterMap.Partitions[0]
	partition.Voters = []clustermap.Replica{{Incarnation: first}, {Incarnation: second}}
	c.changeMap(clustermap.Delta{Partitions: []clustermap.PartitionChange{{Partition: partition}}})
}

func TestFirstWriteRunsWhileItsQuorumIsCongested(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxLocalWrites = 1 })
	c.setVoters(nodeA, nodeC)
	handle := c.acquire(nodeB)
	c.congested = nodeC

	write := c.submit(nodeB, makeFencedRequest(handle, record.Increment(1)))
	c.runUntilIdle()

	c.requireSuccess(write)
}

func TestErrorOfBlockedRequestNamesPeers(t *testing.T) {
	c := newTestCluster(t)
	c.congested = homeNode

	blocked := c.submit(nodeA, Request{Payload: &Acquire{}})
	c.runFor(time.Minute)

	require.ErrorIs(t, blocked.Err, clientapi.ErrUnavailable)
	require.ErrorContains(t, blocked.Err, "peers are overloaded or unreachable")
}

func TestWriteDoesNotRunWhileItsQuorumIsCongested(t *testing.T) {
	c := newTestCluster(t)
	c.setVoters(nodeA, nodeC)
	c.acquireKeys(1)
	c.congested = nodeC

	short, long := c.submitIncrement("0", 100*time.Millisecond), c.submitIncrement("0", time.Second)
	c.runFor(200 * time.Millisecond)
	c.congested = 0
	c.runFor(10 * time.Millisecond)

	require.ErrorIs(t, short.Err, clientapi.ErrUnavailable)
	require.EqualValues(t, 1, c.requireSuccess(long).GetResults()[0].Number)
}

func TestWaitingAcquiresSlowHints(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxLookups = 1 })
	for _, key := range []string{"first", "second"} {
		c.submit(nodeB, Request{Key: key, Payload: &Acquire{}})
	}
	require.Equal(t, 1, c.nodes[nodeB].CountFreeHintSlots())

	c.runUntilIdle()
	require.Equal(t, DefaultConfig().MaxHints, c.nodes[nodeB].CountFreeHintSlots())
}
