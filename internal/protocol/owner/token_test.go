package owner

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/session"
)

var (
	gracePeriod   = DefaultConfig().GracePeriod
	reportTimeout = DefaultConfig().DeferredTransferTimeout
)

// startSession acquires testKey on nodeA, with contents and an idle timeout.
func (c *testCluster) startSession(idleTimeout time.Duration) *Handle {
	c.t.Helper()
	operations := []record.Operation{record.Set("1", 0), record.SetIdleTimeout(idleTimeout.Milliseconds())}
	return c.requireSuccess(c.call(nodeA, Request{Payload: &Acquire{Step: Step{Operations: operations}, Generation: 5}})).GetHandle()
}

func makeRelease(h *Handle) Request { return Request{Payload: &Release{Token: h.Token()}} }

func makeConditionalAcquire(h *Handle) Request {
	return Request{Payload: &Acquire{Condition: clientapi.Condition{Token: h.Token()}}}
}

func (c *testCluster) getStoredToken() session.Token {
	return decodeMetadata(c.stored[testKey].Metadata).Token
}

// hint stands in for a voter.
func (c *testCluster) hint(id clustermap.Incarnation) {
	c.t.Helper()
	c.nodes[id].ExpireRecord(testKey)
	c.runUntilIdle()
}

// loseWrite removes the node's write in flight from the network, and returns it.
func (c *testCluster) loseWrite(id clustermap.Incarnation) versioned.Copy {
	c.t.Helper()
	node := c.nodes[id]
	for e := node.entries.find(testKey); e == nil || e.pipeline == nil || e.pipeline.sent == nil; e = node.entries.find(testKey) {
		require.True(c.t, c.step(0), "node %d sent no write", id)
	}
	node.quorumCalls = nil
	return *node.entries.find(testKey).pipeline.sent
}

func TestRaceOwnerAbandonsUncommittedRelease(t *testing.T) {
	c := newTestCluster(t)
	release := c.submit(nodeA, makeRelease(c.startSession(time.Hour)))
	c.loseWrite(nodeA)
	c.submit(nodeB, Request{Payload: &Acquire{}})
	c.runUntilIdle()
	c.expel(nodeB)

	c.runFor(DefaultConfig().HandoverTimeout + reportTimeout + time.Second)
	require.ErrorIs(t, release.Err, clientapi.ErrOutcomeUnknown)
	c.runFor(gracePeriod)
	c.hint(nodeC)

	require.Equal(t, clientapi.Expired, c.getStoredToken().EndReason)
	require.Zero(t, c.stored[testKey].Holder)
}

func TestRaceRefusedAcquireLoadsIdleRecord(t *testing.T) {
	for _, refused := range []Request{{Payload: &Acquire{Generation: 1}}, {Payload: &Acquire{Condition: clientapi.Condition{Token: 1}}}} {
		c := newTestCluster(t)
		c.requireSuccess(c.call(nodeA, makeRelease(c.startSession(time.Minute))))
		deadline := c.stored[testKey].Deadline
		c.expel(nodeA)
		c.runFor(time.Second)

		require.Error(t, c.call(nodeB, refused).Err)
		require.Equal(t, deadline, c.stored[testKey].Deadline)
	}
}

func TestCancelledReleaseHasUnknownOutcome(t *testing.T) {
	c := newTestCluster(t)
	release := c.submit(nodeA, makeRelease(c.startSession(time.Second)))
	c.nodes[nodeA].Cancel(&release.Request)

	require.ErrorIs(t, release.Err, clientapi.ErrOutcomeUnknown)
}

func TestReleaseThatFailsInQueueEndsHandle(t *testing.T) {
	c := newTestCluster(t)
	handle := c.startSession(time.Minute)
	c.call(nodeA, Request{Payload: &Execute{Step: Step{Operations: []record.Operation{record.Get()}}, Turn: clientapi.BeginTurn}})
	release := c.submit(nodeA, makeRelease(handle))
	c.nodes[nodeA].Cancel(&release.Request)

	require.ErrorIs(t, release.Err, clientapi.ErrOutcomeUnknown)
	require.Equal(t, clientapi.Released, handle.LossReason())
	c.runFor(time.Second)
	require.NotZero(t, c.stored[testKey].Deadline)
}

func TestReleaseRunsAtAnyOwner(t *testing.T) {
	c := newTestCluster(t)
	replaced, current := c.acquire(nodeA), c.acquire(nodeB)

	require.ErrorIs(t, c.call(nodeA, makeRelease(replaced)).Err, clientapi.ErrFenced)
	require.False(t, isLost(current))
	require.Equal(t, uint64(1), c.nodes[nodeB].Stats().Commits, "a refused release costs no write")

	release := c.submit(nodeC, makeRelease(current))
	c.intercept(lookup.KindAnswer)
	c.runFor(time.Second)
	c.requireSuccess(release)
	require.Equal(t, clientapi.Released, current.LossReason())
	require.ErrorIs(t, c.call(nodeC, makeRelease(current)).Err, clientapi.ErrFenced)
}

func TestIdleTimeoutOfEmptyRecordEndsWithToken(t *testing.T) {
	c := newTestCluster(t)
	handle := c.startSession(time.Minute)
	c.execute(nodeB, record.Delete())
	require.Equal(t, time.Minute.Milliseconds(), c.execute(nodeB, record.GetIdleTimeout()).Number)

	c.requireSuccess(c.call(nodeA, makeRelease(handle)))
	require.Zero(t, c.execute(nodeB, record.GetIdleTimeout()).Number)
}

func TestTokenOutlastsMovesDeletionAndExpiry(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	c.nodes[nodeA].Detach(testKey, handle.Token())
	c.execute(nodeB, record.Set("value", 100))
	c.runFor(time.Second)
	c.execute(nodeC, record.Set("value", 0))
	c.execute(nodeB, record.Delete())

	require.Equal(t, nodeB, c.locate().Owner)
	require.NotZero(t, c.stored[testKey].Holder, "the tombstone must not be purged")
	c.requireSuccess(c.call(nodeC, makeConditionalAcquire(handle)))
}

func TestGracePeriodStartsOnce(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	c.nodes[nodeA].Detach(testKey, handle.Token())
	c.runFor(gracePeriod / 2)
	c.execute(nodeC, record.Increment(1))
	c.runFor(gracePeriod / 2)

	require.ErrorIs(t, c.call(nodeB, makeConditionalAcquire(handle)).Err, clientapi.ErrFenced)
	require.Equal(t, clientapi.Expired, c.getStoredToken().EndReason)
}

func TestDetachesArePacedAndComplete(t *testing.T) {
	const handleCount, maxHints = 100, 4
	c := newTestCluster(t, func(config *Config) { config.MaxHints = maxHints })
	var handles []*Handle
	for index := range handleCount {
		handles = append(handles, c.call(nodeA, Request{Key: fmt.Sprint(index), Payload: &Acquire{}}).GetHandle())
	}
	for _, handle := range handles {
		c.nodes[nodeA].Detach(handle.Key(), handle.Token())
		require.True(t, isLost(handle))
	}
	require.Len(t, c.nodes[nodeA].quorumCalls, maxHints)

	c.runUntilIdle()
	for _, handle := range handles {
		require.False(t, session.IsAttached(c.stored[handle.Key()].Holder))
	}
}

func TestRecordHeldBeforeTokensWereStoredExpires(t *testing.T) {
	c := newTestCluster(t)
	c.startSession(time.Second)
	c.expel(nodeA)
	stored := c.stored[testKey]
	stored.Metadata = "\x05\x00\x01\x00\x00" // format 2: generation 5, and no token
	stored.Holder = uint64(nodeA)
	c.stored[testKey] = stored

	c.hint(nodeB)

	require.Zero(t, c.stored[testKey].Holder)
	require.Equal(t, c.now.Add(DefaultConfig().IdleDelay).UnixMilli()+1000, c.stored[testKey].Deadline)
}
