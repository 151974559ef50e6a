package admin_test

import (
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
	"github.com/roamkv/roamkv/server"
)

func TestRiskOfDeclarationIsUnknownWithoutLeader(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 3})
	client := newClient(t, admin.ClientConfig{Address: startServer(t, cluster, admin.Config{}).Address()})
	cluster.Stop(1, 2)
	risk, err := client.GetRemovalRisk(t.Context(), cluster.Config(1).Name)
	require.NoError(t, err)
	require.True(t, risk.IsUnknown, risk.Description)
	require.NotContains(t, risk.Description, "loses no")
}

func TestRiskOfDeclarationNamesOtherAbsentVoters(t *testing.T) {
	t.Parallel()
	c := stopClusterWithRecords(t)
	c.startWithout(c.pair...)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		risk, err := c.getClient(c.third).GetRemovalRisk(t.Context(), c.Config(c.pair[0]).Name)
		require.NoError(collect, err)
		require.Equal(collect, []string{c.Config(c.pair[1]).Name}, risk.AssumedDisks)
		require.Contains(collect, risk.Description, "provided that the absent nodes "+c.Config(c.pair[1]).Name)
	}, testcluster.Timeout, testcluster.PollInterval)
}

func TestPlacementSeparatesSubstitutesFromReplicas(t *testing.T) {
	t.Parallel()
	c := &servedCluster{testcluster.Start(t, testcluster.Options{Nodes: 6}), t, map[int]string{}}
	location, err := c.Node(0).Locate(t.Context(), "key")
	require.NoError(t, err)
	var voterIndexes, otherIndexes []int
	for index := range c.Len() {
		if slices.Contains(location.Replicas, c.Config(index).Name) {
			voterIndexes = append(voterIndexes, index)
		} else {
			otherIndexes = append(otherIndexes, index)
		}
	}
	observerIndex := otherIndexes[0]
	c.serveNode(observerIndex, server.Config{NoPassword: true})
	// A substitute copies only after the absent voter's reservation, and the other voters have stopped by then.
	c.Stop(voterIndexes[0])
	var voterNames []string
	require.Eventually(t, func() bool {
		voterNames = nil
		for _, voter := range c.Internal(observerIndex).Map().Partitions[location.Partition].Voters {
			voterNames = append(voterNames, voter.Name)
		}
		return !slices.Contains(voterNames, c.Config(voterIndexes[0]).Name)
	}, testcluster.Timeout, testcluster.PollInterval)
	c.Stop(voterIndexes[1:]...)

	response, err := http.Get("http://" + c.addresses[observerIndex] + "/v1/placement?key=key") //nolint:noctx // The test's timeout applies.
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	var placement admin.Placement
	require.NoError(t, json.Unmarshal(body, &placement))
	require.ElementsMatch(t, location.Replicas, placement.Replicas)
	require.Subset(t, slices.Concat(placement.Replicas, placement.Substitutes), voterNames)
}
