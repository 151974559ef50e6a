package integration

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestLimitsApplyOnEveryNode(t *testing.T) {
	t.Parallel()
	// Under the race detector, the large record can stall a node for longer than the default lease.
	settings := roamkv.ClusterSettings{MaxKeyBytes: 4 << 10, MaxRecordBytes: 4 << 20, LeaseDuration: testcluster.LongLease.LeaseDuration}
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4, Settings: settings})
	ctx, key := t.Context(), strings.Repeat("k", 2000)
	require.NoError(t, cluster.Node(3).SetField(ctx, key, "padding", strings.Repeat("v", 2<<20)))
	cluster.Stop(3)

	handle, err := cluster.Node(0).Acquire(ctx, key)
	require.NoError(t, err)
	count, err := handle.Increment(ctx, "count", 1)
	require.NoError(t, err)
	require.EqualValues(t, 1, count)
}

func TestUpdatedSettingsSurviveRestart(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Settings: roamkv.ClusterSettings{MaxRecordBytes: 5000}})
	ctx, large := t.Context(), strings.Repeat("v", 4000)
	require.NoError(t, cluster.Node(0).Set(ctx, "large", large))
	require.ErrorIs(t, cluster.Node(0).Set(ctx, "larger", large+large), roamkv.ErrTooLarge)

	expected := roamkv.ClusterSettings{MaxKeyBytes: 2000, MaxRecordBytes: 1000, LeaseDuration: time.Second}
	require.NoError(t, cluster.Node(1).UpdateClusterSettings(ctx, expected))
	require.ErrorContains(t, cluster.Node(1).UpdateClusterSettings(ctx, roamkv.ClusterSettings{MaxKeyBytes: 1999}), "cannot fall below 2000")
	require.NoError(t, cluster.Node(1).Set(ctx, strings.Repeat("k", 2000), "value"))
	cluster.RestartAll()

	reader := cluster.Node(2)
	require.Equal(t, expected, reader.Status().Settings)
	require.ErrorIs(t, reader.Set(ctx, "other", large), roamkv.ErrTooLarge)
	stored, err := reader.Get(ctx, "large")
	require.NoError(t, err)
	require.Equal(t, large, stored.Value())
}

func TestUpdateClusterSettingsHonoursContext(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	node, changes := cluster.Node(0), roamkv.ClusterSettings{MaxKeyBytes: 2048}
	initialKeyBytes := node.Status().Settings.MaxKeyBytes
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()

	err := node.UpdateClusterSettings(cancelled, changes)
	require.ErrorIs(t, err, roamkv.ErrUnavailable)
	require.ErrorIs(t, err, context.Canceled)
	require.NoError(t, node.UpdateClusterSettings(t.Context(), roamkv.ClusterSettings{MaxRecordBytes: 5000}))
	require.Equal(t, initialKeyBytes, node.Status().Settings.MaxKeyBytes)

	cluster.Stop(1, 2)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.ErrorIs(t, node.UpdateClusterSettings(ctx, changes), context.DeadlineExceeded)
}
