package membership

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

func (c *cluster) lacksCopy() bool {
	return slices.ContainsFunc(c.latestMap.Partitions, func(partition *clustermap.Partition) bool { return len(partition.ClosedSets) > 0 })
}

// crashVoter crashes a voter that is no coordinator, and waits for its expulsion.
func (c *cluster) crashVoter() {
	c.filterNodes(func(node *testNode) bool {
		return node.layer.coordinator == nil && slices.ContainsFunc(c.latestMap.Partitions, func(partition *clustermap.Partition) bool {
			return clustermap.HasReplica(partition.Voters, node.self)
		})
	})[0].crash()
	c.waitUntil("a partition lacks a copy", c.lacksCopy)
}

func (c *cluster) changeLeader() {
	successor := c.listFollowers()[0]
	c.findLeader().layer.coordinator.Node.TransferLeader(successor.layer.coordinator.Identity.ID)
	c.waitUntil("the successor leads", func() bool { return c.findLeader() == successor })
}

// R20: each term is shorter than the delay. The second loss gets the whole delay again.
func TestNewLeaderContinuesReplacementDelay(t *testing.T) {
	c := startCluster(t, 8)
	delay := DefaultConfig().Placement.ReplacementDelay
	for range 2 {
		c.waitUntilPlacedAndStable()
		c.crashVoter()
		for range 3 {
			c.changeLeader()
			c.run(delay / 4)
			require.True(t, c.lacksCopy())
		}
		c.changeLeader()
		c.run(delay / 2)
		require.False(t, c.lacksCopy())
	}
}

// R20: the voter's node cannot join again without a leader.
func TestReplacementDelayExcludesTimeWithoutLeader(t *testing.T) {
	c := startCluster(t, 6)
	delay := DefaultConfig().Placement.ReplacementDelay
	c.waitUntilPlacedAndStable()
	c.crashVoter()
	c.shouldDrop = func(sent *packet) bool { return sent.from != sent.to }
	c.run(2 * delay)
	require.Nil(t, c.findLeader())
	c.heal()
	c.waitUntilStable()
	c.run(delay / 2)
	require.True(t, c.lacksCopy())
	c.run(delay)
	require.False(t, c.lacksCopy())
}
