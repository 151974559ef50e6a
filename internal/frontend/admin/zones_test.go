package admin_test

import (
	"context"
	"fmt"
	"regexp"
	"slices"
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
// isDemoted is set if a demotion has outlasted the timeout, as it does after a relapse (D3).
func checkUntilUndisturbed(t *testing.T, cluster *testcluster.Cluster, check func(context.Context, []string) (admin.Safety, error), index int) (_ admin.Safety, isDemoted bool) {
	for deadline := time.Now().Add(testcluster.Timeout); ; time.Sleep(testcluster.PollInterval) {
		cluster.WaitUntilSettled()
		before := cluster.Internal(0).Map()
		safety, err := check(t.Context(), []string{cluster.Config(index).Name})
		require.NoError(t, err)
		isDemoted = slices.ContainsFunc(before.Members, func(member clustermap.Member) bool { return member.Demotion != 0 })
		isDisturbed := isDemoted || cluster.Internal(0).Map().Epoch != before.Epoch || lateAnswerPattern.MatchString(safety.Reason)
		if !isDisturbed || time.Now().After(deadline) {
			return safety, isDemoted
		}
	}
}

func TestClusterOfTwoZonesCanStopEachNode(t *testing.T) {
	t.Parallel()
	cluster, client := startZonedCluster(t, "abab")
	var stops []admin.Safety
	for replacementCount := 0; len(stops) < cluster.Len(); {
		stop, isDemoted := checkUntilUndisturbed(t, cluster, client.CheckSafeToStop, len(stops))
		var restart admin.Safety
		if !isDemoted {
			restart, isDemoted = checkUntilUndisturbed(t, cluster, client.CheckSafeToRestart, len(stops))
		}
		if isDemoted {
			// The demotion can last for 256 s, in which a refusal is correct. All checks begin again on a new cluster.
			replacementCount++
			t.Logf("a member stayed demoted in cluster %d", replacementCount)
			require.LessOrEqual(t, replacementCount, 3, "a member of every cluster stayed demoted")
			cluster.StopAll()
			cluster, client = startZonedCluster(t, "abab")
			stops = nil
			continue
		}
		require.True(t, restart.IsSafe, restart.Reason)
		stops = append(stops, stop)
	}
	for _, stop := range stops {
		require.True(t, stop.IsSafe, stop.Reason)
	}
}
