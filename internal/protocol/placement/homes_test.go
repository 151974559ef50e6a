package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

func TestNewHomesOfLargeClusterAreNoNeighbours(t *testing.T) {
	const nodeCount, nodesPerHost = 400, 8
	c := newSettledCluster(t, nodeCount, 40, 2048)

	c.expel(listNames(makeJoiners(300, nodesPerHost, 40))...)

	homeCounts := map[clustermap.Incarnation]int{}
	for _, partition := range c.current.Partitions {
		if partition.HomeEpoch == c.current.Epoch {
			homeCounts[partition.Home/nodesPerHost]++
		}
	}
	require.Greater(t, len(homeCounts), 20, "of 50 hosts, for about 41 partitions")
	for _, homeCount := range homeCounts {
		require.LessOrEqual(t, homeCount, nodesPerHost/2)
	}
}
