// Package backuptest has the helpers that tests of backups and imports share.
package backuptest

import (
	"cmp"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/backup"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// IgnoreProgress is a backup.Progress that does nothing.
func IgnoreProgress(string, int64, int64) {}

// Connect serves the HTTP interface of served until the test ends, and returns
// a connection to it.
func Connect(t testing.TB, served *roamkv.Node) backup.Connection {
	t.Helper()
	address := testcluster.PickAddress(t)
	server, err := admin.Listen(admin.Config{Address: address}, served)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	client, err := admin.NewClient(admin.ClientConfig{Address: address})
	require.NoError(t, err)
	return backup.Connection{Client: client, Timeout: 2 * testcluster.Timeout}
}

// StartCluster returns an empty cluster that awaits the backup with backupID.
func StartCluster(t testing.TB, options testcluster.Options, backupID string) *testcluster.Cluster {
	t.Helper()
	return recreateCluster(t, options, roamkv.ClusterOptions{AwaitedBackup: backupID})
}

// StartStandby returns an empty standby.
func StartStandby(t testing.TB, options testcluster.Options) *testcluster.Cluster {
	t.Helper()
	return recreateCluster(t, options, roamkv.ClusterOptions{Standby: true})
}

func recreateCluster(t testing.TB, options testcluster.Options, state roamkv.ClusterOptions) *testcluster.Cluster {
	t.Helper()
	const defaultPartitionCount = 7
	cluster := testcluster.Start(t, options)
	cluster.StopAll()
	for index := range cluster.Len() {
		require.NoError(t, os.RemoveAll(cluster.Config(index).DataDir))
	}
	require.NoError(t, roamkv.CreateCluster(cluster.Config(0), roamkv.ClusterOptions{
		Nodes: cluster.Len(), Coordinators: cluster.ListFirstCoordinators(), Partitions: cmp.Or(options.Partitions, defaultPartitionCount),
		AwaitedBackup: state.AwaitedBackup, Standby: state.Standby, Settings: options.Settings, Durability: options.Durability,
	}))
	cluster.RestartAll()
	cluster.WaitUntilSettled()
	return cluster
}
