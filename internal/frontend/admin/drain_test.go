package admin_test

import (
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
