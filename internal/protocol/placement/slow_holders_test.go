package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// runWithSlowHolders returns the first members, up to slowCount, that then hold no open log.
func (c *testCluster) runWithSlowHolders(slowCount int) (sparedNames []string) {
	var input Input
	for _, member := range c.current.Members[:slowCount] {
		input.SlowHolders = append(input.SlowHolders, member.Incarnation)
	}
	for range 200 {
		c.apply(input)
	}
	for _, member := range c.current.Members[:slowCount] {
		if !holdsLog(c.current, member.Name) {
			sparedNames = append(sparedNames, member.Name)
		}
	}
	require.Len(c.t, c.current.Logs, len(c.current.Members))
	return sparedNames
}

// D13.
func TestSlowHolderLosesItsLogsAndKeepsItsSets(t *testing.T) {
	c := newLoggingCluster(t, makeZonedJoiners(8, 8, 8), 64)
	formerIDs, formerPartitions := c.listLogIDs(), c.current.Partitions
	require.Equal(t, []string{"n0"}, c.runWithSlowHolders(1))
	require.Len(t, slices.DeleteFunc(formerIDs, func(id clustermap.LogID) bool { return c.current.FindLog(id) != nil }), replicaCount)
	for id, partition := range c.current.Partitions {
		require.Equal(t, formerPartitions[id].ConfigNumber, partition.ConfigNumber)
	}

	c.runUntilStable()
	c.requireGroups()
}

func TestSlowHoldersLeaveHalfOfEachNeededZone(t *testing.T) {
	for _, test := range []struct {
		zoneSizes     []int
		expectedCount int
	}{
		{[]int{1, 1, 1}, 0},
		{[]int{1, 4, 4}, 4},
		{[]int{8, 8, 8}, 12},
		{slices.Repeat([]int{1}, 24), 12},
	} {
		t.Run(fmt.Sprint(test.zoneSizes), func(t *testing.T) {
			c := newLoggingCluster(t, makeZonedJoiners(test.zoneSizes...), 64)
			require.Len(t, c.runWithSlowHolders(len(c.current.Members)), test.expectedCount)
			for _, log := range c.current.Logs {
				zones := map[string]bool{}
				for _, holder := range log.Holders {
					zones[holder.Zone] = true
				}
				require.Len(t, zones, replicaCount)
			}
		})
	}
}
