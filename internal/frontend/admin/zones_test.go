package admin_test

import (
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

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

// lateAnswerPattern matches the refusals that a busy machine causes without a change of the map.
var lateAnswerPattern = regexp.MustCompile(`has no lease|map is older|not answering`)

func TestClusterOfTwoZonesCanRestartOnlyWithDrain(t *testing.T) {
	t.Parallel()
	cluster, client := startZonedCluster(t, "abab")
	for deadline := time.Now().Add(testcluster.Timeout); ; time.Sleep(testcluster.PollInterval) {
		cluster.WaitUntilSettled()
		before := cluster.Internal(0).Map()
		var stops, restarts []admin.Safety
		for index := range cluster.Len() {
			names := []string{cluster.Config(index).Name}
			stop, err := client.CheckSafeToStop(t.Context(), names)
			require.NoError(t, err)
			restart, err := client.CheckSafeToRestart(t.Context(), names)
			require.NoError(t, err)
			stops, restarts = append(stops, stop), append(restarts, restart)
		}
		// Only evidence of a disturbance repeats the questions, so that a single wrong verdict fails.
		isDisturbed := cluster.Internal(0).Map().Epoch != before.Epoch || lateAnswerPattern.MatchString(fmt.Sprint(stops, restarts)) ||
			slices.ContainsFunc(before.Members, func(member clustermap.Member) bool { return member.Demotion != 0 })
		if isDisturbed && time.Now().Before(deadline) {
			continue
		}
		for _, restart := range restarts {
			require.True(t, restart.IsSafe, restart.Reason)
		}
		require.Contains(t, fmt.Sprint(stops), "copies in only one zone")
		return
	}
}
