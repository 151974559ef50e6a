package admin_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// The leader replaces the Raft ID of an emptied coordinator only after more than a lease.
func TestCoordinatorWithoutLogDoesNotMakeStopSafe(t *testing.T) {
	t.Parallel()
	const leaseDuration = 30 * time.Second
	c := startServedCluster(t, testcluster.Options{})
	require.NoError(t, c.Node(0).UpdateClusterSettings(t.Context(), roamkv.ClusterSettings{LeaseDuration: leaseDuration}))
	var leader int
	for c.Config(leader).Name != c.Node(0).Status().Leader {
		leader++
	}
	replaced, stopped := (leader+1)%c.Len(), (leader+2)%c.Len()
	require.NoError(t, c.Node(replaced).Drain(t.Context()))
	c.Stop(replaced)
	require.NoError(t, os.RemoveAll(c.Config(replaced).DataDir))
	c.StartNodes(replaced)
	require.Eventually(t, func() bool {
		status := c.Node(leader).Status()
		return status.Settled && len(status.Members) == c.Len() && len(c.Internal(leader).Map().Partitions[0].Voters) == c.Len()
	}, testcluster.Timeout, testcluster.PollInterval)

	safety, err := c.getClient(leader).CheckSafeToStop(t.Context(), []string{c.Config(stopped).Name})
	require.NoError(t, err)
	require.True(t, !safety.IsSafe || c.Internal(replaced).Status().RaftID != 0, "the stop is called safe although %s has no Raft log", c.Config(replaced).Name)

	for _, index := range []int{leader, stopped, replaced} {
		status, err := c.getClient(index).GetStatus(t.Context())
		require.NoError(t, err)
		require.True(t, !status.State.IsSettled() || c.Internal(replaced).Status().RaftID != 0,
			"%s reports %s although %s has no Raft log", c.Config(index).Name, status.State, c.Config(replaced).Name)
	}
}
