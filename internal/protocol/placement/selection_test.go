package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testNodesPerVoter = 4

func (c *testCluster) countReplicasByName() map[string]int {
	counts := map[string]int{}
	for _, partition := range c.current.Partitions {
		for _, replica := range partition.Voters {
			counts[replica.Name]++
		}
	}
	return counts
}

func (c *testCluster) listVoterNodes() []string {
	return slices.Sorted(maps.Keys(c.countReplicasByName()))
}

func (c *testCluster) getJoiner(name string) Joiner {
	return Joiner{Name: name, Zone: c.current.FindMemberByName(name).Zone}
}

func (c *testCluster) passRetirementDelay() {
	c.now += c.config.RetirementDelay
	c.runUntilStable()
}

func (c *testCluster) requireSelection(expectedCount int) {
	counts := slices.Sorted(maps.Values(c.countReplicasByName()))
	require.Len(c.t, counts, expectedCount)
	fairLoad := replicaCount * len(c.current.Partitions) / expectedCount
	require.LessOrEqual(c.t, counts[expectedCount-1]-counts[0], max(1, fairLoad/minGroupsPerNode))
	measured := c.measureDistribution()
	require.LessOrEqual(c.t, measured.maxHomes-measured.minHomes, 1)
	require.LessOrEqual(c.t, measured.maxPeers, 4*minGroupsPerNode+2)
	require.Equal(c.t, settledHealth, Diagnose(c.current))
}

func forEachShape(t *testing.T, run func(t *testing.T, c *testCluster, nodesPerZone int)) {
	for _, shape := range []struct{ nodeCount, nodesPerZone int }{{24, 1}, {24, 8}, {48, 16}, {48, 2}} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			run(t, newSubsetCluster(t, shape.nodeCount, shape.nodesPerZone, 256, testNodesPerVoter), shape.nodesPerZone)
		})
	}
}

func TestSelectionSize(t *testing.T) {
	for _, size := range []struct{ nodeCount, nodesPerZone, expectedCount int }{
		{3, 1, 3}, {6, 2, 6}, {12, 1, 6}, {24, 8, 6}, {25, 1, 9}, {240, 80, 60}, {1000, 8, 252},
	} {
		newSubsetCluster(t, size.nodeCount, size.nodesPerZone, 4096, testNodesPerVoter).requireSelection(size.expectedCount)
	}
}

func TestMinVoterCountAppliesToClustersThatCanHaveLogs(t *testing.T) {
	for nodeCount, expectedCount := range map[int]int{15: 9, 18: 18, 48: 48, 72: 48, 120: 60} {
		c := newEmptyCluster(t, nodeCount, 1024)
		c.current.Settings.NodesPerVoter, c.current.Settings.MinVoterCount = 2, 48
		c.config.MinLogMemberCount = 24
		c.changeLeader()
		c.apply(Input{Joiners: makeJoiners(0, nodeCount, nodeCount/3)})
		c.runUntilStable()
		c.requireSelection(expectedCount)
	}
}

// K1970
func TestMinVoterCountOutlastsLongAbsences(t *testing.T) {
	for _, test := range []struct{ nodeCount, absentCount int }{{16, 1}, {18, 6}} {
		c := newEmptyCluster(t, test.nodeCount, 1024)
		c.current.Settings.NodesPerVoter, c.current.Settings.MinVoterCount = 2, 48
		c.config.MinLogMemberCount = 24
		c.changeLeader()
		c.apply(Input{Joiners: makeJoiners(0, test.nodeCount, 6)})
		c.runUntilStable()

		c.expel(listNames(makeJoiners(0, test.absentCount, 6))...)
		c.runUntilStable()
		c.passRetirementDelay()

		require.Len(t, c.listVoterNodes(), test.nodeCount-test.absentCount)
	}
}

func TestSelectionAvoidsCoordinators(t *testing.T) {
	coordinators := newSubsetCluster(t, 24, 8, 64, testNodesPerVoter).listVoterNodes()[:3]
	c := newEmptyCluster(t, 24, 64)
	c.current.Settings.NodesPerVoter = testNodesPerVoter
	c.apply(Input{Joiners: makeJoiners(0, 24, 8), Coordinators: coordinators})
	c.runUntilStable()
	c.requireSelection(6)
	for _, name := range coordinators {
		require.NotContains(t, c.listVoterNodes(), name)
	}
}

func TestSelectionSurvivesRollingRestart(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		forEachShape(t, func(t *testing.T, c *testCluster, nodesPerZone int) {
			expected := c.listVoterNodes()
			for first := 0; first < int(c.current.Settings.InitialNodeCount); first += nodesPerZone {
				zone := makeJoiners(first, nodesPerZone, nodesPerZone)
				c.drain(listNames(zone)...)
				c.run(time.Second)
				c.expel(listNames(zone)...)
				if changesLeader {
					c.changeLeader()
				}
				c.run(3 * time.Second)
				for index := range zone {
					c.apply(Input{Joiners: zone[index : index+1]})
				}
				c.run(c.config.ReplacementDelay)
			}
			c.passRetirementDelay()
			require.Equal(t, expected, c.listVoterNodes())
			c.requireSelection(len(expected))
			if !changesLeader {
				require.Zero(t, c.fullCopyCount)
			}
		})
	}
}

func TestSelectionSurvivesSlowFullRestart(t *testing.T) {
	forEachShape(t, func(t *testing.T, c *testCluster, nodesPerZone int) {
		joiners, expected := makeJoiners(0, len(c.current.Members), nodesPerZone), c.countReplicasByName()
		c.changeLeader()
		c.expel(listNames(joiners)...)
		c.apply(Input{Joiners: joiners[:1]})
		c.run(time.Minute)
		for index := range joiners {
			c.apply(Input{Joiners: joiners[index : index+1]})
			c.run(tickInterval)
		}
		c.passRetirementDelay()
		require.Equal(t, expected, c.countReplicasByName())
		require.Zero(t, c.fullCopyCount)
	})
}

func TestLostVoterIsReplacedByOneCopy(t *testing.T) {
	forEachShape(t, func(t *testing.T, c *testCluster, _ int) {
		before := c.listVoterNodes()
		lost, heldCount := c.getJoiner(before[0]), c.countReplicasByName()[before[0]]
		c.expel(lost.Name)
		c.run(c.config.ReplacementDelay + time.Second)
		c.requireSelection(len(before))
		after := c.listVoterNodes()

		c.apply(Input{Joiners: []Joiner{lost}})
		c.passRetirementDelay()
		require.Equal(t, after, c.listVoterNodes())
		require.Equal(t, heldCount, c.fullCopyCount)
	})
}

func TestDrainOfEveryVoterSelectsOthers(t *testing.T) {
	c := newSubsetCluster(t, 24, 1, 256, testNodesPerVoter)
	drained := c.listVoterNodes()
	c.drain(drained...)
	c.run(time.Second)
	for _, incarnation := range c.findIncarnations(drained...) {
		require.False(t, HasRoles(c.current, incarnation))
	}
	c.expel(drained...)
	c.runUntilStable()
	c.requireSelection(6)
}

func TestSelectionFollowsZoneLossAndReturn(t *testing.T) {
	for _, nodesPerZone := range []int{8, 80} {
		c := newSubsetCluster(t, 3*nodesPerZone, nodesPerZone, 4096, testNodesPerVoter)
		zone, before := makeJoiners(0, nodesPerZone, nodesPerZone), c.listVoterNodes()
		require.NoError(t, CheckSafeToStop(c.current, listNames(zone)))
		c.expel(listNames(zone)...)
		c.run(c.config.ReplacementDelay + time.Second)
		require.True(t, Diagnose(c.current).IsSettled)

		c.runUntilStable()
		c.apply(Input{Joiners: zone})
		c.runUntilStable()
		require.Empty(t, Diagnose(c.current).Warnings)
		require.Subset(t, c.listVoterNodes(), before)
		c.passRetirementDelay()
		c.requireSelection(len(before))
	}
}

func TestSelectionGrowsAtOnceAndShrinksAfterDelay(t *testing.T) {
	c := newSubsetCluster(t, 24, 1, 1024, testNodesPerVoter)
	c.apply(Input{Joiners: makeJoiners(24, 24, 1)})
	c.runUntilStable()
	c.requireSelection(12)

	voters := c.listVoterNodes()
	others := slices.DeleteFunc(listNames(makeJoiners(0, 48, 1)), func(name string) bool { return slices.Contains(voters, name) })
	c.fullCopyCount = 0
	c.expel(others[:20]...)
	c.runUntilStable()
	require.Zero(t, c.fullCopyCount)
	c.passRetirementDelay()
	c.requireSelection(9)
	require.Subset(t, voters, c.listVoterNodes())
}

func TestUncommittedFirstPlacementSelectsNoLaterCoordinator(t *testing.T) {
	coordinators := newSubsetCluster(t, 24, 8, 64, testNodesPerVoter).listVoterNodes()[:3]
	c := newEmptyCluster(t, 24, 64)
	c.current.Settings.NodesPerVoter = testNodesPerVoter
	c.planner.Plan(c.current, Input{Joiners: makeJoiners(0, 24, 8)})
	c.apply(Input{Joiners: makeJoiners(0, 24, 8), Coordinators: coordinators})
	require.NotContains(t, c.listVoterNodes(), coordinators[0])
}
