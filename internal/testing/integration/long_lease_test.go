package integration

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestLongLeaseDoesNotHideIsolation(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Settings: roamkv.ClusterSettings{LeaseDuration: 30 * time.Second}})
	isolated := cluster.Internal(0)
	cluster.Isolate(0)
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
	defer cancel()
	require.True(t, isolated.WaitForIsolation(ctx, true))
	require.Error(t, isolated.CheckIsolation())
	require.True(t, isolated.HasLease())

	cluster.Heal(0)
	require.Eventually(t, func() bool { return isolated.CheckIsolation() == nil }, testcluster.Timeout, testcluster.PollInterval)
}
