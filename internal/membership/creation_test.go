package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/clustermap"
)

// createClusterAgain replaces the node's disk with that of a founder, whose
// settings differ from those of the first cluster.
func (n *testNode) createClusterAgain(nodeCount uint32) {
	n.crash()
	settings := clustermap.Settings{ClusterID: testClusterID, PartitionCount: 4, InitialNodeCount: nodeCount, FirstHomeTerm: 1}
	require.NoError(n.cluster.t, CreateCluster(n.newConfig(), settings, n))
}

// The harness checks that no epoch gets two maps.
func TestSecondCreationJoinsExistingCluster(t *testing.T) {
	const nodeCount = 4
	for index := range nodeCount {
		for _, initialNodeCount := range []uint32{1, 3} {
			for _, isOutage := range []bool{false, true} {
				c := startCluster(t, nodeCount)
				c.waitUntilPlacedAndStable()
				if isOutage {
					c.crashAll()
				}
				node := c.nodes[index]
				node.createClusterAgain(initialNodeCount)
				c.startAll()
				c.waitUntilStable()

				require.Len(t, node.current.Partitions, 8)
				require.NoError(t, node.layer.Status().JoinError)
				if coordinator := node.layer.coordinator; coordinator != nil {
					require.Equal(t, node.name, node.layer.discovery.directory.Coordinators.findByID(coordinator.identity.ID).Name)
				}
			}
		}
	}
}

func TestCreationOnEveryNodeStartsNoCluster(t *testing.T) {
	c := newCluster(t, 1, 3, nil)
	for _, node := range c.nodes {
		node.createClusterAgain(3)
	}
	c.startAll()
	c.run(5 * time.Second)
	require.Nil(t, c.latestMap)
	for _, node := range c.nodes {
		require.ErrorIs(t, node.layer.Status().JoinError, ErrCreatedTwice)
	}
}
