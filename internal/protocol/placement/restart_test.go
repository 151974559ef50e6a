package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// K1320: the substitutes are in the selection (R12) by then, and the restarted node is not.
func TestNodeThatRestartsAfterItsReservationReplacesUnfinishedCopies(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		c := newSubsetCluster(t, 24, 8, 256, 2)
		name := c.listVoterNodes()[0]
		zone, replicaCounts := c.current.FindMemberByName(name).Zone, c.countReplicasByName()
		c.drain(name)
		c.expel(name)
		c.runWithoutCopies(c.config.ReplacementDelay + 2*time.Second)
		require.Equal(t, replicaCounts[name], c.countPartitions(isCopying))
		if changesLeader {
			c.changeLeader()
		}

		c.apply(Input{Joiners: []Joiner{{Name: name, Zone: zone}}})
		require.Equal(t, replicaCounts, c.countReplicasByName())
		c.runUntilStable()
		require.Equal(t, replicaCounts, c.countReplicasByName())
		require.Zero(t, c.countPartitions(hasClosedSets))
		require.Zero(t, c.fullCopyCount)
	}
}

func TestNodeThatRestartsInAnotherZoneCostsNoZone(t *testing.T) {
	c := newSubsetCluster(t, 24, 8, 256, 2)
	voter := c.current.Partitions[0].Voters[0]
	otherZone := c.current.Partitions[0].Voters[1].Zone
	c.expel(voter.Name)
	c.runWithoutCopies(c.config.ReplacementDelay + 2*time.Second)
	c.apply(Input{Joiners: []Joiner{{Name: voter.Name, Zone: otherZone}}})
	require.Equal(t, replicaCount, clustermap.CountZones(c.current.Partitions[0].Voters))
}

// K1480: the faults of the other nodes have filled the list of sets, and n3 has none of the data.
func TestVoterReturnsToLongListOfSets(t *testing.T) {
	c := newClusterWithSpares(t, 1)
	for _, name := range []string{"n0", "n1"} {
		c.expel(name)
		c.join(name)
	}
	c.setDemotion("n2", clustermap.Late)
	require.Greater(t, len(c.current.Partitions[0].ClosedSets), maxOptionalSetCount)
	require.Equal(t, []string{"n0", "n1", "n3"}, c.listVoterNodes())

	c.setDemotion("n2", 0)
	require.Equal(t, []string{"n0", "n1", "n2"}, c.listVoterNodes())
	c.runUntilStable()
	require.Zero(t, c.fullCopyCount)
}
