package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// K1444: the substitute has been frozen for many maps.
func TestSetNamesNoEpochAboveReportOfItsMember(t *testing.T) {
	const reportedEpoch = 2
	c := newClusterWithSpares(t, 1)
	c.planner.RecordDiskEpoch(c.findIncarnations("n3")[0], reportedEpoch)
	c.current.Epoch += 100
	c.expel("n2")
	c.requireSets("n0 n1 n2", "n0 n1 n3")
	require.EqualValues(t, reportedEpoch, c.current.Partitions[0].Voters[2].SyncMark)
}

// K1559
func TestLateVoterStaysUntilMemberOfNextSetHasRenewed(t *testing.T) {
	c := newClusterWithSpares(t, 1)
	demotions := map[clustermap.Incarnation]clustermap.Demotion{c.findIncarnations("n2")[0]: clustermap.Late}
	for range 10 {
		c.apply(Input{Demotions: demotions, Unconfirmed: c.findIncarnations("n0", "n1", "n3")})
	}
	c.requireSets("n0 n1 n2")
	c.runWithoutCopies(time.Second)
	c.requireSets("n0 n1 n2", "n0 n1 n3")
}

// K1850
func TestDrainAfterManyDeparturesPostponesSetOfTwo(t *testing.T) {
	c := newSettledCluster(t, 3, 1, 1)
	for range 10 {
		c.apply(Input{Draining: c.findIncarnations("n2"), FollowsManyDepartures: true})
	}
	c.requireSets("n0 n1 n2")
	c.runWithoutCopies(time.Second)
	c.requireSets("n0 n1 n2", "n0 n1")
}

func TestCrashAfterManyDeparturesOpensSetOfTwo(t *testing.T) {
	c := newSettledCluster(t, 3, 1, 1)
	c.apply(Input{Removed: c.findIncarnations("n2"), FollowsManyDepartures: true})
	c.requireSets("n0 n1 n2", "n0 n1")
}
