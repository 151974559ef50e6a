package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

func (c *testCluster) reportDiskSpace(space clustermap.DiskSpace, names ...string) {
	spaces := map[clustermap.Incarnation]clustermap.DiskSpace{}
	for _, incarnation := range c.findIncarnations(names...) {
		spaces[incarnation] = space
	}
	c.apply(Input{DiskSpaces: spaces})
}

func (c *testCluster) countPartitionsOfVoter(name string) (count int) {
	for _, partition := range c.current.Partitions {
		count += countIf(hasNode(partition.Voters, name))
	}
	return count
}

func (c *testCluster) requireThreeCopies() {
	for _, partition := range c.current.Partitions {
		require.Empty(c.t, partition.ClosedSets)
		require.Len(c.t, partition.Voters, replicaCount)
	}
}

// K1548
func TestSubstituteWithLowSpaceLeavesPartitionsThatItLacks(t *testing.T) {
	c := newSettledCluster(t, 6, 2, 64)
	c.expel("n0")
	require.Equal(t, 64, c.countPartitionsOfVoter("n1"))

	c.reportDiskSpace(clustermap.SpaceLow, "n1")

	require.Equal(t, 32, c.countPartitionsOfVoter("n1"))
	c.runUntilStable()
	c.changeLeader()
	c.runUntilStable()
	require.Equal(t, 32, c.countPartitionsOfVoter("n1"))
	c.requireThreeCopies()

	c.reportDiskSpace(clustermap.SpaceAmple, "n1")
	c.runUntilStable()
	require.Equal(t, 64, c.countPartitionsOfVoter("n1"), "it restores the third zone")
}

func TestTwoCopiesRemainWhileNoNodeHasRoom(t *testing.T) {
	c := newSettledCluster(t, 4, 1, 64)
	c.reportDiskSpace(clustermap.SpaceLow, "n1", "n2", "n3")
	c.expel("n0")
	c.runUntilStable()
	require.Zero(t, c.fullCopyCount)

	c.reportDiskSpace(clustermap.SpaceAmple, "n1", "n2", "n3")
	c.runUntilStable()
	c.requireThreeCopies()
}

func TestFullVoterShedsPartitionsUntilItHasRoom(t *testing.T) {
	c := newSettledCluster(t, 6, 2, 256)
	c.reportDiskSpace(clustermap.SpaceFull, "n0")
	c.run(2 * c.config.BatchInterval)
	c.reportDiskSpace(clustermap.SpaceLow, "n0")
	c.runUntilStable()

	require.Less(t, c.countPartitionsOfVoter("n0"), 128)
	require.Greater(t, c.countPartitionsOfVoter("n0"), 0)
	c.requireThreeCopies()
}

func TestExhaustedVoterLeavesOnlyIfOthersHaveRoom(t *testing.T) {
	c := newSettledCluster(t, 3, 1, 16)
	c.reportDiskSpace(clustermap.SpaceLow, "n1")
	c.reportDiskSpace(clustermap.SpaceExhausted, "n0")
	c.runUntilStable()
	c.requireThreeCopies()

	c.reportDiskSpace(clustermap.SpaceAmple, "n1")

	require.Zero(t, c.countPartitionsOfVoter("n0"))
}

func TestNodeThatReturnsToFullClusterGetsAllItsPartitions(t *testing.T) {
	for nodesPerZone, space := range map[int]clustermap.DiskSpace{1: clustermap.SpaceLow, 2: clustermap.SpaceFull} {
		c, joiners := newSettledCluster(t, 3*nodesPerZone, nodesPerZone, 16), makeJoiners(0, 3*nodesPerZone, nodesPerZone)
		c.reportDiskSpace(space, listNames(joiners)...)
		c.expel("n0")
		c.runUntilStable()
		c.join("n0")

		c.reportDiskSpace(space, "n0")

		c.runUntilStable()
		c.requireThreeCopies()
	}
}
