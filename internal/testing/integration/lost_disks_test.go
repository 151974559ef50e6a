package integration

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// startWithTwoUnmountedDisks restarts a cluster without the only two disks that
// have the value "new". The third has "old".
func startWithTwoUnmountedDisks(t *testing.T) *testcluster.Cluster {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	handle, _, err := cluster.Node(0).AcquireAndApply(t.Context(), "key", []roamkv.Change{roamkv.Set("old")})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return cluster.Internal(2).Stats().Storage.Keys == 1 }, testcluster.Timeout, testcluster.PollInterval)
	cluster.Isolate(2)
	require.NoError(t, handle.Set(t.Context(), "new"))
	cluster.StopAll()
	for index := range 2 {
		dataDirectory := cluster.Config(index).DataDir
		require.NoError(t, os.Rename(dataDirectory, dataDirectory+".unmounted"))
	}
	cluster.StartNodes(0, 1, 2)
	for index := range cluster.Len() {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			warnings := strings.Join(cluster.Node(index).Status().Warnings, "\n")
			require.Contains(t, warnings, "roamkv remove node-0 --disk-lost")
			require.Contains(t, warnings, "roamkv remove node-1 --disk-lost")
		}, testcluster.Timeout, testcluster.PollInterval)
		require.False(t, cluster.Node(index).IsReady())
	}
	_, err = cluster.Node(2).Get(withShortTimeout(t), "key")
	require.ErrorIs(t, err, roamkv.ErrUnavailable)
	return cluster
}

func TestRecoveryFromOneOfThreeDisksWaitsForAnother(t *testing.T) {
	cluster := startWithTwoUnmountedDisks(t)
	cluster.Stop(1)
	dataDirectory := cluster.Config(1).DataDir
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.Rename(dataDirectory+".unmounted", dataDirectory))
	cluster.Restart(1)
	require.Equal(t, "new", getRecord(t, cluster.Node(2), "key").Value())
}

func TestRecoveryFromOneOfThreeDisksFollowsDeclarations(t *testing.T) {
	cluster := startWithTwoUnmountedDisks(t)
	for index := range 2 {
		name := cluster.Config(index).Name
		require.ErrorIs(t, cluster.Internal(0).RemoveNode(t.Context(), name, clientapi.DeclareDiskLost), clientapi.ErrDataLoss)
		require.NoError(t, cluster.Internal(0).RemoveNode(t.Context(), name, clientapi.AcceptDataLoss))
	}
	cluster.WaitUntilSettled()
	require.Equal(t, "old", getRecord(t, cluster.Node(0), "key").Value())
	require.Regexp(t, "may have lost .*the coordinators' latest changes of the map, and with them acknowledged writes", strings.Join(cluster.Node(2).Status().Warnings, "\n"))
}
