package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// newClusterWithSpares has one partition on n0, n1 and n2, and spareCount further nodes. Each node has its own zone.
func newClusterWithSpares(t *testing.T, spareCount int) *testCluster {
	c := newSettledCluster(t, 3, 1, 1)
	c.apply(Input{Joiners: makeJoiners(3, spareCount, 1)})
	c.runUntilStable()
	c.requireSets("n0 n1 n2")
	return c
}

// runWithoutCopies lets duration pass while no copy finishes.
func (c *testCluster) runWithoutCopies(duration time.Duration) {
	for end := c.now + duration; c.now < end; {
		c.apply(Input{})
	}
}

func (c *testCluster) reportSync(name string, isBlocked bool) {
	number, from := c.current.Partitions[0].ConfigNumber, c.findIncarnations(name)[0]
	c.synced[syncKey{0, number, from}] = !isBlocked
	c.planner.RecordSync(c.current, from, 0, number, isBlocked)
	c.runWithoutCopies(time.Second)
}

func TestExpulsionOpensFullSetAndDefersItsCopy(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		c := newClusterWithSpares(t, 1)
		c.expel("n2")
		c.requireSets("n0 n1 n2", "n0 n1 n3")
		require.Equal(t, Health{IsPlaced: true, ToleratedFailures: 1, DegradedPartitions: 1}, Diagnose(c.current))
		if changesLeader {
			c.changeLeader()
		}
		c.run(c.config.ReplacementDelay - time.Second)
		c.requireSets("n0 n1 n2", "n0 n1 n3")
		c.run(2 * time.Second)
		c.requireSets("n0 n1 n3")
		require.Equal(t, settledHealth, Diagnose(c.current))
	}
}

func TestReturningNodeReplacesItsSubstitute(t *testing.T) {
	c := newClusterWithSpares(t, 1)
	c.expel("n2")
	c.run(time.Second)
	c.join("n2")
	c.requireSets("n0 n1 n2", "n0 n1 n3", "n0 n1 n2")
	c.run(time.Second)
	c.requireSets("n0 n1 n2")
	require.Zero(t, c.fullCopyCount)
}

func TestLastCopyIsCopiedAtOnce(t *testing.T) {
	c := newClusterWithSpares(t, 2)
	c.expel("n1", "n2")
	c.requireSets("n0 n1 n2", "n0 n3 n4")
	require.True(t, c.current.Partitions[0].IsCopying)
	require.Equal(t, Health{IsPlaced: true, DegradedPartitions: 1, ReconfiguringPartitions: 1}, Diagnose(c.current))

	c.join("n1", "n2")
	c.runUntilStable()
	require.Zero(t, c.fullCopyCount)
}

func TestAnyTwoFailuresBlockNoPartition(t *testing.T) {
	for _, nodeCount := range []int{6, 9} {
		names := listNames(makeJoiners(0, nodeCount, 1))
		for index, first := range names {
			for _, second := range names[:index] {
				c := newSubsetCluster(t, nodeCount, nodeCount/3, 32, 2)
				c.expel(first, second)
				require.Zero(t, Diagnose(c.current).UnavailablePartitions)
				c.run(c.config.ReplacementDelay + time.Second)
				require.Equal(t, 2, Diagnose(c.current).ToleratedFailures)
			}
		}
	}
}

func TestClosedSetStaysUntilEveryVoterHasCopied(t *testing.T) {
	c := newClusterWithSpares(t, 2)
	c.expel("n1", "n2")
	partition := c.current.Partitions[0]
	for _, voter := range partition.Voters {
		c.planner.RecordSync(c.current, voter.Incarnation, 0, partition.ConfigNumber-1, false)
		c.planner.RecordSync(c.current, voter.Incarnation, 1, partition.ConfigNumber, false)
		c.planner.RecordSync(c.current, voter.Incarnation+100, 0, partition.ConfigNumber, false)
	}
	for _, name := range []string{"n0", "n3", "n3", "n4"} {
		c.requireSets("n0 n1 n2", "n0 n3 n4")
		c.reportSync(name, false)
	}
	c.requireSets("n0 n3 n4")
}

// The second set has writes that the first lacks, although n0 is a continuous member of all three.
func TestNewSetReplacesNoOther(t *testing.T) {
	c := newClusterWithSpares(t, 1)
	c.expel("n2")
	c.join("n4")
	c.expel("n3")
	c.requireSets("n0 n1 n2", "n0 n1 n3", "n0 n1 n4")
}

func TestListOfSetsHasNoLimit(t *testing.T) {
	c := newClusterWithSpares(t, 0)
	for index := 2; index < 5*maxOptionalSetCount; index++ {
		c.join(fmt.Sprint("n", index+1))
		c.expel(fmt.Sprint("n", index))
		require.Len(t, c.current.Partitions[0].ClosedSets, index-1)
		require.Zero(t, Diagnose(c.current).UnavailablePartitions)
	}
}

func TestRepeatedFaultsOfOneNodeKeepListShort(t *testing.T) {
	for name, repeatFault := range map[string]func(c *testCluster){
		"crashes": func(c *testCluster) {
			c.expel("n2")
			c.join("n2")
		},
		"lateness": func(c *testCluster) {
			c.setDemotion("n2", clustermap.Late)
			c.setDemotion("n2", 0)
		},
	} {
		c := newClusterWithSpares(t, 1)
		for range 50 {
			repeatFault(c)
			require.LessOrEqual(t, len(c.current.Partitions[0].ClosedSets), maxOptionalSetCount+1, name)
		}
	}
}

func TestFailedSubstituteOfLateVoterEndsDeferral(t *testing.T) {
	c := newClusterWithSpares(t, 1)
	c.setDemotion("n2", clustermap.Late)
	c.join("n4")
	require.False(t, c.current.Partitions[0].IsCopying)
	c.expel("n3")
	require.True(t, c.current.Partitions[0].IsCopying)
}

func TestLateVoterDefersNoCopyOfSetOfTwo(t *testing.T) {
	c := newClusterWithSpares(t, 1)
	c.expel("n2", "n3")
	c.runUntilStable()
	c.requireSets("n0 n1")
	c.join("n2", "n3")
	c.setDemotion("n1", clustermap.Late)
	require.Len(t, c.current.Partitions[0].ClosedSets, 2)
	require.True(t, c.current.Partitions[0].IsCopying)
}

func TestRestartOfAllNeedsTwoDisks(t *testing.T) {
	c := newClusterWithSpares(t, 2)
	c.expel("n0", "n1", "n2", "n3", "n4")
	c.join("n0", "n3", "n4")
	c.run(time.Minute)
	c.requireSets("n0 n1 n2")
	waiting := Diagnose(c.current).Waiting
	require.Len(t, waiting, 2)
	require.Contains(t, waiting[0].Advice, "start n1 with its data directory")
	require.Error(t, CheckSafeToStop(c.current, []string{"n0"}))
	require.True(t, HasRoles(c.current, c.findIncarnations("n0")[0]))
	require.NoError(t, CheckSafeToStop(c.current, []string{"n3"}))
	require.ErrorContains(t, CheckSafeToStop(c.current, []string{"n9"}), `"n9" is not a member`)

	c.join("n1")
	require.Zero(t, Diagnose(c.current).UnavailablePartitions)
	c.run(c.config.ReplacementDelay - time.Second)
	c.join("n2")
	c.runUntilStable()
	require.Zero(t, c.fullCopyCount)
}

func TestStatusNamesEmptyDiskUntilItIsDeclaredOrRestarts(t *testing.T) {
	for _, repair := range []func(c *testCluster){
		func(c *testCluster) { c.apply(Input{LostDisks: []string{"n1", "n2"}}) },
		func(c *testCluster) { c.expel("n1"); c.join("n1") },
	} {
		c := newClusterWithSpares(t, 0)
		c.expel(threeNodes...)
		c.join("n0", "n1")
		c.reportSync("n1", true)
		waiting := Diagnose(c.current).Waiting
		require.Len(t, waiting, 2)
		require.Contains(t, waiting[0].Advice, "n1 runs on an empty or old disk")
		require.True(t, BlocksRecovery(c.current, "n1"))
		require.False(t, BlocksRecovery(c.current, "n0"))
		repair(c)
		require.Empty(t, Diagnose(c.current).Waiting)
	}
}

// An operator who follows the advice for one node follows it for the other too.
func TestAdviceStatesRiskOfAllDeclarationsTogether(t *testing.T) {
	for expected, c := range map[string]*testCluster{
		"can lose acknowledged writes of 1 partitions and 0 owner logs, and needs --accept-data-loss": newFormat5Cluster(t, 3, 1),
		"leaves one disk with acknowledged writes of 1 partitions and 0 owner logs":                   newClusterWithSpares(t, 0),
	} {
		c.expel(threeNodes...)
		c.join("n0", "n3")
		waiting := Diagnose(c.current).Waiting
		require.Len(t, waiting, 2)
		for _, awaited := range waiting {
			require.Contains(t, awaited.Advice, expected)
		}
		require.Zero(t, c.current.AssessDeclaration([]string{"n1"}, clustermap.LossIfDiskIsOld))
	}
}

func TestDrainLeavesWithoutCopyUnlessItIsNeededAsSource(t *testing.T) {
	c := newClusterWithSpares(t, 2)
	c.drain("n2")
	drained := c.findIncarnations("n2")[0]
	c.run(time.Second)
	require.False(t, HasRoles(c.current, drained))
	require.False(t, Diagnose(c.current).IsSettled)
	require.Zero(t, c.fullCopyCount)
	require.ErrorContains(t, CheckSafeToStop(c.current, []string{"n1", "n2"}), "too few copies")

	c.expel("n1")
	require.True(t, HasRoles(c.current, drained))
	require.ErrorContains(t, CheckSafeToStop(c.current, []string{"n2"}), "too few copies")
	c.run(time.Second)
	require.False(t, HasRoles(c.current, drained))
}

func TestSubstitutesKeepTriplesDisjoint(t *testing.T) {
	c := newSubsetCluster(t, 24, 8, 256, 2)
	for _, name := range c.listVoterNodes()[:3] {
		c.setDemotion(name, clustermap.Late)
		require.Equal(t, replicaCount-1, c.measureDistribution().maxPeers)
		require.Equal(t, replicaCount, c.countFewestZones())
	}
}

func TestOverloadPostponesMoves(t *testing.T) {
	c := newSettledCluster(t, 3, 1, 64)
	c.apply(Input{Joiners: makeJoiners(3, 3, 1), IsOverloaded: true})
	for range 200 {
		c.apply(Input{IsOverloaded: true})
	}
	require.False(t, slices.ContainsFunc(c.current.Partitions, isMoving))
	c.runUntilStable()
	requireBalanced(t, c, "after the overload")
}

// Either member could stay down after the power cut.
func TestPowerCutOpensNoSetOfTwo(t *testing.T) {
	c := newClusterWithSpares(t, 2)
	c.apply(Input{Removed: c.findIncarnations("n2", "n3", "n4"), RaftQuorumSize: 3})
	c.requireSets("n0 n1 n2")

	c = newClusterWithSpares(t, 0)
	c.apply(Input{Removed: c.findIncarnations("n2"), Unconfirmed: c.findIncarnations("n1")})
	c.apply(Input{Unconfirmed: c.findIncarnations("n1")})
	c.requireSets("n0 n1 n2")
	c.run(time.Second)
	c.requireSets("n0 n1 n2", "n0 n1")
}

func TestOverloadPostponesNoMoveThatAddsZone(t *testing.T) {
	c := newZonedCluster(t, "aabb")
	c.apply(Input{Joiners: []Joiner{{Name: "c0", Zone: "c"}}, IsOverloaded: true})
	for range 400 {
		c.reportSyncs(func() bool { return true })
		c.apply(Input{IsOverloaded: true})
	}
	require.Equal(t, replicaCount, c.countFewestZones())
}
