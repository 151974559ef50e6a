package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

func (c *testCluster) countPartitions(matches func(*clustermap.Partition) bool) (count int) {
	for _, partition := range c.current.Partitions {
		if matches(partition) {
			count++
		}
	}
	return count
}

func isCopying(partition *clustermap.Partition) bool     { return partition.IsCopying }
func hasClosedSets(partition *clustermap.Partition) bool { return len(partition.ClosedSets) > 0 }

// runInOverload is run with an overload signal that has a gap of a second in every three.
func (c *testCluster) runInOverload(duration time.Duration) {
	for start := c.now; c.now < start+duration; {
		c.reportSyncs(func() bool { return true })
		c.apply(Input{IsOverloaded: (c.now-start)%(3*time.Second) < 2*time.Second})
	}
}

func (c *testCluster) setDemotionInOverload(name string, demotion clustermap.Demotion) {
	c.apply(Input{IsOverloaded: true, Demotions: map[clustermap.Incarnation]clustermap.Demotion{c.findIncarnations(name)[0]: demotion}})
}

func TestCopiesThatAddNoRedundancyArePaced(t *testing.T) {
	for name, demotion := range map[string]clustermap.Demotion{"a return": 0, "persistent slowness": persistentlySlow} {
		c := newSettledCluster(t, 6, 2, 256)
		c.setDemotion("n0", clustermap.Slow)
		c.setDemotion("n0", demotion)
		for range 20 {
			c.apply(Input{})
		}
		require.Positive(t, c.countPartitions(isCopying), name)
		require.LessOrEqual(t, c.countPartitions(isCopying), 256/maxMovingFraction, name)
		c.runUntilStable()
		require.Zero(t, c.countPartitions(hasClosedSets), name)
	}
}

func TestOverloadPostponesOnlyWorkThatAddsNoRedundancy(t *testing.T) {
	c := newSettledCluster(t, 6, 2, 256)
	c.setDemotionInOverload("n0", clustermap.Saturated)
	c.setDemotionInOverload("n0", 0)
	epoch := c.current.Epoch
	require.Positive(t, c.countReplicasByName()["n0"], "its writes return at once")
	c.runInOverload(time.Minute)
	require.Equal(t, epoch, c.current.Epoch)
	require.False(t, c.isHome("n0"))

	c.expel("n2")
	c.runInOverload(c.config.ReplacementDelay + 2*time.Second)
	require.Zero(t, c.countPartitions(func(partition *clustermap.Partition) bool { return CountCopies(c.current, partition) < replicaCount }))
	require.Positive(t, c.countPartitions(hasClosedSets))

	c.runInOverload(c.config.RetirementDelay)
	require.Zero(t, c.countPartitions(hasClosedSets), "an overload without end postpones no purge for ever")
}

func TestOverlappingLatenessOfAllVotersCopiesNoPartition(t *testing.T) {
	c := newSettledCluster(t, 6, 2, 1)
	names := listReplicaNames(c.current.Partitions[0].Voters)
	c.setDemotion(names[0], clustermap.Late)
	for step := range 20 {
		c.setDemotion(names[(step+1)%replicaCount], clustermap.Late)
		c.run(time.Second)
		c.setDemotion(names[step%replicaCount], 0)
		c.run(time.Second)
		require.Contains(t, listReplicaNames(c.current.Partitions[0].Voters), names[step%replicaCount])
	}
	c.setDemotion(names[20%replicaCount], 0)
	c.runUntilStable()
	require.Zero(t, c.fullCopyCount)
	require.Zero(t, c.countPartitions(hasClosedSets))
}

// One partition finishes its copy in each tick.
func TestLongCopyCommitsFewMaps(t *testing.T) {
	c := newSettledCluster(t, 6, 2, 2048)
	c.expel("n0")
	c.run(c.config.ReplacementDelay - tickInterval)
	epoch, startedAt := c.current.Epoch, c.now
	for id, partition := range slices.Clone(c.current.Partitions) {
		if hasClosedSets(partition) {
			c.apply(Input{})
			for _, voter := range partition.Voters {
				c.synced[syncKey{id, partition.ConfigNumber, voter.Incarnation}] = true
				c.planner.RecordSync(c.current, voter.Incarnation, clustermap.PartitionID(id), partition.ConfigNumber, false)
			}
		}
	}
	require.Greater(t, c.now-startedAt, 30*time.Second)
	require.InDelta(t, mapBurstCount+2*(c.now-startedAt).Seconds(), c.current.Epoch-epoch, 3)

	epoch = c.current.Epoch
	c.setDemotion("n2", clustermap.Late)
	c.setDemotion("n2", clustermap.Slow)
	require.Equal(t, epoch+2, c.current.Epoch, "a demotion waits for no token")
	c.setDemotion("n2", 0)
	require.Equal(t, epoch+2, c.current.Epoch, "its end does")
	c.expel("n4")
	c.setDemotion("n2", 0)
	require.Equal(t, epoch+4, c.current.Epoch, "an expulsion waits for none, and fills the bucket")
}
