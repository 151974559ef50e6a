package admin_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// The partitions that only the stopped node had keep two copies for the replacement delay.
func TestDrainAwaitsThirdCopiesAfterStopOfAnotherNode(t *testing.T) {
	t.Parallel()
	c := startServedCluster(t, testcluster.Options{Nodes: 6, Partitions: 64, Configure: func(config *roamkv.Config) { config.DrainPeriod = time.Millisecond }})
	c.waitForState(0, admin.StateHealthy)
	require.NoError(t, c.Node(5).Drain(t.Context()))
	c.Stop(5)

	result := callUntilAvailable(t, func() (admin.DrainResult, error) { return c.getClient(2).DrainNode(t.Context(), "", false) })

	require.Equal(t, 3, result.Copies)
}

// The slots of a node that still drains stay reserved for 30 s, which exceeds the timeout.
func TestDrainLeavesBeforeItsTimeoutWithoutThirdCopies(t *testing.T) {
	t.Parallel()
	const leavingIndex, restartingIndex, drainTimeout = 2, 5, 20 * time.Second
	c := startServedCluster(t, testcluster.Options{Nodes: 6, Partitions: 64, Configure: func(config *roamkv.Config) { config.DrainPeriod = time.Hour }})
	c.waitForState(0, admin.StateHealthy)
	c.acquireKeys(restartingIndex, "restarting", 100)
	c.acquireKeys(leavingIndex, "leaving", 3) // The node stays a member until these are taken over.
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, c.Node(restartingIndex).Drain(cancelled), context.Canceled) // The drain outlasts its context.
	c.Internal(leavingIndex).Decommission()
	c.Internal(leavingIndex).SetAwaitsThirdCopies(true)
	ctx, cancel := context.WithTimeout(t.Context(), drainTimeout)
	defer cancel()
	drainResult := make(chan error, 1)
	go func() { drainResult <- c.Node(leavingIndex).Drain(ctx) }()

	// The drain has ended its wait at each poll since half of the timeout. A second request begins it again.
	time.Sleep(drainTimeout/2 + 2*time.Second)
	require.Empty(t, drainResult, "the drain has ended before the second request")
	c.Internal(leavingIndex).SetAwaitsThirdCopies(true)
	c.acquireKeys(0, "leaving", 3)

	require.NoError(t, <-drainResult)
}

func (c *servedCluster) acquireKeys(nodeIndex int, keyPrefix string, keyCount int) {
	for index := range keyCount {
		_, err := c.Node(nodeIndex).Acquire(c.t.Context(), fmt.Sprint(keyPrefix, index))
		require.NoError(c.t, err)
	}
}
