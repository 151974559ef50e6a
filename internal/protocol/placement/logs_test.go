package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// newLoggingCluster returns a settled cluster that has owner logs at any size.
func newLoggingCluster(t require.TestingT, joiners []Joiner, partitionCount int) *testCluster {
	c := newEmptyCluster(t, len(joiners), partitionCount)
	c.current.Settings.NodesPerVoter = 2
	c.config.MinLogMemberCount = replicaCount
	c.hasLogs = true
	c.changeLeader()
	c.apply(Input{Joiners: joiners})
	c.runUntilStable()
	return c
}

// reportLogs sends the reports of members whose closed and sealed logs are all obsolete.
func (c *testCluster) reportLogs() {
	report := clustermap.LogReport{LogEpoch: c.current.Settings.LogEpoch, CanHold: true}
	for index, log := range c.current.Logs {
		if log.IsClosed || c.current.IsSealed(&c.current.Logs[index]) {
			report.Obsolete = append(report.Obsolete, log.ID)
		}
	}
	for _, member := range c.current.Members {
		c.planner.RecordLogReport(member.Incarnation, &report)
	}
}

func makeZonedJoiners(zoneSizes ...int) (joiners []Joiner) {
	for zone, size := range zoneSizes {
		for range size {
			joiners = append(joiners, Joiner{Name: fmt.Sprint("n", len(joiners)), Zone: fmt.Sprint("z", zone)})
		}
	}
	return joiners
}

// holderLayout describes the open logs of a cluster.
type holderLayout struct {
	logCount int
	// holderSetCount counts the different sets of holders, whose joint failure blocks a log.
	holderSetCount int
	// minZoneCount is the fewest zones of one log, and maxHeldCount the most logs on one node.
	minZoneCount, maxHeldCount int
}

// measureHolders also requires each log to have three different live holders, and its owner among them if it can hold one.
func (c *testCluster) measureHolders() (result holderLayout) {
	holderSets, heldCounts := map[string]bool{}, map[string]int{}
	result.minZoneCount = replicaCount
	for _, log := range c.current.Logs {
		owner := c.current.FindMember(log.ID.Owner)
		if owner == nil || log.IsClosed {
			continue
		}
		names, zones := map[string]bool{}, map[string]bool{}
		for _, holder := range log.Holders {
			require.True(c.t, c.current.IsMember(holder.Incarnation))
			names[holder.Name], zones[holder.Zone] = true, true
			heldCounts[holder.Name]++
			result.maxHeldCount = max(result.maxHeldCount, heldCounts[holder.Name])
		}
		require.Len(c.t, names, replicaCount)
		require.Equal(c.t, !owner.Draining && owner.Demotion == 0, names[owner.Name], "whether %s holds its own log", owner.Name)
		holderSets[fmt.Sprint(slices.Sorted(maps.Keys(names)))] = true
		result.logCount, result.minZoneCount = result.logCount+1, min(result.minZoneCount, len(zones))
	}
	result.holderSetCount = len(holderSets)
	return result
}

func (c *testCluster) requireGroups() {
	memberCount := len(c.current.Members)
	require.Equal(c.t, holderLayout{memberCount, memberCount / replicaCount, replicaCount, replicaCount}, c.measureHolders())
}

func (c *testCluster) listLogIDs() (ids []clustermap.LogID) {
	for _, log := range c.current.Logs {
		ids = append(ids, log.ID)
	}
	return ids
}

func TestHoldersSpanZones(t *testing.T) {
	for _, test := range []struct {
		zoneSizes []int
		expected  holderLayout
	}{
		{[]int{8, 8, 8}, holderLayout{24, 8, 3, 3}},
		{[]int{8, 6, 6, 4}, holderLayout{24, 8, 3, 3}},
		{slices.Repeat([]int{2}, 12), holderLayout{24, 8, 3, 3}},
		{[]int{9, 9, 8}, holderLayout{26, 10, 3, 4}},
		{[]int{12, 6, 6}, holderLayout{24, 12, 3, 4}},
		{[]int{20, 2, 2}, holderLayout{24, 20, 3, 12}},
		{[]int{12, 12}, holderLayout{24, 24, 2, 4}},
	} {
		t.Run(fmt.Sprint(test.zoneSizes), func(t *testing.T) {
			c := newLoggingCluster(t, makeZonedJoiners(test.zoneSizes...), 64)
			actual := c.measureHolders()
			require.Equal(t, test.expected.logCount, actual.logCount)
			require.GreaterOrEqual(t, actual.minZoneCount, test.expected.minZoneCount)
			require.LessOrEqual(t, actual.holderSetCount, test.expected.holderSetCount)
			require.LessOrEqual(t, actual.maxHeldCount, test.expected.maxHeldCount)

			expectedIDs := c.listLogIDs()
			c.changeLeader()
			c.runUntilStable()
			require.Equal(t, expectedIDs, c.listLogIDs(), "the logs under a new leader")
		})
	}
}

func TestClusterInOneZoneHasNoLogs(t *testing.T) {
	require.Empty(t, newLoggingCluster(t, makeZonedJoiners(24), 64).current.Logs)
}

// L7. The change itself lists the new logs, and no other group's.
func TestOnlyLogsOfUnfitHolderMove(t *testing.T) {
	for name, change := range map[string]func(*testCluster){
		"expelled": func(c *testCluster) { c.expel("n0") },
		"draining": func(c *testCluster) { c.drain("n0") },
		"slow":     func(c *testCluster) { c.setDemotion("n0", clustermap.Slow) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newLoggingCluster(t, makeZonedJoiners(8, 8, 8), 64)
			formerIDs := c.listLogIDs()
			change(c)
			require.Equal(t, len(c.current.Members), c.measureHolders().logCount)

			c.runUntilStable()
			require.False(t, holdsLog(c.current, "n0"))
			require.Len(t, slices.DeleteFunc(formerIDs, func(id clustermap.LogID) bool { return c.current.FindLog(id) != nil }), replicaCount)
		})
	}
}

func TestGroupsReturnAfterRoll(t *testing.T) {
	for _, zoneCount := range []int{3, 4, 6, 12} {
		joiners := makeZonedJoiners(slices.Repeat([]int{48 / zoneCount}, zoneCount)...)
		for _, stepSize := range []int{1, len(joiners) / zoneCount} {
			t.Run(fmt.Sprintf("%d zones, %d nodes at once", zoneCount, stepSize), func(t *testing.T) {
				c := newLoggingCluster(t, joiners, 64)
				for step := range slices.Chunk(joiners, stepSize) {
					c.drain(listNames(step)...)
					c.run(time.Second)
					c.expel(listNames(step)...)
					c.run(time.Second)
					require.Equal(t, len(c.current.Members), c.measureHolders().logCount)
					// The nodes of a zone return one by one.
					for _, joiner := range step {
						c.apply(Input{Joiners: []Joiner{joiner}})
						c.run(4 * tickInterval)
					}
					c.run(time.Second)
					c.requireGroups()
				}
			})
		}
	}
}

func TestGroupsFormAsClusterGrowsIntoNewZones(t *testing.T) {
	joiners := makeZonedJoiners(8, 8, 8, 8, 4)
	c := newLoggingCluster(t, joiners[:24], 64)
	for _, joiner := range joiners[24:] {
		c.apply(Input{Joiners: []Joiner{joiner}})
		c.run(time.Second)
		require.LessOrEqual(t, c.measureHolders().maxHeldCount, 5)
	}
	c.requireGroups()
}

func TestLeftoverLogsReturnToThreeZones(t *testing.T) {
	for _, zoneSizes := range [][]int{{9, 8, 8}, {9, 9, 8}, {10, 8, 8}} {
		joiners := makeZonedJoiners(zoneSizes...)
		c := newLoggingCluster(t, joiners, 64)
		for zone := range zoneSizes {
			restarted := slices.DeleteFunc(slices.Clone(joiners), func(joiner Joiner) bool { return joiner.Zone != fmt.Sprint("z", zone) })
			c.drain(listNames(restarted)...)
			c.runUntilStable()
			c.expel(listNames(restarted)...)
			for index := range restarted {
				c.apply(Input{Joiners: restarted[index:][:1]})
				c.run(5 * tickInterval)
			}
			c.runUntilStable()
			require.Equal(t, replicaCount, c.measureHolders().minZoneCount, "zones of %v, after a restart of zone %d", zoneSizes, zone)
		}
	}
}
