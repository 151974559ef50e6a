package admin_test

import (
	"context"
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/model/clientapi"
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
	_, err := client.RemoveNode(t.Context(), "node-2", clientapi.RemoveOnly)
	require.NoError(t, err)
	waitForStatus(t, client, func(status admin.Status) bool { return status.State == admin.StateHealthy })
}

// lateAnswerPattern matches the refusals that a busy machine causes without a change of the map.
var lateAnswerPattern = regexp.MustCompile(`has no lease|map is older|not answering`)

// checkUntilUndisturbed repeats check only on evidence of a disturbance, so that a single wrong verdict is returned.
func checkUntilUndisturbed(t *testing.T, cluster *testcluster.Cluster, check func(context.Context, []string) (admin.Safety, error), index int) admin.Safety {
	for deadline := time.Now().Add(testcluster.Timeout); ; time.Sleep(testcluster.PollInterval) {
		cluster.WaitUntilSettled()
		before := cluster.Internal(0).Map()
		safety, err := check(t.Context(), []string{cluster.Config(index).Name})
		require.NoError(t, err)
		isDisturbed := cluster.Internal(0).Map().Epoch != before.Epoch || lateAnswerPattern.MatchString(safety.Reason)
		if !isDisturbed || time.Now().After(deadline) {
			return safety
		}
	}
}

func TestClusterOfTwoZonesCanStopEachNode(t *testing.T) {
	t.Parallel()
	cluster, client := startZonedCluster(t, "abab")
	for index := range cluster.Len() {
		stop := checkUntilUndisturbed(t, cluster, client.CheckSafeToStop, index)
		require.True(t, stop.IsSafe, stop.Reason)
		restart := checkUntilUndisturbed(t, cluster, client.CheckSafeToRestart, index)
		require.True(t, restart.IsSafe, restart.Reason)
	}
}
