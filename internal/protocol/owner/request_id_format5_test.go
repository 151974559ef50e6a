package owner

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/requestlog"
)

// forwardAsPreviousRelease forwards an increment from nodeB to the owner, with the fields that edit sets.
func (c *testCluster) forwardAsPreviousRelease(edit func(*lookup.Call)) *testRequest {
	pending := c.submit(nodeB, makeRequestWithID("replaced", record.Increment(1)))
	var forwarded lookup.ForwardedBatch
	require.NoError(c.t, wire.Decode(c.intercept(lookup.KindForwardedBatch).encoded, &forwarded))
	edit(&forwarded.Batch.Calls[0])
	header, body, err := wire.SplitFrame(wire.AppendFrame(nil, wire.Header{Version: 5}, &forwarded))
	require.NoError(c.t, err)
	var received lookup.ForwardedBatch
	require.NoError(c.t, header.Decode(body, &received))
	c.nodes[nodeA].Receive(homeNode, &received)
	c.runUntilIdle()
	return pending
}

func (c *testCluster) forwardPlainID(firstSeenAt int64) *testRequest {
	return c.forwardAsPreviousRelease(func(sent *lookup.Call) { sent.RequestID, sent.FirstSeenAt = "plain", firstSeenAt })
}

func newFormat5Cluster(t *testing.T) *testCluster {
	c := newTestCluster(t)
	c.useFormat5()
	c.runFor(2 * time.Minute)
	c.acquire(nodeA)
	return c
}

// The first attempt ran 30 s before the repeat arrived at its origin.
func TestForwardedPlainIDIsNotAppliedAgainAfterAnyWait(t *testing.T) {
	for wait := time.Duration(0); wait < 2*time.Minute; wait += 7 * time.Second {
		c := newFormat5Cluster(t)
		c.requireSuccess(c.forwardPlainID(c.now.UnixMilli()))
		c.runFor(30 * time.Second)
		firstSeenAt := c.now.UnixMilli()
		c.runFor(wait)
		c.execute(nodeA, record.Delete())

		if repeat := c.forwardPlainID(firstSeenAt); wait <= 30*time.Second {
			require.Equal(t, int64(1), c.requireSuccess(repeat).GetResults()[0].Number)
		} else if repeat.Err != nil {
			require.ErrorIs(t, repeat.Err, clientapi.ErrRequestIDExpired)
		}
		require.False(t, c.execute(nodeA, record.Get()).Found, "wait is %v", wait)
	}
}

func TestForwardedPlainIDOfBusyRecordRunsAfterWaitOf29Seconds(t *testing.T) {
	c := newFormat5Cluster(t)
	for second := range 130 {
		c.requireSuccess(c.call(nodeA, makeRequestWithID(strconv.Itoa(second), record.Increment(1))))
		c.runFor(time.Second)
	}
	c.requireSuccess(c.forwardPlainID(c.now.UnixMilli() - 29_000))
}

func TestPlainIDWithoutTimeNeverRuns(t *testing.T) {
	c := newFormat5Cluster(t)
	require.ErrorIs(t, c.forwardPlainID(0).Err, clientapi.ErrRequestIDExpired)
	require.False(t, c.execute(nodeA, record.Get()).Found)
}

func TestForwardedRefusalOfPlainNumberReturnsOnlyFirstResults(t *testing.T) {
	c := newFormat5Cluster(t)
	c.requireSuccess(c.call(nodeA, makeRequestWithID("applied", record.Increment(1))))
	forwardRefused := func(name string) *testRequest {
		return c.forwardAsPreviousRelease(func(sent *lookup.Call) {
			sent.RequestID, sent.Token, sent.Fenced = c.resolveRequestID(name), requestlog.Format5RepeatOnlyToken, true
		})
	}

	require.Equal(t, int64(1), c.requireSuccess(forwardRefused("applied")).GetResults()[0].Number)
	require.ErrorIs(t, forwardRefused("new").Err, clientapi.ErrOutcomeUnknown)
	require.Equal(t, "1", c.execute(nodeA, record.Get()).Value)
}
