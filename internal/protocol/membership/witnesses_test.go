package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/membership/member"
)

// advanceMap changes the map but no coordinator.
func (c *cluster) advanceMap() {
	member := c.listPlainMembers()[0]
	member.restartWithDisk(member.disk)
	c.waitUntilPlacedAndStable()
}

// restoreCoordinatorDisks stops a cluster, and gives its five coordinators old or empty disks.
// The harness fails a test in which an epoch gets a second map.
func restoreCoordinatorDisks(t *testing.T, nodeCount, changeCount int, usesFirstDisk bool) (c *cluster, coordinators []*testNode) {
	c = newCluster(t, 1, nodeCount, nil)
	disks := map[*testNode][][]byte{c.nodes[0]: c.nodes[0].disk}
	c.startAll()
	c.waitUntilPlacedAndStable()
	coordinators = c.filterNodes(func(node *testNode) bool { return node.layer.coordinator != nil })
	if !usesFirstDisk {
		for _, node := range coordinators {
			disks[node] = node.disk
		}
	}
	for range changeCount {
		c.advanceMap()
	}
	c.crashAll()
	for _, node := range coordinators {
		node.disk = disks[node]
	}
	return c, coordinators
}

func TestOutdatedCoordinatorsElectNoLeaderBesideWitness(t *testing.T) {
	for name, usesFirstDisk := range map[string]bool{"old disks": false, "first and empty disks": true} {
		t.Run(name, func(t *testing.T) {
			c, coordinators := restoreCoordinatorDisks(t, 7, 1, usesFirstDisk)
			for _, node := range coordinators {
				node.start()
			}
			c.run(DefaultConfig().LeaseDuration)
			c.startAll()
			c.run(5 * time.Second)
			require.Nil(t, c.findLeader())
			require.True(t, coordinators[0].layer.Status().HasOutdatedLogs)
		})
	}
}

// startForkedCluster runs the outdated coordinators alone. They are most members.
func startForkedCluster(t *testing.T, changeCount int) *cluster {
	c, coordinators := restoreCoordinatorDisks(t, 7, changeCount, false)
	c.latestMap = nil
	clear(c.mapDigests)
	clear(c.termLeaders)
	for _, node := range coordinators {
		node.start()
	}
	c.run(3 * time.Second)
	return c
}

func TestForkedLeaderStopsWhenWitnessReturns(t *testing.T) {
	for name, changeCount := range map[string]int{"the fork has the newer registry": 1, "the witness has the newer registry": 8} {
		t.Run(name, func(t *testing.T) {
			c := startForkedCluster(t, changeCount)
			leader := c.findLeader()
			require.NotNil(t, leader)
			c.startAll()
			c.run(5 * time.Second)
			require.ErrorIs(t, leader.layer.Status().FatalError, member.ErrOutdatedCoordinators)
			require.False(t, slices.ContainsFunc(c.nodes, (*testNode).hasLease))
		})
	}
}

func TestOutdatedCoordinatorsElectNoLeaderWithoutWitness(t *testing.T) {
	for name, usesFirstDisk := range map[string]bool{"old disks": false, "first and empty disks": true} {
		for _, nodeCount := range []int{10, 12} {
			t.Run(fmt.Sprint(name, "/", nodeCount), func(t *testing.T) {
				c, coordinators := restoreCoordinatorDisks(t, nodeCount, 1, usesFirstDisk)
				for _, node := range coordinators {
					node.start()
				}
				c.run(5 * time.Second)
				require.Nil(t, c.findLeader())
				require.Equal(t, nodeCount/2+1-len(coordinators), coordinators[0].layer.Status().MissingWitnessCount)
			})
		}
	}
}

func TestRestartAwaitsMostMembersOrTheirReplacements(t *testing.T) {
	c := startCluster(t, 12)
	c.waitUntilPlacedAndStable()
	absent := c.listPlainMembers()[:6]
	c.restartAllExcept(absent...)
	c.run(5 * time.Second)
	require.Nil(t, c.findLeader())
	absent[0].restartWithDisk(nil)
	c.waitUntil("the running nodes have leases", c.hasLeaderAndLeases)
}

func TestRestartOfShrunkClusterAwaitsNoFormerMember(t *testing.T) {
	c := startCluster(t, 12)
	c.waitUntilPlacedAndStable()
	removed := c.listPlainMembers()
	for _, node := range removed {
		node.crash()
	}
	c.waitUntilStable()
	c.restartAllExcept(removed...)
	c.waitUntil("the running nodes have leases", c.hasLeaderAndLeases)
}

// The registry renewal must not cost an idle cluster a write on every node.
func TestUnchangedMapGetsNoCheckpoint(t *testing.T) {
	c := startCluster(t, 5)
	c.waitUntilPlacedAndStable()
	known, checkpointEpoch, checkpointCount := c.nodes[4].layer.GetRegistry(), uint64(0), 0
	for index, deadline := known.Index, c.now+4*DefaultConfig().CheckpointInterval; c.now < deadline; c.step() {
		if known.Index != index {
			require.Greater(t, c.latestMap.Epoch, checkpointEpoch)
			index, checkpointEpoch, checkpointCount = known.Index, c.latestMap.Epoch, checkpointCount+1
		}
	}
	require.Positive(t, checkpointCount)
}
