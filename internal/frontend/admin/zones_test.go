package admin_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// startZonedCluster has one node for each letter of zones, and returns once it is healthy.
func startZonedCluster(t *testing.T, zones string) (*testcluster.Cluster, *admin.Client) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: len(zones), Configure: func(config *roamkv.Config) {
		config.Zone = string(zones[config.Name[len("node-")]-'0'])
	}})
	client := newClient(t, admin.ClientConfig{Address: startServer(t, cluster, admin.Config{}).Address()})
	waitForStatus(t, client, func(status admin.Status) bool { return status.State == admin.StateHealthy })
	return cluster, client
}

func TestStatusIsDegradedUntilEveryZoneHasCopies(t *testing.T) {
	t.Parallel()
	cluster, client := startZonedCluster(t, "abcab")
	stopZoneUntilSettled := func() admin.Status {
		cluster.Stop(2)
		return waitForStatus(t, client, func(status admin.Status) bool {
			return len(status.Nodes) == 4 && status.Health.IsSettled
		})
	}
	status := stopZoneUntilSettled()
	require.Equal(t, admin.StateDegraded, status.State)
	require.Contains(t, fmt.Sprint(status.Problems), "zone c has no running node")

	cluster.StartNodes(2)
	waitForStatus(t, client, func(status admin.Status) bool { return status.State == admin.StateHealthy })
	for _, partition := range cluster.Internal(0).Map().Partitions {
		require.Equal(t, 3, clustermap.CountZones(partition.Voters))
	}

	stopZoneUntilSettled()
	_, err := client.RemoveNode(t.Context(), "node-2", false)
	require.NoError(t, err)
	waitForStatus(t, client, func(status admin.Status) bool { return status.State == admin.StateHealthy })
}

func TestClusterOfTwoZonesCanRestartOnlyWithDrain(t *testing.T) {
	t.Parallel()
	_, client := startZonedCluster(t, "abab")
	// Any answer is a refusal while the node's lease renewal is late.
	require.EventuallyWithT(t, func(collected *assert.CollectT) {
		var reasons []string
		for index := range 4 {
			names := []string{fmt.Sprint("node-", index)}
			safety, err := client.CheckSafeToStop(t.Context(), names)
			require.NoError(collected, err)
			reasons = append(reasons, safety.Reason)
			safety, err = client.CheckSafeToRestart(t.Context(), names)
			require.NoError(collected, err)
			require.True(collected, safety.IsSafe, safety.Reason)
		}
		require.Contains(collected, fmt.Sprint(reasons), "copies in only one zone")
	}, testcluster.Timeout, testcluster.PollInterval)
}
