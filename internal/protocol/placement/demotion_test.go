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
	for demotion, kept := range map[clustermap.Demotion]struct{ homes, writes, data bool }{
		clustermap.Slow:       {data: true},
		clustermap.Saturated:  {data: true},
		clustermap.Late:       {homes: true, data: true},
		persistentlySlow:      {},
		clustermap.Flapping:   {},
		clustermap.SlowDisk:   {homes: true, data: true},
		clustermap.FailedDisk: {homes: true},
		clustermap.BrokenLink: {writes: true, data: true},
	} {
		c := newSettledCluster(t, 6, 2, 96)
		c.setDemotion("n0", demotion)
		require.Equal(t, kept.homes, c.isHome("n0"), "homes move in the same change: %v", demotion.String())
		require.Equal(t, kept.writes, c.countReplicasByName()["n0"] > 0, "sets open in the same change: %v", demotion.String())
		c.run(time.Minute)
		require.Equal(t, kept.data, c.fullCopyCount == 0, demotion.String())
		require.Equal(t, settledHealth, Diagnose(c.current), demotion.String())
		require.Equal(t, demotion, c.current.FindMemberByName("n0").Demotion)

		c.setDemotion("n0", 0)
		c.run(probationFactor * c.config.RebalanceDelay)
		c.runUntilStable()
		requireBalanced(t, c, "after the demotion")
	}
}

// In both clusters the last node is alone in its zone.
func forEachIrreplaceableMember(t *testing.T, run func(c *testCluster, name string)) {
	run(newSettledCluster(t, 3, 1, 8), "n2")
	run(newSettledCluster(t, 5, 2, 8), "n4")
}

func TestOnlySlowMemberIsWorthCopyOrZone(t *testing.T) {
	for _, demotion := range []clustermap.Demotion{clustermap.Late, clustermap.Saturated, clustermap.Flapping} {
		forEachIrreplaceableMember(t, func(c *testCluster, name string) {
			c.setDemotion(name, demotion)
			c.passRetirementDelay()
			require.Equal(t, 8, c.countReplicasByName()[name], demotion.String())
			require.Equal(t, settledHealth, Diagnose(c.current))
		})
	}
	for _, demotion := range []clustermap.Demotion{clustermap.Slow, clustermap.SlowDisk, persistentlySlow, clustermap.FailedDisk} {
		forEachIrreplaceableMember(t, func(c *testCluster, name string) {
			c.setDemotion(name, demotion)
			require.Zero(t, c.countReplicasByName()[name], demotion.String())
			c.runUntilStable()
			health := Diagnose(c.current)
			require.Equal(t, 8, health.ZoneDependentPartitions)
			require.Zero(t, health.UnavailablePartitions)

			c.setDemotion(name, 0)
			c.runUntilStable()
			require.Equal(t, settledHealth, Diagnose(c.current))
		})
	}
}

func TestSlowMemberOfThreeReturnsAfterCrashOfAnother(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		c := newSettledCluster(t, 3, 1, 1)
		c.setDemotion("n2", persistentlySlow)
		c.runUntilStable()
		require.Equal(t, 1, Diagnose(c.current).ToleratedFailures)
		if changesLeader {
			c.changeLeader()
		}
		c.expel("n0")
		c.requireSets("n0 n1", "n1 n2")
	}
}

func TestFlappingMemberOfThreeRegainsItsReplicas(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		c := newSettledCluster(t, 3, 1, 8)
		c.expel("n2")
		c.run(time.Second)
		if changesLeader {
			c.changeLeader()
		}
		c.apply(Input{Joiners: []Joiner{{Name: "n2", Zone: "z2", Demotion: clustermap.Flapping}}})
		c.runUntilStable()
		require.Equal(t, 8, c.countReplicasByName()["n2"], "new leader: %t", changesLeader)
	}
}

func TestCopyDoesNotWaitForDemotedReceiver(t *testing.T) {
	c := newSettledCluster(t, 5, 1, 1)
	c.setDemotion(c.current.Partitions[0].Voters[0].Name, persistentlySlow)
	partition := c.current.Partitions[0]
	receiver := c.current.FindMember(listReceivers(partition.GetCopiedSet(), partition.Voters)[0]).Name
	c.setDemotion(receiver, clustermap.Slow)
	require.Len(t, c.current.Partitions[0].Voters, replicaCount)
	require.NotContains(t, listReplicaNames(c.current.Partitions[0].Voters), receiver)
}

// K24: the third voter has every write, so nothing waits for the slow one.
func TestCrashBesideSlowVoterOpensSetWithoutBoth(t *testing.T) {
	for _, stop := range []func(*testCluster, ...string){(*testCluster).expel, (*testCluster).drain} {
		for _, isDemotedFirst := range []bool{true, false} {
			c := newSettledCluster(t, 5, 1, 1)
			voters := listReplicaNames(c.current.Partitions[0].Voters)
			stopped, slow := voters[0], voters[1]
			if isDemotedFirst {
				c.setDemotion(slow, clustermap.Slow)
			}
			stop(c, stopped)
			c.setDemotion(slow, clustermap.Slow)
			require.ElementsMatch(t, listNames(makeJoiners(0, 5, 1)), append(listReplicaNames(c.current.Partitions[0].Voters), stopped, slow))
			require.Zero(t, Diagnose(c.current).UnavailablePartitions)
		}
	}
}

func TestSlowMemberStaysAsOnlyVoterOfSecondZone(t *testing.T) {
	c := newSettledCluster(t, 5, 2, 1)
	c.setDemotion("n4", persistentlySlow)
	c.expel("n2", "n3")
	require.Contains(t, listReplicaNames(c.current.Partitions[0].Voters), "n4")
}

// Purges wait for as long as a partition has a closed set.
func TestEndlessLatenessIsCopiedAfterRetirementDelay(t *testing.T) {
	c := newSettledCluster(t, 4, 1, 1)
	c.setDemotion(c.current.Partitions[0].Voters[0].Name, clustermap.Late)
	c.run(c.config.RetirementDelay - time.Second)
	require.Zero(t, c.fullCopyCount)
	c.run(2 * time.Second)
	require.Empty(t, c.current.Partitions[0].ClosedSets)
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
