package node_test

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// K25: a call needed the core in order to return.
func TestCallsReturnAtTheirDeadlinesWhileCoreIsBusy(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	unblock := blockCore(cluster.Internal(0), "key")
	failures := make(chan error, 2)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	go func() { failures <- cluster.Node(0).Set(ctx, "key", "value") }()
	go func() {
		_, err := cluster.Node(0).Acquire(ctx, "key")
		failures <- err
	}()

	assert.Eventually(t, func() bool { return len(failures) == cap(failures) }, testcluster.Timeout, time.Millisecond)
	unblock()

	for range cap(failures) {
		err := <-failures
		require.ErrorIs(t, err, roamkv.ErrUnavailable)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
	count, err := cluster.Node(0).Increment(t.Context(), "key", "count", 1)
	require.NoError(t, err, "the key has a string")
	require.EqualValues(t, 1, count)
}

// The node is so busy that the later callers do not watch their contexts.
func TestFloodOfShortDeadlinesReportsOutcomesTruthfully(t *testing.T) {
	checkOutcomesOfFlood(t, context.WithTimeout)
}

// A cancellation races with the start of its request, its timeout and the delay of its failure.
func TestFloodOfCancellationsReportsOutcomesTruthfully(t *testing.T) {
	checkOutcomesOfFlood(t, func(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
		ctx, cancel := context.WithTimeout(parent, timeout)
		time.AfterFunc(timeout*3/4, cancel)
		return ctx, cancel
	})
}

func checkOutcomesOfFlood(t *testing.T, withTimeout func(context.Context, time.Duration) (context.Context, context.CancelFunc)) {
	const callerCount, callsPerCaller = 5000, 3
	embedded := testcluster.Start(t, testcluster.Options{}).Node(0)
	var callers errgroup.Group
	successCounts, unknownCounts := make([]int64, callerCount), make([]int64, callerCount)
	for index := range callerCount {
		callers.Go(func() error {
			for callIndex := range callsPerCaller {
				ctx, cancel := withTimeout(t.Context(), time.Duration(1+callIndex*50)*time.Millisecond)
				_, err := embedded.Increment(ctx, strconv.Itoa(index%500), "count", 1)
				switch cancel(); {
				case err == nil:
					successCounts[index]++
				case errors.Is(err, roamkv.ErrOutcomeUnknown):
					unknownCounts[index]++
				case !errors.Is(err, roamkv.ErrUnavailable):
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, callers.Wait())

	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	for keyIndex := range 500 {
		var minCount, maxCount int64
		for index := keyIndex; index < callerCount; index += 500 {
			minCount, maxCount = minCount+successCounts[index], maxCount+successCounts[index]+unknownCounts[index]
		}
		callers.Go(func() error {
			count, err := embedded.Increment(ctx, strconv.Itoa(keyIndex), "count", 0)
			for err != nil && ctx.Err() == nil {
				count, err = embedded.Increment(ctx, strconv.Itoa(keyIndex), "count", 0)
			}
			assert.True(t, minCount <= count && count <= maxCount, "key %d has the count %d, expected %d to %d", keyIndex, count, minCount, maxCount)
			return err
		})
	}
	require.NoError(t, callers.Wait())
}

// K1183: the core is blocked, so only the cancellation can end these calls.
func TestCancelledCallInFloodIsWithdrawn(t *testing.T) {
	const callerCount = 4200
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	unblock := blockCore(cluster.Internal(0), "key")
	cluster.Internal(0).PollAllContexts()
	ctx, cancel := context.WithCancel(t.Context())
	failures, startedCount := make(chan error, callerCount), new(atomic.Int32)
	for range callerCount {
		go func() { failures <- cluster.Node(0).Set(floodContext{ctx, startedCount}, "key", "value") }()
	}
	assert.Eventually(t, func() bool { return startedCount.Load() >= callerCount }, testcluster.Timeout, time.Millisecond)

	cancel()

	assert.Eventually(t, func() bool { return len(failures) == callerCount }, testcluster.Timeout, time.Millisecond)
	unblock()
	for range callerCount {
		require.ErrorIs(t, <-failures, roamkv.ErrUnavailable)
	}
	stored, err := cluster.Node(0).Get(t.Context(), "key")
	require.NoError(t, err)
	require.False(t, stored.Exists())
}

// floodContext always has half a second left, and counts the calls that have asked for that.
type floodContext struct {
	context.Context
	startedCount *atomic.Int32
}

func (c floodContext) Deadline() (time.Time, bool) {
	c.startedCount.Add(1)
	return time.Now().Add(500 * time.Millisecond), true
}

func TestCallOnBusyNodeDoesNotCreateChannelOfContext(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	cluster.Internal(0).PollAllContexts()

	require.NoError(t, cluster.Node(0).Set(unwatchedContext{t.Context(), t}, "key", "value"))
}

type unwatchedContext struct {
	context.Context
	t *testing.T
}

func (c unwatchedContext) Done() <-chan struct{} {
	c.t.Error("the call watches its context")
	return c.Context.Done()
}
