package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

func requireBalanced(t *testing.T, c *testCluster, stage string) {
	t.Helper()
	measured := c.measureDistribution()
	t.Logf("%s: %+v, %d full copies", stage, measured, c.fullCopyCount)
	fairLoad := replicaCount * len(c.current.Partitions) / len(c.current.Members)
	require.LessOrEqual(t, measured.maxReplicas-measured.minReplicas, max(1, fairLoad/minGroupsPerNode))
	require.LessOrEqual(t, measured.maxHomes-measured.minHomes, 1)
	require.LessOrEqual(t, measured.maxPeers, 4*minGroupsPerNode+2)
	require.Equal(t, settledHealth, Diagnose(c.current))
}

func TestBalanceThroughJoinAndLoss(t *testing.T) {
	for _, size := range []struct{ nodeCount, nodesPerZone int }{{3, 1}, {24, 1}, {240, 8}, {1000, 8}} {
		t.Run(fmt.Sprint(size.nodeCount), func(t *testing.T) {
			c := newSettledCluster(t, size.nodeCount, size.nodesPerZone, 4096)
			requireBalanced(t, c, "created")

			c.apply(Input{Joiners: makeJoiners(size.nodeCount, 1, size.nodesPerZone)})
			c.runUntilStable()
			requireBalanced(t, c, "joined")
			maxReplicas := c.measureDistribution().maxReplicas
			require.LessOrEqual(t, c.fullCopyCount, maxReplicas)

			c.fullCopyCount = 0
			c.expel("n1")
			c.run(c.config.ReplacementDelay + time.Second)
			require.True(t, Diagnose(c.current).IsSettled)
			c.runUntilStable()
			requireBalanced(t, c, "lost")
			require.LessOrEqual(t, c.fullCopyCount, maxReplicas*5/4)
		})
	}
}

func TestGrowthIsPacedAndBalanced(t *testing.T) {
	c := newSettledCluster(t, 3, 1, 4096)
	c.apply(Input{Joiners: makeJoiners(3, 237, 1)})
	for range 200 {
		c.apply(Input{})
	}
	require.Positive(t, Diagnose(c.current).ReconfiguringPartitions)
	require.LessOrEqual(t, Diagnose(c.current).ReconfiguringPartitions, 4096/maxMovingFraction)
	start := c.now
	c.runUntilStable()
	t.Logf("settled within %v, at epoch %d", c.now-start, c.current.Epoch)
	requireBalanced(t, c, "grown")
}

func TestRollingRestartCopiesNothing(t *testing.T) {
	for _, nodesPerZone := range []int{1, 8} {
		c := newSettledCluster(t, 24, nodesPerZone, 1024)
		for first := 0; first < 24; first += nodesPerZone {
			zone := makeJoiners(first, nodesPerZone, nodesPerZone)
			require.NoError(t, CheckSafeToStop(c.current, listNames(zone)))
			c.drain(listNames(zone)...)
			c.run(time.Second)
			for _, incarnation := range c.findIncarnations(listNames(zone)...) {
				require.False(t, HasRoles(c.current, incarnation))
			}
			c.expel(listNames(zone)...)
			c.run(3 * time.Second)
			for index := range zone {
				c.apply(Input{Joiners: zone[index : index+1]})
			}
			c.run(time.Second)
		}
		c.runUntilStable()
		require.Zero(t, c.fullCopyCount)
		requireBalanced(t, c, "rolled")
	}
}

func TestDecommissionKeepsThreeCopies(t *testing.T) {
	decommissionVoter := func(t *testing.T, c *testCluster, _ int) {
		for _, changesLeader := range []bool{false, true} {
			name := c.listVoterNodes()[0]
			incarnations := c.findIncarnations(name)
			c.apply(Input{Draining: incarnations, Decommissioning: incarnations})
			if changesLeader {
				c.changeLeader()
			}
			for range 20 {
				c.run(100 * time.Millisecond)
				require.Zero(t, Diagnose(c.current).DegradedPartitions)
			}
			require.Equal(t, replicaCount, CountCopiesWithout(c.current, name))
			c.expel(name)
			c.runUntilStable()
		}
	}
	decommissionVoter(t, newSettledCluster(t, 5, 1, 64), 1)
	forEachShape(t, decommissionVoter)
}

func TestRestartAcrossLeaderChangeCopiesNothing(t *testing.T) {
	c := newSettledCluster(t, 24, 1, 1024)
	c.expel("n5")
	c.run(time.Second)
	c.changeLeader()
	c.run(time.Second)
	c.join("n5")
	c.run(time.Second)
	require.True(t, Diagnose(c.current).IsSettled)
	c.runUntilStable()
	require.Zero(t, c.fullCopyCount)
}

func TestLateReturnGetsFormerReplicas(t *testing.T) {
	c := newSettledCluster(t, 24, 1, 1024)
	c.expel("n5")
	c.runUntilStable()
	c.fullCopyCount = 0
	c.join("n5")
	c.runUntilStable()
	require.Zero(t, c.fullCopyCount)
	requireBalanced(t, c, "returned")
}

func TestSlowFullRestartCopiesNothing(t *testing.T) {
	c := newSettledCluster(t, 12, 1, 256)
	names := listNames(makeJoiners(0, 12, 1))
	c.changeLeader()
	c.expel(names...)
	c.join(names[0])
	c.run(time.Minute)
	for _, name := range names[1:] {
		c.join(name)
		c.run(c.config.ReplacementDelay / 15)
	}
	c.runUntilStable()
	require.Zero(t, c.fullCopyCount)
	requireBalanced(t, c, "restarted")
}

func TestZoneLossTakesFewEpochs(t *testing.T) {
	c := newSettledCluster(t, 240, 80, 4096)
	zone, epoch := makeJoiners(0, 80, 80), c.current.Epoch
	c.expel(listNames(zone)...)
	c.run(c.config.ReplacementDelay + time.Second)
	require.EqualValues(t, 3, c.current.Epoch-epoch)
	require.True(t, Diagnose(c.current).IsSettled)
	require.Contains(t, Diagnose(c.current).Warnings[0], "4096 partitions have two voters in one zone")

	c.runUntilStable()
	c.fullCopyCount = 0
	c.apply(Input{Joiners: zone})
	c.runUntilStable()
	requireBalanced(t, c, "returned")
	require.Less(t, c.fullCopyCount, 4096/20)
}

func BenchmarkPlan(b *testing.B) {
	c := newSettledCluster(b, 1000, 8, 4096)
	b.Run("idle", func(b *testing.B) {
		for b.Loop() {
			c.planner.Plan(c.current, Input{Now: c.now})
		}
	})
	b.Run("expulsion", func(b *testing.B) {
		for b.Loop() {
			c.planner.Plan(c.current, Input{Now: c.now, Removed: []clustermap.Incarnation{1}})
		}
	})
	b.Run("first placement", func(b *testing.B) {
		joiners := makeJoiners(0, 1000, 8)
		for b.Loop() {
			NewPlanner(c.config).Plan(clustermap.New(c.current.Settings), Input{Joiners: joiners})
		}
	})
	subset := newSubsetCluster(b, 1000, 8, 4096, 2)
	b.Run("rebalancing step with triples", func(b *testing.B) {
		for b.Loop() {
			subset.planner.layout.rebalance(subset.now)
		}
	})
	b.Run("expulsion with triples", func(b *testing.B) {
		removed := subset.findIncarnations(subset.listVoterNodes()[0])
		for b.Loop() {
			subset.planner.Plan(subset.current, Input{Now: subset.now, Removed: removed})
		}
	})
	b.Run("loss of one zone in three", func(b *testing.B) {
		zoned := newSubsetCluster(b, 999, 333, 4096, 2)
		removed := zoned.findIncarnations(listNames(makeJoiners(0, 333, 333))...)
		for b.Loop() {
			b.StopTimer()
			zoned.changeLeader()
			zoned.planner.Plan(zoned.current, Input{Now: zoned.now})
			b.StartTimer()
			zoned.planner.Plan(zoned.current, Input{Now: zoned.now, Removed: removed})
		}
	})
	b.Run("rebalancing step with uneven zones", func(b *testing.B) {
		uneven := newSettledCluster(b, 1000, 450, 4096)
		for b.Loop() {
			uneven.planner.layout.rebalance(uneven.now)
		}
	})
}
