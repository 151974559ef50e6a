package integration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// T6: the nodes share a host, so they start without an operator.
func TestRestartDetectsJumpByKernelBootClock(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	for index := range cluster.Len() {
		cluster.Internal(index).SetWallClockSynchronized(false)
	}
	time.Sleep(3 * time.Second) // The leader commits the clocks once a second.
	cluster.StopAll()
	// Cluster time starts only after the former members' leases have expired.
	for index := range cluster.Len() {
		cluster.StartNodes(index)
		cluster.Internal(index).SetWallClockSynchronized(false)
		cluster.Internal(index).SetWallClockOffset(2 * time.Hour)
	}
	cluster.WaitUntilSettled()
	now, err := cluster.Node(0).ClusterTime(t.Context())
	require.NoError(t, err)
	require.WithinDuration(t, time.Now(), now, testcluster.Timeout)
}
