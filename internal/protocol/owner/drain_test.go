package owner

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/sharding"
	"github.com/roamkv/roamkv/internal/protocol/session"
)

func newAbruptDrainCluster(t *testing.T) *testCluster {
	return newTestCluster(t, func(config *Config) { config.HandoverCost = time.Second })
}

func TestAbruptDrainDropsRecordsWithoutCommits(t *testing.T) {
	c := newAbruptDrainCluster(t)
	c.acquireKeys(100)
	handle := c.acquire(nodeB)
	c.nodes[nodeB].Drain(0)

	c.tick(time.Millisecond)

	require.True(t, c.nodes[nodeB].IsDrained())
	require.Equal(t, clientapi.Drained, handle.LossReason())
	require.Empty(t, c.nodes[nodeB].quorumCalls)
	require.Len(t, c.packets, 1)
	c.runUntilIdle()
	c.requireSuccess(c.call(nodeA, Request{Payload: &Acquire{Condition: clientapi.Condition{Token: handle.Token()}}}))
}

// While the node is a member, no voter hints at its tokens.
func TestAbruptDrainThatCannotLeaveStillDetachesTokens(t *testing.T) {
	c := newAbruptDrainCluster(t)
	c.acquire(nodeB)
	c.nodes[nodeB].Drain(0)

	c.runFor(DefaultConfig().RequestTimeout + time.Second)

	require.NotZero(t, c.getStoredToken().GraceDeadline)
}

func TestAbruptDrainHandsNothingOver(t *testing.T) {
	c := newAbruptDrainCluster(t)
	c.acquire(nodeB)
	c.execute(nodeB, record.Increment(1))
	c.nodes[nodeB].Drain(500 * time.Millisecond)

	c.acquire(nodeA)

	require.Zero(t, c.nodes[nodeB].Stats().MovesOut)
	require.EqualValues(t, 2, c.execute(nodeA, record.Increment(1)).Number)
}

// The default period of a drain is at most a minute.
func TestDefaultDrainOfMillionHandlesHandsThemOver(t *testing.T) {
	for _, shardCount := range []int{1, 4, sharding.MaxCount} {
		config := DefaultConfig().ForShard(sharding.Assignment{Count: shardCount})
		require.Less(t, time.Duration(1_000_000/shardCount)*config.HandoverCost, time.Minute)
	}
}

func TestDrainDetachesEachTokenWhenItsHandleEnds(t *testing.T) {
	const handleCount, period = 10, 4 * time.Second
	for name, newCluster := range map[string]func(*testing.T) *testCluster{
		"gradual": func(t *testing.T) *testCluster { return newTestCluster(t) }, "abrupt": newAbruptDrainCluster,
	} {
		for _, isUnverified := range []bool{false, true} {
			t.Run(fmt.Sprint(name, isUnverified), func(t *testing.T) {
				c, holder := newCluster(t), nodeA
				var handles []*Handle
				for index := range handleCount {
					handles = append(handles, c.requireSuccess(c.call(holder, Request{Key: strconv.Itoa(index), Payload: &Acquire{}})).GetHandle())
				}
				if c.tick(time.Millisecond); isUnverified {
					c.expel(holder)
					holder = c.rejoinWithoutSweep()
				}
				c.nodes[holder].Drain(period)

				c.runFor(period / 2)

				require.True(t, slices.ContainsFunc(handles, isLost))
				for _, handle := range handles {
					require.Equal(t, !isLost(handle), session.IsAttached(c.stored[handle.Key()].Holder), handle.Key())
				}
			})
		}
	}
}

func TestDrainedTokenIsDetachedAfterExpulsion(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	c.nodes[nodeA].isQuorumBlocked = true
	c.nodes[nodeA].Drain(time.Second)
	c.runFor(100 * time.Millisecond)
	require.True(t, isLost(handle))

	c.rejoin(nodeA)
	c.runFor(time.Second)

	require.NotZero(t, c.getStoredToken().GraceDeadline)
}
