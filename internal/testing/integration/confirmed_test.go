package integration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestLocalAndForwardedReadsAreConfirmedByDefault(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	handle := acquireHandle(t, cluster.Node(0), "key")
	require.NoError(t, handle.Set(t.Context(), "value"))
	countBefore := cluster.Internal(0).Stats().Ownership.Confirmations
	_, err := handle.Get(t.Context())
	require.NoError(t, err)
	for index := range 2 {
		require.Equal(t, "value", getRecord(t, cluster.Node(index), "key").Value())
	}
	require.GreaterOrEqual(t, cluster.Internal(0).Stats().Ownership.Confirmations, countBefore+3)
}

func TestReadIsConfirmedUnlessBothNodesTrustLease(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Configure: func(config *roamkv.Config) {
		config.LeaseReads = config.Name != "node-1"
	}})
	require.NoError(t, acquireHandle(t, cluster.Node(0), "key").Set(t.Context(), "value"))
	isConfirmed := func(reader *roamkv.Node) bool {
		countBefore := cluster.Internal(0).Stats().Ownership.Confirmations
		require.Equal(t, "value", getRecord(t, reader, "key").Value())
		return cluster.Internal(0).Stats().Ownership.Confirmations > countBefore
	}
	require.True(t, isConfirmed(cluster.Node(1)))
	// A read is confirmed also while a busy machine delays the lease.
	require.Eventually(t, func() bool { return !isConfirmed(cluster.Node(0)) }, testcluster.Timeout, time.Millisecond)
}
