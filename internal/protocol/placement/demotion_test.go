package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

const persistentlySlow = clustermap.Slow | clustermap.Persistent

func (c *testCluster) setDemotion(name string, demotion clustermap.Demotion) {
	c.apply(Input{Demotions: map[clustermap.Incarnation]clustermap.Demotion{c.findIncarnations(name)[0]: demotion}})
}

func (c *testCluster) isHome(name string) bool {
	incarnation := c.findIncarnations(name)[0]
	return slices.ContainsFunc(c.current.Partitions, func(partition *clustermap.Partition) bool { return partition.Home == incarnation })
}

func TestDemotedMemberLosesOnlyAffectedRoles(t *testing.T) {
	for demotion, kept := range map[clustermap.Demotion]struct{ homes, replicas bool }{
		clustermap.Slow:       {replicas: true},
		persistentlySlow:      {},
		clustermap.Flapping:   {},
		clustermap.SlowDisk:   {homes: true, replicas: true},
		clustermap.FailedDisk: {homes: true},
		clustermap.BrokenLink: {replicas: true},
	} {
		c := newSettledCluster(t, 6, 2, 96)
		c.setDemotion("n0", demotion)
		require.Equal(t, kept.homes, c.isHome("n0"), "homes move in the same change: %v", demotion.String())
		c.run(time.Second)
		require.Equal(t, kept.replicas, c.countReplicasByName()["n0"] > 0, demotion.String())
		require.True(t, Diagnose(c.current).IsSettled)
		require.Equal(t, demotion, c.current.FindMemberByName("n0").Demotion)

		c.setDemotion("n0", 0)
		c.runUntilStable()
		requireBalanced(t, c, "after the demotion")
	}
}

func TestSlowMemberKeepsReplicasThatNoOtherCanTake(t *testing.T) {
	// In both clusters the last node is alone in its zone.
	for name, c := range map[string]*testCluster{"n2": newSettledCluster(t, 3, 1, 8), "n4": newSettledCluster(t, 5, 2, 8)} {
		c.setDemotion(name, persistentlySlow)
		c.runUntilStable()
		require.Equal(t, 8, c.countReplicasByName()[name])
		require.Zero(t, c.fullCopyCount)

		c.setDemotion(name, clustermap.Slow|clustermap.FailedDisk)
		require.Equal(t, 8, Diagnose(c.current).DegradedPartitions)
		require.Error(t, CheckSafeToStop(c.current, []string{"n0"}))
		c.runUntilStable()
		require.Zero(t, c.countReplicasByName()[name])
	}
}

func TestDemotedMemberOfThreeRegainsItsReplicas(t *testing.T) {
	for _, demotion := range []clustermap.Demotion{clustermap.Flapping, clustermap.Slow, persistentlySlow} {
		for _, changesLeader := range []bool{false, true} {
			c := newSettledCluster(t, 3, 1, 8)
			c.expel("n2")
			c.run(time.Second)
			if changesLeader {
				c.changeLeader()
			}
			c.apply(Input{Joiners: []Joiner{{Name: "n2", Zone: "z2", Demotion: demotion}}})
			c.runUntilStable()
			require.Equal(t, 8, c.countReplicasByName()["n2"], "%v, new leader: %t", demotion, changesLeader)
		}
	}
}

func TestReconfigurationDoesNotWaitForDemotedMember(t *testing.T) {
	c := newSettledCluster(t, 4, 1, 1)
	voters := listReplicaNames(c.current.Partitions[0].Voters)
	c.expel(voters[0])
	c.setDemotion(voters[1], clustermap.FailedDisk)
	require.Len(t, c.current.Partitions[0].Next, minVoterCount)

	c = newSettledCluster(t, 5, 1, 1)
	c.setDemotion(c.current.Partitions[0].Voters[0].Name, persistentlySlow)
	c.run(c.config.BatchInterval)
	partition := c.current.Partitions[0]
	receiver := c.current.FindMember(listReceivers(partition.Voters, partition.Next)[0]).Name
	c.setDemotion(receiver, persistentlySlow)
	require.Len(t, c.current.Partitions[0].Next, replicaCount)
	require.NotContains(t, listReplicaNames(c.current.Partitions[0].Next), receiver)
}

func TestRestoredMemberOfSubsetCausesNoSecondCopy(t *testing.T) {
	c := newSubsetCluster(t, 24, 8, 256, 2)
	name := c.listVoterNodes()[0]
	heldCount := c.countReplicasByName()[name]
	for range 3 {
		c.setDemotion(name, persistentlySlow)
		c.runUntilStable()
		c.setDemotion(name, 0)
		c.runUntilStable()
	}
	require.Equal(t, heldCount, c.fullCopyCount)
}

func TestReplacedSlowVoterLeavesBeforeItsSuccessorCopies(t *testing.T) {
	c := newSettledCluster(t, 4, 1, 1)
	voters := listReplicaNames(c.current.Partitions[0].Voters)
	c.setDemotion(voters[0], persistentlySlow)
	require.Equal(t, voters[1:], listReplicaNames(c.current.Partitions[0].Next))
	c.run(time.Second)
	require.True(t, Diagnose(c.current).IsSettled)
}

func TestPartitionDoesNotShrinkOntoSlowVoter(t *testing.T) {
	for _, stop := range []func(*testCluster, ...string){(*testCluster).expel, (*testCluster).drain} {
		for _, isDemotedFirst := range []bool{true, false} {
			c := newSettledCluster(t, 4, 1, 1)
			voters := listReplicaNames(c.current.Partitions[0].Voters)
			stopped, slow := voters[0], voters[1]
			if isDemotedFirst {
				c.setDemotion(slow, clustermap.Slow)
			}
			stop(c, stopped)
			c.setDemotion(slow, clustermap.Slow)
			require.ElementsMatch(t, []string{"n0", "n1", "n2", "n3"}, append(listReplicaNames(c.current.Partitions[0].Next), stopped, slow))
			c.run(time.Second)
			require.Contains(t, listReplicaNames(c.current.Partitions[0].Voters), slow, "a slow third copy is better than none")
		}
	}
}

func TestHealthyVotersOfOneZoneDoNotReplaceSlowOne(t *testing.T) {
	c := newSettledCluster(t, 5, 2, 1)
	c.setDemotion("n4", persistentlySlow)
	c.expel("n2", "n3")
	require.Contains(t, listReplicaNames(c.current.Partitions[0].Next), "n4")
}

func TestStopBesideDemotedVoterIsNotSafe(t *testing.T) {
	for _, demotion := range []clustermap.Demotion{clustermap.Slow, clustermap.SlowDisk, clustermap.Flapping} {
		c := newSettledCluster(t, 3, 1, 8)
		c.setDemotion("n2", demotion|clustermap.Persistent)
		c.runUntilStable()
		require.ErrorContains(t, CheckSafeToStop(c.current, []string{"n1"}), `node "n2", which is demoted as `+demotion.String())
		require.NoError(t, CheckSafeToStop(c.current, []string{"n2"}))
		c.join("n3")
		c.runUntilStable()
		require.NoError(t, CheckSafeToStop(c.current, []string{"n1"}))
	}
}
