package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

// advanceMap changes the map but no coordinator, and waits for the next checkpoint.
func (c *cluster) advanceMap() {
	member := c.listPlainMembers()[0]
	member.restartWithDisk(member.disk)
	c.waitUntilPlacedAndStable()
	c.run(DefaultConfig().CheckpointInterval + time.Second)
}

// restoreCoordinatorDisks stops a cluster of seven nodes, and gives its five coordinators old
// or empty disks. The harness fails a test in which an epoch gets a second map.
func restoreCoordinatorDisks(t *testing.T, usesFirstDisk bool) (c *cluster, coordinators []*testNode) {
	c = newCluster(t, 1, 7, nil)
	disks := make([][][]byte, clustermap.MaxCoordinatorCount)
	disks[0] = c.nodes[0].disk
	c.startAll()
	c.waitUntilPlacedAndStable()
	coordinators = c.filterNodes(func(node *testNode) bool { return node.layer.coordinator != nil })
	if !usesFirstDisk {
		for index, node := range coordinators {
			disks[index] = node.disk
		}
	}
	c.advanceMap()
	c.crashAll()
	for index, node := range coordinators {
		node.disk = disks[index]
	}
	return c, coordinators
}

func TestOutdatedCoordinatorsElectNoLeaderBesideWitness(t *testing.T) {
	for name, usesFirstDisk := range map[string]bool{"old disks": false, "first and empty disks": true} {
		t.Run(name, func(t *testing.T) {
			c, coordinators := restoreCoordinatorDisks(t, usesFirstDisk)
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

// startForkedCluster runs the outdated coordinators alone for duration.
func startForkedCluster(t *testing.T, duration time.Duration) *cluster {
	c, coordinators := restoreCoordinatorDisks(t, false)
	c.latestMap = nil
	clear(c.mapDigests)
	clear(c.termLeaders)
	for _, node := range coordinators {
		node.start()
	}
	c.run(duration)
	return c
}

func TestForkedLeaderStopsWhenWitnessReturns(t *testing.T) {
	c := startForkedCluster(t, 3*time.Second)
	leader := c.findLeader()
	require.NotNil(t, leader)
	c.startAll()
	c.run(5 * time.Second)
	require.ErrorIs(t, leader.layer.Status().FatalError, ErrOutdatedCoordinators)
	require.False(t, slices.ContainsFunc(c.nodes, (*testNode).hasLease))
}

func TestOutdatedCoordinatorsElectNoLeaderWithoutWitness(t *testing.T) {
	c := startForkedCluster(t, 3*time.Second)
	knownissue.ExpectFailure(t, "K17", func(t knownissue.T) { require.True(t, c.findLeader() == nil) })
}

// The registry renewal must not cost an idle cluster a write on every node.
func TestUnchangedMapGetsNoCheckpoint(t *testing.T) {
	c := startCluster(t, 5)
	c.waitUntilPlacedAndStable()
	known, checkpointEpoch, checkpointCount := &c.nodes[4].layer.discovery.registry, uint64(0), 0
	for index, deadline := known.Index, c.now+4*DefaultConfig().CheckpointInterval; c.now < deadline; c.step() {
		if known.Index != index {
			require.Greater(t, c.latestMap.Epoch, checkpointEpoch)
			index, checkpointEpoch, checkpointCount = known.Index, c.latestMap.Epoch, checkpointCount+1
		}
	}
	require.Positive(t, checkpointCount)
}
