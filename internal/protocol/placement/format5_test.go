package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

func newFormat5Cluster(t *testing.T, nodeCount, partitionCount int) *testCluster {
	c := newEmptyCluster(t, nodeCount, partitionCount)
	c.current.Settings.FormatVersion = 5
	c.apply(Input{Joiners: makeJoiners(0, nodeCount, 1)})
	c.runUntilStable()
	c.fullCopyCount = 0
	return c
}

func (c *testCluster) raiseFormat() {
	settings := c.current.Settings
	settings.FormatVersion = wire.Version
	c.current = mustApply(c.current, &clustermap.Delta{BaseEpoch: c.current.Epoch, Settings: &settings})
}

func (c *testCluster) requireReplicas(voters, next []string) {
	partition := c.current.Partitions[0]
	require.Equal(c.t, voters, listReplicaNames(partition.Voters))
	require.Equal(c.t, next, listReplicaNames(partition.Next))
}

func TestFormat5RecoveryWaitsForEveryDisk(t *testing.T) {
	c := newFormat5Cluster(t, 3, 1)
	c.expel("n2")
	c.expel("n1")
	c.join("n1", "n3")
	c.runUntilStable()
	c.requireReplicas(threeNodes, nil)
	waiting := Diagnose(c.current).Waiting
	require.Len(t, waiting, 1)
	require.Equal(t, "n2", waiting[0].Node)
	require.Contains(t, waiting[0].Advice, "declare its disk lost")
	require.Error(t, CheckSafeToStop(c.current, []string{"n1"}))
	require.True(t, HasRoles(c.current, c.findIncarnations("n1")[0]))
	require.NoError(t, CheckSafeToStop(c.current, []string{"n3"}))
	require.ErrorContains(t, CheckSafeToStop(c.current, []string{"n9"}), `"n9" is not a member`)

	c.apply(Input{LostDisks: []string{"n2"}})
	require.ElementsMatch(t, c.findIncarnations("n0", "n1"), c.current.Partitions[0].RecoverySources)
	c.expel("n1")
	c.requireReplicas(threeNodes, nil)
	c.join("n1")
	c.runUntilStable()
	c.requireReplicas([]string{"n0", "n1", "n3"}, nil)
}

func TestFormat5StaleAndBlockedReportsDoNotCommit(t *testing.T) {
	c := newFormat5Cluster(t, 3, 1)
	c.expel(threeNodes...)
	c.join(threeNodes...)
	partition := c.current.Partitions[0]
	for _, replica := range partition.Next {
		c.planner.RecordSync(c.current, replica.Incarnation, 0, partition.ConfigNumber-1, false)
		c.planner.RecordSync(c.current, replica.Incarnation, 0, partition.ConfigNumber, true)
		c.planner.RecordSync(c.current, replica.Incarnation, 1, partition.ConfigNumber, false)
		c.planner.RecordSync(c.current, replica.Incarnation+100, 0, partition.ConfigNumber, false)
		c.planner.RecordSync(c.current, partition.Next[0].Incarnation, 0, partition.ConfigNumber, false)
	}
	for range 10 {
		c.apply(Input{})
	}
	require.Equal(t, partition.CopiedConfigNumber, c.current.Partitions[0].CopiedConfigNumber)
	require.ElementsMatch(t, partition.RecoverySources, c.current.Partitions[0].BlockingSources)
}

func TestFormat5StatusNamesBlockingSourcesUntilTheyAreDeclaredOrRestart(t *testing.T) {
	c := newFormat5Cluster(t, 3, 1)
	c.expel(threeNodes...)
	c.join(threeNodes...)
	for _, source := range c.findIncarnations("n0", "n1") {
		c.planner.RecordSync(c.current, source, 0, c.current.Partitions[0].ConfigNumber, true)
	}
	c.apply(Input{})
	c.apply(Input{})
	require.Len(t, Diagnose(c.current).Waiting, 2)
	c.apply(Input{LostDisks: []string{"n0"}})
	waiting := Diagnose(c.current).Waiting
	require.Len(t, waiting, 1)
	require.Contains(t, waiting[0].Advice, "roamkv remove n1 --disk-lost")

	c.expel("n1")
	c.join("n1")
	require.Empty(t, Diagnose(c.current).Waiting)
}

func TestFormat5TwoFailuresInSuccession(t *testing.T) {
	c := newFormat5Cluster(t, 3, 1)
	c.expel("n2")
	c.requireReplicas(threeNodes, []string{"n0", "n1"})
	require.Error(t, CheckSafeToStop(c.current, []string{"n0"}))
	c.run(time.Second)
	c.join("n3")
	c.requireReplicas([]string{"n0", "n1"}, nil)
	c.expel("n1")
	c.requireReplicas([]string{"n0", "n1"}, []string{"n0", "n3"})
	require.Error(t, CheckSafeToStop(c.current, []string{"n3"}))
}

func TestFormat5RollCopiesNothing(t *testing.T) {
	c := newFormat5Cluster(t, 9, 64)
	for _, name := range listNames(makeJoiners(0, 9, 1)) {
		require.NoError(t, CheckSafeToRestart(c.current, []string{name}))
		c.drain(name)
		c.run(time.Second)
		require.False(t, HasRoles(c.current, c.findIncarnations(name)[0]))
		c.expel(name)
		c.run(3 * time.Second)
		c.join(name)
		c.run(time.Second)
		require.Equal(t, Health{IsPlaced: true, IsSettled: true, ToleratedFailures: 1}, Diagnose(c.current))
	}
	require.Zero(t, c.fullCopyCount)
}

// Two voters would have every write on the slow one.
func TestFormat5StopBesideSlowVoterIsNotSafe(t *testing.T) {
	c := newFormat5Cluster(t, 5, 1)
	voters := listReplicaNames(c.current.Partitions[0].Voters)
	c.setDemotion(voters[0], clustermap.Slow)
	c.run(time.Second)
	c.requireReplicas(voters, nil)
	require.ErrorContains(t, CheckSafeToStop(c.current, voters[1:2]), "demoted as slow")
}

// R7: existing writes are on only two voters until the partition has been copied.
func TestConversionIsPacedAndPrecedesNewGuarantee(t *testing.T) {
	const partitionCount = 64
	c := newFormat5Cluster(t, 6, partitionCount)
	c.raiseFormat()
	require.False(t, Diagnose(c.current).IsSettled)
	for roundCount := 0; !Diagnose(c.current).IsSettled; roundCount++ {
		require.Less(t, roundCount, 100)
		require.Equal(t, 1, Diagnose(c.current).ToleratedFailures)
		c.run(c.config.BatchInterval)
		copyingCount := 0
		for _, partition := range c.current.Partitions {
			require.True(t, partition.HasSets)
			copyingCount += countIf(partition.IsCopying)
		}
		require.LessOrEqual(t, copyingCount, partitionCount/maxMovingFraction)
	}
	require.Equal(t, settledHealth, Diagnose(c.current))
	require.Zero(t, c.fullCopyCount)
}

func TestConversionContinuesInOverload(t *testing.T) {
	c := newFormat5Cluster(t, 6, 64)
	c.raiseFormat()

	for range 100 {
		c.now += c.config.BatchInterval
		c.reportSyncs(func() bool { return true })
		c.apply(Input{IsOverloaded: true})
	}

	require.Equal(t, settledHealth, Diagnose(c.current))
}

// A second failure would block a set of format 5.
func TestFailureDuringConversionIsCopiedAtOnce(t *testing.T) {
	c := newFormat5Cluster(t, 6, 64)
	c.raiseFormat()
	c.expel("n0")
	require.Zero(t, Diagnose(c.current).UnavailablePartitions)
	for _, partition := range c.current.Partitions {
		require.True(t, partition.IsCopying || !partition.NamesNode("n0"))
	}
}

// A process seems continuous even if another has run in its place, and its disk is then outdated.
func TestFormat5BlockedRecoveryTakesFurtherSource(t *testing.T) {
	c := newFormat5Cluster(t, 3, 1)
	processes := c.findIncarnations("n0", "n1")
	c.expel(threeNodes...)
	c.apply(Input{Joiners: []Joiner{{Name: "n0", Zone: "z0", Process: processes[0]}, {Name: "n1", Zone: "z1", Process: processes[1]}}})
	c.reportSync("n1", true)
	c.join("n2")
	require.Len(t, c.current.Partitions[0].RecoverySources, 3)
}
