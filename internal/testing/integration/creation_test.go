package integration

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/runtime/creation"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// createAgain empties the data directories of the stopped nodes at indexes, and creates the cluster with the same credentials.
func createAgain(t *testing.T, cluster *testcluster.Cluster, indexes ...int) {
	const partitionCount = 16 // The default of testcluster.Start, so that only the creation ids differ.
	for _, index := range indexes {
		require.NoError(t, os.RemoveAll(cluster.Config(index).DataDir))
	}
	options := roamkv.ClusterOptions{Coordinators: cluster.ListFirstCoordinators(), Partitions: partitionCount}
	require.NoError(t, roamkv.CreateCluster(cluster.Config(0), options))
}

// removeCreationID makes a data directory look like one of v0.5.0.
func removeCreationID(t *testing.T, config roamkv.Config) {
	path := filepath.Join(config.DataDir, "identity.json")
	identity, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, regexp.MustCompile(`,"creation":[^}]+`).ReplaceAll(identity, nil), 0o600))
}

func waitForCreationConflict(t *testing.T, running *roamkv.Node) {
	require.Eventually(t, func() bool {
		problems := node.From(running).Monitor().ListOwnProblems()
		return len(problems) > 0 && problems[0].IsCritical && strings.Contains(problems[0].Cause, creation.ErrMismatch.Error())
	}, testcluster.Timeout, testcluster.PollInterval)
}

func TestDiskOfDeletedClusterIsRefused(t *testing.T) {
	t.Parallel()
	for name, hasID := range map[string]bool{"current release": true, "earlier release": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{Nodes: 4})
			cluster.StopAll()
			if !hasID {
				removeCreationID(t, cluster.Config(3))
			}
			createAgain(t, cluster, 0, 1, 2)
			cluster.Restart(0, 1, 2)

			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			opened, err := roamkv.Open(ctx, cluster.Config(3))
			if err == nil {
				defer opened.Close()
			}
			require.ErrorIs(t, err, creation.ErrMismatch)
			require.ErrorContains(t, err, "empty data directory")
			require.NoError(t, cluster.Node(0).Set(t.Context(), "key", "value"))

			require.NoError(t, os.RemoveAll(cluster.Config(3).DataDir))
			cluster.Restart(3)
		})
	}
}

func TestClusterDoesNotFormWithCoordinatorOfDeletedCluster(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 3})
	require.NoError(t, cluster.Node(0).Set(t.Context(), "key", "deleted"))
	cluster.StopAll()
	createAgain(t, cluster, 0, 1)
	cluster.StartNodes(0, 2)
	waitForCreationConflict(t, cluster.Node(0))
	waitForCreationConflict(t, cluster.Node(2))

	cluster.Stop(2)
	require.NoError(t, os.RemoveAll(cluster.Config(2).DataDir))
	cluster.Restart(1, 2)
	stored, err := cluster.Node(1).Get(t.Context(), "key")
	require.NoError(t, err)
	require.False(t, stored.Exists())
}

func TestRunningNodesOfDeletedClusterRecruitNoEmptyNode(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 3})
	ephemeralIndex := cluster.AddEphemeral()
	cluster.Stop(0, 1, 2)
	createAgain(t, cluster, 0, 1, 2)
	cluster.StartNodes(1, 2)
	require.Eventually(t, func() bool {
		return errors.Is(cluster.Internal(ephemeralIndex).GetDialError(cluster.Config(1).ListenAddress), creation.ErrNoCluster)
	}, testcluster.Timeout, testcluster.PollInterval)

	cluster.Restart(0)
	require.NoError(t, cluster.Node(0).Set(t.Context(), "key", "value"))
	waitForCreationConflict(t, cluster.Node(ephemeralIndex))
}

func TestDirectoryOfEarlierReleaseRecordsItsCreation(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	cluster.StopAll()
	removeCreationID(t, cluster.Config(0))
	cluster.RestartAll()
	require.Eventually(t, func() bool {
		identity, err := os.ReadFile(filepath.Join(cluster.Config(0).DataDir, "identity.json"))
		return err == nil && regexp.MustCompile(`"creation":"upgraded-[0-9a-f]{16}"`).Match(identity)
	}, testcluster.Timeout, testcluster.PollInterval)
}
