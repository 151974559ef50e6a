package integration

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestWrongWallClockEndsNoSessionOrLock(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	right, wrong := cluster.Node(0), cluster.Node(1)
	require.NoError(t, right.SetWithTTL(ctx, "session", "value", 30*time.Minute))
	_, err := right.Lock(ctx, "session", "lock", "first", 30*time.Minute)
	require.NoError(t, err)

	cluster.Internal(1).SetWallClockOffset(time.Hour)
	handle, err := wrong.Acquire(ctx, "session")
	require.NoError(t, err)
	stored, err := handle.Get(ctx)
	require.NoError(t, err)
	require.Equal(t, "value", stored.Value())
	_, err = handle.Lock(ctx, "lock", "second", time.Minute)
	require.ErrorIs(t, err, roamkv.ErrLocked)

	now, err := wrong.ClusterTime(ctx)
	require.NoError(t, err)
	require.WithinDuration(t, time.Now(), now, testcluster.Timeout)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.Equal(t, []string{`the wall clock of node "node-1" is 1h0m0s ahead of cluster time; run NTP, as with 'timedatectl set-ntp true'`}, testcluster.OmitOverloadWarning(right.Status().Warnings))
	}, testcluster.Timeout, testcluster.PollInterval)
}

func TestRequestIDsOutlastStepOfClusterTime(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	requireFirstResult := func(node *roamkv.Node) {
		count, err := node.Increment(ctx, "counter", "count", 1, testcluster.WithRequestID(t, "first"))
		require.NoError(t, err)
		require.EqualValues(t, 1, count)
	}
	for index := range cluster.Len() {
		cluster.Internal(index).SetWallClockOffset(time.Hour)
	}
	var step time.Duration
	waitUntil(t, func(t *assert.CollectT) {
		step, _ = cluster.Internal(0).PlanTimeStep()
		require.Positive(t, step)
	})
	requireFirstResult(cluster.Node(1))

	require.NoError(t, cluster.Internal(0).StepClusterTime(ctx, step))

	for index := range cluster.Len() {
		requireFirstResult(cluster.Node(index))
	}
}

func TestClusterTimeOfIsolatedNodeFailsWithErrorOfContext(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4})
	cluster.Isolate(3)
	waitUntil(t, func(collect *assert.CollectT) {
		_, err := cluster.Internal(3).WaitForClusterTime(t.Context())
		require.ErrorIs(collect, err, node.ErrIsolated)
	})
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()

	_, err := cluster.Node(3).ClusterTime(ctx)

	require.ErrorIs(t, err, roamkv.ErrUnavailable)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
