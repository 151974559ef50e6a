package admin_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
	"github.com/roamkv/roamkv/server"
)

func TestStatusTellsRemovalFromOrderlyStop(t *testing.T) {
	t.Parallel()
	c := startServedCluster(t, testcluster.Options{Nodes: 5})
	waitForRemoved := func(memberCount int, expected ...string) admin.Status {
		return c.waitForOverview(0, func(t *assert.CollectT, overview admin.Overview) {
			require.Equal(t, admin.StateHealthy, overview.Status.State)
			require.Len(t, overview.Status.Nodes, memberCount)
			require.ElementsMatch(t, expected, overview.Status.Removed)
		}).Status
	}
	waitForRemoved(5)
	_, err := c.getClient(4).DrainNode(t.Context(), "", true)
	require.NoError(t, err)
	c.Stop(4)
	require.True(t, new(waitForRemoved(4, "node-4")).IsRemoved("node-4"))

	require.NoError(t, c.Node(3).Drain(t.Context()))
	c.Stop(3)
	require.False(t, new(waitForRemoved(3, "node-4")).IsRemoved("node-3"))
	_, err = c.getClient(1).RemoveNode(t.Context(), "node-3", clientapi.RemoveOnly)
	require.NoError(t, err)
	waitForRemoved(3, "node-3", "node-4")

	c.StartNodes(4)
	waitForRemoved(4, "node-3")
}

func TestNodeThatStoppedBeforeRollCanBeRemoved(t *testing.T) {
	t.Parallel()
	c := startServedCluster(t, testcluster.Options{Nodes: 4})
	require.NoError(t, c.Node(3).Drain(t.Context()))
	c.Stop(3)
	waitForDeparture := func() admin.Status {
		return c.waitForOverview(0, func(t *assert.CollectT, overview admin.Overview) {
			require.Equal(t, admin.StateHealthy, overview.Status.State)
			require.Empty(t, overview.Status.Absent)
			require.True(t, slices.ContainsFunc(overview.Status.Departures, func(d admin.Departure) bool { return d.Name == "node-3" }))
		}).Status
	}
	waitForDeparture()
	c.Restart(0)
	c.serveNode(0, server.Config{NoPassword: true})
	stopped := waitForDeparture().Stopped
	require.Len(t, stopped, 1)
	require.Equal(t, []string{"node-3", c.Config(3).Zone}, []string{stopped[0].Name, stopped[0].Zone})

	_, err := c.getClient(0).RemoveNode(t.Context(), "node-3", clientapi.RemoveOnly)

	require.NoError(t, err)
	c.waitForOverview(0, func(t *assert.CollectT, overview admin.Overview) { require.Empty(t, overview.Status.Stopped) })
}
