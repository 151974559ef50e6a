package admin_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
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

// A declaration for a node that runs on an empty disk leaves it a member.
func TestMemberWhoseDiskIsDeclaredLostIsNotRemoved(t *testing.T) {
	t.Parallel()
	// With so many partitions, some have two voters that are no coordinators.
	// The leader restarts the 5 s of a declaration whenever its request is late by a lease.
	c := &servedCluster{testcluster.Start(t, testcluster.Options{Nodes: 8, Partitions: 128, Settings: testcluster.LongLease}), t, map[int]string{}}
	coordinators, others := c.splitByRole()
	c.StopAll()
	for _, index := range others {
		require.NoError(t, os.RemoveAll(c.Config(index).DataDir))
	}
	for index := range c.Len() {
		restarted, err := roamkv.Start(c.Config(index))
		require.NoError(t, err)
		defer restarted.Close()
		listener, err := admin.Listen(admin.Config{Address: "127.0.0.1:0"}, restarted)
		require.NoError(t, err)
		defer listener.Close()
		c.addresses[index] = listener.Address()
	}
	client := c.getClient(coordinators[0])
	var declaredName string
	waitForStatus(t, client, func(status admin.Status) bool {
		for _, waiting := range status.Health.Waiting {
			if waiting.AdvisesDeclaration() && status.FindMember(waiting.Node) != nil {
				declaredName = waiting.Node
			}
		}
		return len(status.Nodes) == c.Len() && declaredName != ""
	})

	_, err := client.RemoveNode(t.Context(), declaredName, clientapi.AcceptDataLoss)
	require.NoError(t, err)
	status, err := client.GetStatus(t.Context())
	require.NoError(t, err)
	require.NotNil(t, status.FindMember(declaredName))
	require.Empty(t, status.Removed)
}
