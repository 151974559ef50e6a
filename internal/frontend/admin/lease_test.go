package admin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// startClusterWithoutLeases isolates every node, so that none is expelled.
func startClusterWithoutLeases(t *testing.T) *servedCluster {
	c := startServedCluster(t, testcluster.Options{})
	for index := range c.Len() {
		c.Isolate(index)
	}
	require.Eventually(t, func() bool { return !c.Internal(0).HasLease() }, testcluster.Timeout, testcluster.PollInterval)
	return c
}

func TestBackupWaitsForLease(t *testing.T) {
	c := startClusterWithoutLeases(t)
	for index := range c.Len() {
		c.Heal(index)
	}
	_, err := c.getClient(0).GetTerms(t.Context())
	require.NoError(t, err)
}

func TestSafeToStopWaitsForLateRenewal(t *testing.T) {
	c := startClusterWithoutLeases(t)
	served, calledAt := c.Internal(0), time.Now()
	safety, err := c.getClient(0).CheckSafeToStop(t.Context(), nil)
	require.NoError(t, err)
	require.False(t, safety.IsSafe)
	require.True(t, time.Since(calledAt) >= time.Second || !served.Monitor().HasJustLostLease(served.Monitor().GetClusterView()))
}
