package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// D8: the crash's partitions must not wait for the rebuild of the member that was slowest.
func TestRestoredMemberGainsHomesOnlyAfterProbation(t *testing.T) {
	c := newSettledCluster(t, 9, 3, 96)
	c.setDemotion("n0", clustermap.Saturated)
	c.run(10 * time.Second)
	c.setDemotion("n0", 0)
	c.expel("n4")
	require.False(t, c.isHome("n0"))
	require.LessOrEqual(t, c.measureDistribution().maxHomes, 96/7+1)

	c.run(8 * time.Second)
	require.False(t, c.isHome("n0"))
	c.run(3 * time.Second)
	require.Equal(t, 96/8, c.measureDistribution().minHomes)
}

func TestMembersOnProbationGainHomesIfTheyAreMost(t *testing.T) {
	c := newSettledCluster(t, 4, 1, 96)
	for _, name := range []string{"n0", "n1"} {
		c.setDemotion(name, clustermap.Late)
		c.setDemotion(name, 0)
	}
	c.expel("n3")
	require.Equal(t, 96/3, c.measureDistribution().maxHomes)
}

func TestRejoinedProcessGainsHomesOnlyAfterProbation(t *testing.T) {
	c := newSettledCluster(t, 6, 1, 96)
	process := c.findIncarnations("n1")[0]
	c.expel("n1")
	c.apply(Input{Joiners: []Joiner{{Name: "n1", Zone: "z1", Process: process}}})
	c.run(8 * time.Second)
	require.False(t, c.isHome("n1"))
	c.run(3 * time.Second)
	require.Equal(t, 96/6, c.measureDistribution().minHomes)
}
