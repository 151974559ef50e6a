package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDecommissionKeepsThreeCopiesDespiteReservations(t *testing.T) {
	for _, isLeaderChanged := range []bool{false, true} {
		c := newSettledCluster(t, 5, 1, 64)
		c.expel("n4")
		c.run(4 * tickInterval)
		if isLeaderChanged {
			c.changeLeader()
		}
		before, drained := c.current, c.findIncarnations("n0")
		c.apply(Input{Draining: drained, Decommissioning: drained})
		for HasRoles(c.current, drained[0]) {
			require.Less(t, c.now, 1e5*tickInterval)
			c.run(tickInterval)
		}

		for id, partition := range c.current.Partitions {
			if slices.Contains(listReplicaNames(before.Partitions[id].Voters), "n0") {
				require.Equal(t, replicaCount, CountCopies(c.current, partition), "partition %d", id)
			}
		}
	}
}
