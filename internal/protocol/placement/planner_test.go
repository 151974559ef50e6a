package placement

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// requireSets takes the sorted names in each set of partition 0, oldest first.
func (c *testCluster) requireSets(expected ...string) {
	var actual []string
	for _, set := range c.current.Partitions[0].ListSets() {
		actual = append(actual, strings.Join(listReplicaNames(set.Members), " "))
	}
	require.Equal(c.t, expected, actual)
}

var settledHealth = Health{IsPlaced: true, IsSettled: true, ToleratedFailures: 2}

var threeNodes = []string{"n0", "n1", "n2"}

func TestPlacementWaitsForInitialNodes(t *testing.T) {
	c := newEmptyCluster(t, 3, 4)
	c.join("n0", "n1", "n1")
	c.join("n0")
	c.runUntilStable()
	require.Len(t, c.current.Members, 2)
	require.Equal(t, []string{"2 of the initial 3 nodes have joined; start the others"}, Diagnose(c.current).Warnings)
	require.Error(t, CheckSafeToStop(c.current, []string{"n0"}))
	c.join("n2")
	c.requireSets("n0 n1 n2")
	c.expel("n1", "n2")
	require.False(t, Diagnose(c.current).IsPlaced)
	c.join("n1")
	c.runUntilStable()
	c.requireSets("n0 n1")
}

func TestSingleNodeKeepsOneCopyUntilItGrows(t *testing.T) {
	c := newSettledCluster(t, 1, 1, 4)
	require.Contains(t, Diagnose(c.current).Warnings[0], "one copy")
	c.expel("n0")
	require.Zero(t, c.current.Partitions[0].Home)
	c.join("n0")
	c.run(time.Second)
	require.True(t, Diagnose(c.current).IsSettled)
	c.join("n1")
	c.run(time.Second)
	c.expel("n1")
	c.runUntilStable()
	c.requireSets("n0 n1")
	require.Equal(t, 4, Diagnose(c.current).UnavailablePartitions)
	require.Contains(t, Diagnose(c.current).Waiting[0].Advice, "add another")
}

// R20: in one zone, R19 does not ask for the second voter.
func TestPartitionInOneZoneKeepsTwoVoters(t *testing.T) {
	c := newSettledCluster(t, 3, 3, 1)
	c.expel("n2")
	c.runUntilStable()
	c.expel("n1")
	c.runUntilStable()
	c.requireSets("n0 n1")
}

func TestFormat5PartitionWaitsIfEveryDiskIsLost(t *testing.T) {
	c := newFormat5Cluster(t, 3, 1)
	c.apply(Input{Removed: c.findIncarnations(threeNodes...), LostDisks: threeNodes, Joiners: makeJoiners(3, 3, 1)})
	c.runUntilStable()
	c.requireSets("n0 n1 n2")
	require.Contains(t, Diagnose(c.current).Waiting[0].Advice, "restore a backup")
}

func TestAdviceEscapesNodeName(t *testing.T) {
	require.Contains(t, DescribeEmptyDisk("rack 1;$a"), `roamkv remove rack\ 1\;\$a --disk-lost`)
}

func TestDrainWithNowhereToGoKeepsReplicas(t *testing.T) {
	c := newSettledCluster(t, 3, 1, 8)
	c.drain(threeNodes...)
	c.runUntilStable()
	c.requireSets("n0 n1 n2")
	require.False(t, Diagnose(c.current).IsSettled)
	c.join("n3", "n4")
	c.run(time.Second)
	c.requireSets("n3 n4")
	require.False(t, HasRoles(c.current, 1))
}

func TestRepairVisitsEveryPartitionInSmallBatches(t *testing.T) {
	c := newSettledCluster(t, 5, 1, 256)
	c.config.RepairInterval = time.Minute
	c.changeLeader()
	before := c.current
	for c.now += tickInterval; c.current.Epoch < before.Epoch+2*repairStepCount; c.run(tickInterval) {
		require.True(t, Diagnose(c.current).IsSettled)
		require.Less(t, c.now, 5*time.Minute)
	}
	for id, partition := range c.current.Partitions {
		require.Equal(t, before.Partitions[id].Voters, partition.Voters)
		require.Equal(t, before.Partitions[id].ConfigNumber, partition.CopiedConfigNumber)
	}
}

func TestUncommittedDeltaIsRecomputed(t *testing.T) {
	c := newSettledCluster(t, 5, 1, 16)
	c.expel("n0", "n1")
	c.now += c.config.ReplacementDelay
	c.reportSyncs(func() bool { return true })
	input := Input{Now: c.now + time.Second}
	delta := c.planner.Plan(c.current, input)
	require.NotNil(t, delta)
	require.Equal(t, delta, c.planner.Plan(c.current, input))
}

func TestIdlePlanDoesNotAllocate(t *testing.T) {
	c := newSettledCluster(t, 5, 1, 16)
	require.Zero(t, testing.AllocsPerRun(10, func() { c.planner.Plan(c.current, Input{Now: c.now}) }))
}

// runRandomFaults applies random events, then lets every node return.
func runRandomFaults(t *testing.T, seed uint64) *clustermap.Map {
	random := rand.New(rand.NewPCG(seed, 0))
	nodes := makeJoiners(0, 1+random.IntN(9), 1+random.IntN(3))
	c := newEmptyCluster(t, 1+random.IntN(len(nodes)), 1+random.IntN(48))
	c.current.Settings.NodesPerVoter, c.current.Settings.FormatVersion = uint32(seed%3*2), uint32(5+seed%2)
	c.config.RepairInterval, c.config.MinVoterNodeCount, c.config.RetirementDelay = time.Minute, replicaCount, 5*time.Second
	c.changeLeader()
	for range 150 {
		var input Input
		for range random.IntN(3) {
			joiner := nodes[random.IntN(len(nodes))]
			switch member, choice := c.current.FindMemberByName(joiner.Name), random.IntN(20); {
			case choice == 0:
				input.LostDisks = append(input.LostDisks, joiner.Name)
			case member == nil:
				input.Joiners = append(input.Joiners, joiner)
			case choice < 5:
				input.Removed = append(input.Removed, member.Incarnation)
			case choice < 7:
				input.Draining = append(input.Draining, member.Incarnation)
			case choice < 16:
				input.Demotions = map[clustermap.Incarnation]clustermap.Demotion{member.Incarnation: clustermap.Late >> (choice - 7)}
			}
		}
		c.reportSyncs(func() bool { return random.IntN(3) > 0 })
		switch random.IntN(15) {
		case 0:
			c.changeLeader()
		case 3:
			if seed%4 == 0 && random.IntN(5) == 0 {
				c.raiseFormat()
			}
		case 1:
			c.now += time.Duration(random.IntN(10)) * time.Second
		case 2:
			input.Now = c.now
			c.planner.Plan(c.current, input) // This delta never commits.
			continue
		}
		c.apply(input)
	}

	returned := Input{Joiners: nodes, Demotions: map[clustermap.Incarnation]clustermap.Demotion{}}
	for _, member := range c.current.Members {
		returned.Demotions[member.Incarnation] = 0
		if member.Draining {
			returned.Removed = append(returned.Removed, member.Incarnation)
		}
	}
	c.apply(returned)
	c.run(30 * time.Second)
	return c.current
}

func TestRandomFaultsKeepRulesAndConverge(t *testing.T) {
	for seed := range uint64(600) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			final := runRandomFaults(t, seed)
			require.True(t, Diagnose(final).IsSettled, "%+v", Diagnose(final))
			zones := map[string]bool{}
			for _, member := range final.Members {
				zones[member.Zone] = true
			}
			for _, partition := range final.Partitions {
				voterZones := map[string]bool{}
				for _, replica := range partition.Voters {
					voterZones[replica.Zone] = true
				}
				require.Len(t, voterZones, min(replicaCount, len(zones)))
			}
			if seed%10 == 0 {
				require.Equal(t, final, runRandomFaults(t, seed), "the planner is not deterministic")
			}
		})
	}
}

// R8: only a repair makes the sync mark of an old disk outdated.
func TestElectionsPostponeNoRepair(t *testing.T) {
	for _, partitionCount := range []int{16, 256} {
		for _, termDuration := range []time.Duration{5 * time.Second, 4 * time.Minute} {
			c := newSettledCluster(t, 3, 1, partitionCount)
			c.config.RepairInterval = DefaultConfig().RepairInterval
			for range 2 {
				before := c.current
				for end := c.now + c.config.RepairInterval + 5*time.Second; c.now < end; {
					c.changeLeader()
					c.run(min(termDuration, end-c.now))
				}
				for id, partition := range c.current.Partitions {
					require.Greater(t, partition.CopiedConfigNumber, before.Partitions[id].CopiedConfigNumber, "partition %d of %d, terms of %v", id, partitionCount, termDuration)
				}
			}
		}
	}
}
