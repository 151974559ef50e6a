package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// newZonedCluster has one node for each letter of zones. The second node of zone a is a1.
func newZonedCluster(t *testing.T, zones string) *testCluster {
	c := newEmptyCluster(t, len(zones), 32)
	var names []string
	counts := map[rune]int{}
	for _, zone := range zones {
		names = append(names, fmt.Sprintf("%c%d", zone, counts[zone]))
		counts[zone]++
	}
	c.joinZones(names...)
	c.runUntilStable()
	return c
}

// joinZones puts each node in the zone of its first letter.
func (c *testCluster) joinZones(names ...string) {
	var joiners []Joiner
	for _, name := range names {
		joiners = append(joiners, Joiner{Name: name, Zone: name[:1]})
	}
	c.apply(Input{Joiners: joiners})
}

func (c *testCluster) countFewestZones() int {
	zoneCount := replicaCount
	for _, partition := range c.current.Partitions {
		zoneCount = min(zoneCount, clustermap.CountZones(partition.Voters))
	}
	return zoneCount
}

var voterFaults = map[string]func(c *testCluster, name string){
	"crash": func(c *testCluster, name string) { c.expel(name) },
	"drain": func(c *testCluster, name string) { c.drain(name) },
	"failed disk": func(c *testCluster, name string) {
		c.apply(Input{Demotions: map[clustermap.Incarnation]clustermap.Demotion{c.findIncarnations(name)[0]: clustermap.FailedDisk}})
	},
	"flapping": func(c *testCluster, name string) {
		c.apply(Input{Demotions: map[clustermap.Incarnation]clustermap.Demotion{c.findIncarnations(name)[0]: clustermap.Flapping}})
	},
}

func TestPartitionNeverShrinksOntoOneZone(t *testing.T) {
	for name, applyFault := range voterFaults {
		t.Run(name, func(t *testing.T) {
			c := newZonedCluster(t, "aabbcc")
			c.expel("c0", "c1")
			c.runUntilStable()
			applyFault(c, "b0")
			for range 5 {
				c.run(tickInterval)
				require.Equal(t, 2, c.countFewestZones())
			}
			require.Zero(t, CountPartitions(c.current).UnavailablePartitions, "b1 takes the copies without the replacement delay")

			applyFault(c, "b1")
			c.runUntilStable()
			require.Equal(t, 2, c.countFewestZones())
			if name == "crash" || name == "failed disk" {
				require.Equal(t, len(c.current.Partitions), CountPartitions(c.current).UnavailablePartitions)
			}

			c.joinZones("c0")
			c.run(5 * tickInterval)
			require.Zero(t, CountPartitions(c.current).UnavailablePartitions)
		})
	}
}

func TestOnlyOperatorReducesClusterToOneZone(t *testing.T) {
	for name, removeZone := range map[string]func(c *testCluster){
		"lost disk": func(c *testCluster) {
			c.expel("b0")
			c.runUntilStable()
			require.Equal(t, "b0", Diagnose(c.current).Waiting[0].Node)
			c.apply(Input{LostDisks: []string{"b0"}})
		},
		"decommission": func(c *testCluster) {
			require.False(t, CanHandOver(c.current, "b0"))
			require.True(t, CanDecommission(c.current, "b0"))
			c.apply(Input{Draining: c.findIncarnations("b0"), Decommissioning: c.findIncarnations("b0")})
			c.runUntilStable()
			c.expel("b0")
		},
		"new zone of the node": func(c *testCluster) {
			c.expel("b0")
			c.apply(Input{Joiners: []Joiner{{Name: "b0", Zone: "a"}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newZonedCluster(t, "aaab")
			removeZone(c)
			c.runUntilStable()
			require.EqualValues(t, 1, c.current.GetZoneRule())
			require.Equal(t, settledHealth, CountPartitions(c.current))
		})
	}
}

func TestSecondZoneGetsCopiesAtOnceAndBlocksNoWrite(t *testing.T) {
	c := newZonedCluster(t, "aaaa")
	c.joinZones("b0")
	require.Zero(t, CountPartitions(c.current).UnavailablePartitions)
	c.run(3 * tickInterval)
	require.Equal(t, 2, c.countFewestZones())
}

func TestHealthCountsPartitionsThatDependOnOneZone(t *testing.T) {
	for _, zones := range []string{"aabbcc", "aabbc", "aaabc"} {
		c := newZonedCluster(t, zones)
		names := []string{"c0", "c1"}[:len(slices.DeleteFunc([]rune(zones), func(zone rune) bool { return zone != 'c' }))]
		c.expel(names...)
		c.runUntilStable()
		require.Equal(t, len(c.current.Partitions), CountPartitions(c.current).ZoneDependentPartitions, zones)
		require.Contains(t, fmt.Sprint(Diagnose(c.current).Warnings), "zone c has no running node")

		c.joinZones(names...)
		for ; c.countFewestZones() < replicaCount; c.run(tickInterval) {
			health := CountPartitions(c.current)
			require.False(t, health.IsSettled, zones)
			require.Positive(t, health.ZoneDependentPartitions, zones)
		}
		c.runUntilStable()
		require.Equal(t, settledHealth, CountPartitions(c.current))
		require.Zero(t, c.current.Settings.AbsentZones)
	}
}

func TestRemovalEndsAbsenceOfZone(t *testing.T) {
	c := newZonedCluster(t, "aabbc")
	c.expel("c0")
	c.runUntilStable()
	c.apply(Input{LostDisks: []string{"c0"}})
	require.Equal(t, settledHealth, CountPartitions(c.current))
}

func TestGuardsKeepSecondZone(t *testing.T) {
	c := newZonedCluster(t, "aabb")
	require.NoError(t, CheckSafeToStop(c.current, []string{"b0"}))
	require.ErrorContains(t, CheckSafeToStop(c.current, []string{"b0", "b1"}), "only one zone can store copies")
	require.Empty(t, Diagnose(c.current).IndispensableNodes)
	c = newZonedCluster(t, "aab")
	require.Equal(t, []string{"b0"}, Diagnose(c.current).IndispensableNodes)
	require.NoError(t, CheckSafeToStop(c.current, []string{"a0"}))
	require.ErrorContains(t, CheckSafeToRestart(c.current, []string{"b0"}), "only one zone can store copies")
}
