package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	fleetNodeCount      = 96
	fleetPartitionCount = 1024
	fleetReplicaCount   = replicaCount * fleetPartitionCount
	replicasPerVoter    = fleetReplicaCount / (fleetNodeCount / 2)
)

// makeStripedJoiners assigns the zones in turn.
func makeStripedJoiners(first, count, zoneCount int) []Joiner {
	joiners := makeJoiners(first, count, 1)
	for index := range joiners {
		joiners[index].Zone = fmt.Sprint("z", (first+index)%zoneCount)
	}
	return joiners
}

func forEachZoneCount(t *testing.T, run func(t *testing.T, c *testCluster, zoneCount int)) {
	for _, zoneCount := range []int{3, 4, 12, fleetNodeCount} {
		t.Run(fmt.Sprint(zoneCount, " zones"), func(t *testing.T) {
			c := newEmptyCluster(t, fleetNodeCount, fleetPartitionCount)
			c.current.Settings.NodesPerVoter = 2
			c.apply(Input{Joiners: makeStripedJoiners(0, fleetNodeCount, zoneCount)})
			requireTriples(t, c, fleetNodeCount/2, fleetReplicaCount)
			run(t, c, zoneCount)
		})
	}
}

// requireTriples settles c, checks the copies made since the last call, and resets their count.
func requireTriples(t *testing.T, c *testCluster, voterCount, maxCopyCount int) {
	t.Helper()
	c.runUntilStable()
	c.passRetirementDelay()
	t.Logf("%d voters after %d full copies", voterCount, c.fullCopyCount)
	c.requireSelection(voterCount)
	require.Equal(t, replicaCount-1, c.measureDistribution().maxPeers)
	require.LessOrEqual(t, c.fullCopyCount, maxCopyCount)
	c.fullCopyCount = 0
}

func TestTriplesSurviveGrowthAndShrinking(t *testing.T) {
	forEachZoneCount(t, func(t *testing.T, c *testCluster, zoneCount int) {
		joiners := makeStripedJoiners(fleetNodeCount, fleetNodeCount, zoneCount)
		c.apply(Input{Joiners: joiners[:1]})
		requireTriples(t, c, 51, 4*replicasPerVoter)
		c.apply(Input{Joiners: joiners[1:6]})
		c.changeLeader()
		requireTriples(t, c, 51, 0)
		c.apply(Input{Joiners: joiners[6:]})
		requireTriples(t, c, 96, fleetReplicaCount/2)

		voters := c.listVoterNodes()
		others := slices.DeleteFunc(listNames(makeJoiners(0, 2*fleetNodeCount, 1)), func(name string) bool { return slices.Contains(voters, name) })
		c.expel(others[:24]...)
		requireTriples(t, c, 84, fleetReplicaCount/4)
	})
}

func TestGrowthIntoNewZonesDoesNotWaitForSurplusVoters(t *testing.T) {
	c := newSubsetCluster(t, 6, 2, fleetPartitionCount, 2)
	c.apply(Input{Joiners: makeJoiners(6, fleetNodeCount-6, 2)})
	c.runUntilStable()
	c.requireSelection(48)
	requireTriples(t, c, 48, fleetReplicaCount)
}

func TestTriplesSurviveSimultaneousReplacements(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		forEachZoneCount(t, func(t *testing.T, c *testCluster, _ int) {
			// Adjacent groups are on different triples.
			for _, g := range slices.Clone(c.planner.layout.groups[:4]) {
				c.now -= tickInterval
				c.expel(g.slots[0].name)
			}
			maxCopyCount := 4 * replicasPerVoter
			if c.run(time.Second); changesLeader {
				c.changeLeader()
				maxCopyCount += 2 * replicasPerVoter // A new leader does not know the lost nodes' zones.
			}
			requireTriples(t, c, 48, maxCopyCount)
		})
	}
}

func TestTriplesSurviveDemotion(t *testing.T) {
	forEachZoneCount(t, func(t *testing.T, c *testCluster, _ int) {
		for _, name := range c.listVoterNodes()[:8] {
			c.setDemotion(name, persistentlySlow)
			c.runUntilStable()
			require.NotContains(t, c.listVoterNodes(), name)
			require.Equal(t, replicaCount-1, c.measureDistribution().maxPeers)
			c.setDemotion(name, 0)
			requireTriples(t, c, 48, replicasPerVoter)
		}
	})
}

func listZone(zone, zoneCount int) []Joiner {
	return slices.DeleteFunc(makeStripedJoiners(0, fleetNodeCount, zoneCount), func(joiner Joiner) bool { return joiner.Zone != fmt.Sprint("z", zone) })
}

func TestTriplesSurviveRollingRestart(t *testing.T) {
	forEachZoneCount(t, func(t *testing.T, c *testCluster, zoneCount int) {
		for zone := range zoneCount {
			joiners := listZone(zone, zoneCount)
			c.drain(listNames(joiners)...)
			c.run(time.Second)
			c.expel(listNames(joiners)...)
			c.run(3 * time.Second)
			for index := range joiners {
				c.apply(Input{Joiners: joiners[index : index+1]})
			}
			c.run(time.Second)
		}
		requireTriples(t, c, 48, 0)
	})
}

func TestTriplesReturnAfterZoneLoss(t *testing.T) {
	forEachZoneCount(t, func(t *testing.T, c *testCluster, zoneCount int) {
		joiners := listZone(0, zoneCount)
		c.expel(listNames(joiners)...)
		c.runUntilStable()
		require.True(t, Diagnose(c.current).IsSettled)
		c.apply(Input{Joiners: joiners})
		requireTriples(t, c, 48, 2*fleetReplicaCount/zoneCount)
	})
}

func TestOverlappingLayoutConvergesToTriples(t *testing.T) {
	for _, zoneCount := range []int{3, 12} {
		// Nodes that are all selected form no triples.
		c := newEmptyCluster(t, fleetNodeCount/2, fleetPartitionCount)
		c.apply(Input{Joiners: makeStripedJoiners(0, fleetNodeCount/2, zoneCount)})
		c.runUntilStable()
		require.Greater(t, c.measureDistribution().maxPeers, minGroupsPerNode)

		c.current.Settings.NodesPerVoter, c.fullCopyCount = 2, 0
		c.changeLeader()
		c.apply(Input{Joiners: makeStripedJoiners(fleetNodeCount/2, fleetNodeCount/2, zoneCount)})
		c.run(c.config.RebalanceDelay + 4*tickInterval)
		require.Positive(t, c.fullCopyCount)
		c.changeLeader()
		requireTriples(t, c, 48, fleetReplicaCount*2/3)
	}
}

func TestUnevenZonesKeepThreeZonesAndEverySelectedNode(t *testing.T) {
	c := newSubsetCluster(t, 48, 22, fleetPartitionCount, 2)
	require.Len(t, c.listVoterNodes(), 24)
	require.Equal(t, settledHealth, Diagnose(c.current))
}
