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

	result, err := c.getClient(2).DrainNode(t.Context(), "", false)

	require.NoError(t, err)
	require.Equal(t, 3, result.Copies)
}

// The slots of a node that still drains stay reserved for 30 s, which exceeds the timeout.
func TestDrainLeavesBeforeItsTimeoutWithoutThirdCopies(t *testing.T) {
	t.Parallel()
	const restartingIndex, drainTimeout = 5, 20 * time.Second
	c := startServedCluster(t, testcluster.Options{Nodes: 6, Partitions: 64, Configure: func(config *roamkv.Config) {
		config.DrainDelay, config.DrainPeriod = drainTimeout/2+400*time.Millisecond, time.Hour
	}})
	c.waitForState(0, admin.StateHealthy)
	for index := range 100 {
		_, err := c.Node(restartingIndex).Acquire(t.Context(), fmt.Sprint("key", index))
		require.NoError(t, err)
	}
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, c.Node(restartingIndex).Drain(cancelled), context.Canceled) // The drain outlasts its context.
	c.Internal(2).Decommission()
	c.Internal(2).SetAwaitsThirdCopies(true)
	ctx, cancel := context.WithTimeout(t.Context(), drainTimeout)
	defer cancel()
	// A second request arrives in the second half of the timeout, just before the delay ends.
	defer time.AfterFunc(drainTimeout/2+200*time.Millisecond, func() { c.Internal(2).SetAwaitsThirdCopies(true) }).Stop()

	require.NoError(t, c.Node(2).Drain(ctx))
}
