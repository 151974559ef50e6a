package integration

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// waitUntilEmpty counts records, which unlike a read starts no expiry.
func waitUntilEmpty(t *testing.T, node *roamkv.Node) {
	t.Helper()
	ctx := t.Context()
	waitUntil(t, func(t *assert.CollectT) {
		count, err := node.Count(ctx)
		require.NoError(t, err)
		require.Zero(t, count)
	})
}

func startIdleSession(t *testing.T, node *roamkv.Node) *roamkv.Handle {
	t.Helper()
	changes := []roamkv.Change{roamkv.ExpireWhenIdle(shortTimeout), roamkv.SetField("first", "value")}
	handle, _, err := node.AcquireAndApply(t.Context(), "key", changes)
	require.NoError(t, err)
	return handle
}

func TestIdleTimeoutOutlastsEmptyRecordAndCancelledContext(t *testing.T) {
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
	ctx, cancel := context.WithCancel(t.Context())
	handle := startIdleSession(t, node)
	_, err := handle.DeleteField(ctx, "first")
	require.NoError(t, err)
	require.NoError(t, handle.SetField(ctx, "second", "value"))

	cancel()
	require.NoError(t, handle.Release(ctx))
	require.Equal(t, roamkv.LostByRelease, handle.LossReason())
	waitUntilEmpty(t, node)
}

func TestHandleOutlastsFailedTakeover(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4})
	handle := startIdleSession(t, cluster.Node(0))

	// Node 3 crashes while the handover is in flight.
	ownerAddress := cluster.Internal(0).Address()
	cluster.Internal(3).SetFilter(func(address string, isOutbound bool) bool { return address == ownerAddress && !isOutbound })
	_, err := cluster.Node(3).Acquire(withShortTimeout(t), "key")
	require.ErrorIs(t, err, roamkv.ErrUnavailable)
	cluster.Stop(3)

	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	session, err := handle.Get(ctx)
	require.NoError(t, err)
	require.True(t, session.Exists())
	handle.Detach()
	waitUntilEmpty(t, cluster.Node(1))
}

func TestHandlesOutlastExpulsionUnlessTakenOver(t *testing.T) {
	const handleCount = 20
	cluster, ctx := testcluster.Start(t, testcluster.Options{Nodes: 4}), t.Context()
	var handles []*roamkv.Handle
	for index := range handleCount {
		handles = append(handles, acquireHandle(t, cluster.Node(3), fmt.Sprint(index)))
	}
	cluster.Isolate(3)
	successor := acquireHandle(t, cluster.Node(0), handles[0].Key())
	require.ErrorIs(t, handles[1].Set(withShortTimeout(t), "refused"), roamkv.ErrUnavailable)

	cluster.Heal(3)
	ctx, cancel := context.WithTimeout(ctx, testcluster.Timeout)
	defer cancel()
	for _, handle := range handles[1:] {
		count, err := handle.Increment(ctx, "count", 1)
		require.NoError(t, err)
		require.EqualValues(t, 1, count)
		requireNotLost(t, handle)
	}
	waitUntilLost(t, handles[0])
	require.Equal(t, roamkv.LostByTakeover, handles[0].LossReason())
	requireNotLost(t, successor)
}

func TestIfTokenContinuesSessionOfClosedNode(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{Nodes: 4}), t.Context()
	stayed, moved := acquireHandle(t, cluster.Node(3), "stayed"), acquireHandle(t, cluster.Node(3), "moved")
	cluster.Stop(3)
	require.Equal(t, roamkv.LostByClose, stayed.LossReason())
	reconnected := acquireHandle(t, cluster.Node(1), "moved")

	for _, token := range []uint64{moved.Token(), 0} {
		_, err := cluster.Node(0).Acquire(ctx, "moved", roamkv.IfToken(token))
		require.ErrorIs(t, err, roamkv.ErrFenced)
	}
	_, err := cluster.Node(0).Acquire(ctx, "moved", roamkv.WithAttempt("client", 1))
	require.ErrorContains(t, err, "requires IfToken")
	requireNotLost(t, reconnected)

	first, err := cluster.Node(0).Acquire(ctx, "stayed", roamkv.IfToken(stayed.Token()), roamkv.WithAttempt("client", 1))
	require.NoError(t, err)
	second, err := cluster.Node(2).Acquire(ctx, "stayed", roamkv.WithAttempt("client", 2), roamkv.IfToken(stayed.Token()))
	require.NoError(t, err)
	require.Greater(t, second.Token(), first.Token())
	waitUntilLost(t, first)
}

func TestReleaseOnClosedNodeFailsAndLeavesToken(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{Nodes: 4}), t.Context()
	handle := acquireHandle(t, cluster.Node(3), "key")
	cluster.Stop(3)
	require.ErrorIs(t, handle.Release(ctx), roamkv.ErrUnavailable)
	require.ErrorIs(t, handle.Abandon(ctx), roamkv.ErrUnavailable)

	_, err := cluster.Node(0).Acquire(ctx, "key", roamkv.IfToken(handle.Token()))
	require.NoError(t, err)
}
