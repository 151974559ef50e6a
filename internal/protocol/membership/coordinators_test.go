package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/member"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

func TestCoordinatorsSpreadOverZones(t *testing.T) {
	c := newCluster(t, 1, 4, nil)
	for _, node := range c.nodes {
		node.zone = "zone0"
	}
	c.startAll()
	c.waitUntilStable()
	c.addNode("zone1")
	c.addNode("zone2")
	c.startAll()
	c.run(2 * time.Second)
	c.waitUntilStable()
	var zones []string
	for _, entry := range c.findLeader().layer.Status().Coordinators {
		zones = append(zones, entry.Zone)
	}
	require.ElementsMatch(t, []string{"zone0", "zone1", "zone2"}, zones)
}

func TestDeadCoordinatorsAreReplaced(t *testing.T) {
	c := startCluster(t, 6)
	for range 4 {
		c.findLeader().crash()
		c.waitUntilStable()
	}
	c.listFollowers()[0].crash()
	c.run(3 * time.Second)
	require.Len(t, c.listRunning()[0].layer.Status().Coordinators, messages.DefaultRaftVoterCount)
	c.startAll()
	c.waitUntilStable()
}

func TestCoordinatorRestarts(t *testing.T) {
	for _, disk := range []string{"current", "old", "empty"} {
		for _, downtime := range []time.Duration{0, 2 * time.Second} {
			for _, nodeCount := range []int{2, 3, 5} {
				t.Run(fmt.Sprintf("%s disk/down %v/%d nodes", disk, downtime, nodeCount), func(t *testing.T) {
					c := startCluster(t, nodeCount)
					oldDisks := map[*testNode][][]byte{}
					for _, node := range c.nodes {
						oldDisks[node] = node.disk
					}
					for round := range 4 {
						node := append(c.listFollowers()[:1], c.findLeader())[round%2]
						previous := node.self
						node.crash()
						c.run(downtime)
						node.restartWithDisk(map[string][][]byte{"current": node.disk, "old": oldDisks[node]}[disk])
						c.waitUntilStable()
						require.Greater(t, node.self, previous)
					}
				})
			}
		}
	}
}

func TestSingleNodeRestarts(t *testing.T) {
	c := startCluster(t, 1)
	c.nodes[0].restartWithDisk(c.nodes[0].disk)
	c.waitUntilStable()
	require.EqualValues(t, 2, c.nodes[0].self)
}

func TestSingleNodeStartsWithOwnAliasAsSeed(t *testing.T) {
	c := newCluster(t, 1, 1, nil)
	node := c.nodes[0]
	node.seeds, c.byAddress["alias:1"] = []string{"alias:1"}, node
	node.start()
	c.waitUntilStable()
}

func TestRemovedCoordinatorReturnsWithoutElection(t *testing.T) {
	c := startCluster(t, 7)
	node, term := c.listFollowers()[0], c.findLeader().layer.Status().Term
	node.crash()
	c.waitUntilStable()
	node.start()
	c.waitUntilStable()
	require.Nil(t, node.layer.coordinator)
	require.Equal(t, term, node.layer.Status().Term)
}

func TestFollowerRestartDoesNotDelayExpulsion(t *testing.T) {
	c := startCluster(t, 20)
	c.run(time.Second) // Until then, the handshakes of 20 new members excuse a silence (M16).
	node := c.listFollowers()[0]
	previous := node.self
	node.crash()
	c.run(300 * time.Millisecond)
	node.start()
	require.Less(t, c.waitUntilExpelled(previous), 400*time.Millisecond)
}

func TestRecoveryNamesAwaitedCoordinator(t *testing.T) {
	c := startCluster(t, 3)
	c.crashAll()
	c.nodes[0].start()
	c.nodes[1].start()
	c.run(3 * time.Second)
	require.Nil(t, c.findLeader())
	require.Equal(t, []string{"node-2"}, c.nodes[0].layer.Status().AwaitedCoordinators)

	c.nodes[2].address = "replacement:1"
	c.nodes[2].restartWithDisk(nil)
	c.waitUntilStable()
}

func TestLogAndStartVectorStayBounded(t *testing.T) {
	const maxEntries, maxRetired = 16, 2
	c := newCluster(t, 1, 5, func(config *Config) { config.MaxLogEntries, config.MaxRetiredStarts = maxEntries, maxRetired })
	c.startAll()
	c.waitUntilStable()
	for range 12 {
		node := c.listFollowers()[0]
		node.restartWithDisk(node.disk)
		c.waitUntilStable()
		node.crash()
		c.waitUntilStable()
		node.start()
		c.waitUntilStable()
	}
	for _, node := range c.nodes {
		require.LessOrEqual(t, len(node.disk), 2*maxEntries)
		require.LessOrEqual(t, node.layer.Stats().RaftLogEntries, maxEntries)
	}
	starts := c.findLeader().layer.coordinator.Identity.Starts
	require.NotZero(t, starts.Pruned.Index)
	require.LessOrEqual(t, len(starts.Starts), maxRetired+messages.DefaultRaftVoterCount)
}

func TestRollingRestartKeepsEveryOtherLease(t *testing.T) {
	for _, nodeCount := range []int{3, 6} {
		c := startCluster(t, nodeCount)
		c.waitUntilPlacedAndStable()
		for _, node := range c.nodes {
			waitWithLeases := func(description string, condition func() bool) time.Duration {
				return c.waitUntil(description, func() bool {
					require.Empty(t, c.filterNodes(func(other *testNode) bool { return other != node && !other.hasLease() }))
					return condition()
				})
			}
			node.layer.Drain()
			waitWithLeases("the node drains", func() bool { return node.current.FindMember(node.self).Draining })
			node.layer.Leave()
			require.False(t, node.hasLease())
			require.Less(t, waitWithLeases("the node has left", node.layer.HasLeft), 250*time.Millisecond)
			require.Equal(t, nodeCount == messages.DefaultRaftVoterCount, node.layer.coordinator != nil, "only a third coordinator without a successor stays one")
			require.False(t, node.layer.isLeader())
			require.Equal(t, clustermap.ReasonLeft, getLastExpulsion(t, node).Reason)
			c.run(time.Second)
			require.Zero(t, node.self)
			node.restartWithDisk(node.disk)
			waitWithLeases("the node is back", node.hasLease)
		}
	}
}

func TestWholeClusterLeaves(t *testing.T) {
	for _, nodeCount := range []int{1, 2, 5} {
		c := startCluster(t, nodeCount)
		for _, node := range c.nodes {
			node.layer.Leave()
		}
		c.waitUntil("every node has left", func() bool {
			for _, node := range c.filterNodes(func(node *testNode) bool { return node.layer.HasLeft() }) {
				node.crash()
			}
			return len(c.listRunning()) == 0
		})
		c.startAll()
		c.waitUntilStable()
		require.Len(t, c.latestMap.Members, nodeCount)
	}
}

func removeNode(c *cluster, caller *testNode, name string, kind clientapi.RemovalKind) error {
	var results []error
	caller.layer.RemoveNode(name, kind, func(err error) { results = append(results, err) })
	c.waitUntil("the removal ends", func() bool { return len(results) > 0 })
	c.run(time.Second)
	require.Len(c.t, results, 1)
	return results[0]
}

func TestRemoveNode(t *testing.T) {
	c := startCluster(t, 7)
	caller, target := c.listPlainMembers()[0], c.listFollowers()[0]
	require.ErrorContains(t, removeNode(c, caller, "", clientapi.RemoveOnly), "name has 0 bytes")
	require.ErrorIs(t, removeNode(c, caller, target.name, clientapi.DeclareDiskLost), clientapi.ErrNodeRunning)
	target.crash()
	require.NoError(t, removeNode(c, caller, target.name, clientapi.RemoveOnly))
	require.Nil(t, c.latestMap.FindMemberByName(target.name))
	c.isolate(caller)
	require.ErrorIs(t, removeNode(c, caller, target.name, clientapi.RemoveOnly), clientapi.ErrRemovalTimeout)
}

func TestLostDiskUnblocksPartition(t *testing.T) {
	c := startCluster(t, 9)
	c.waitUntilPlacedAndStable()
	var lost *testNode
	for _, node := range c.listPlainMembers() {
		if slices.ContainsFunc(c.latestMap.Partitions, func(p *clustermap.Partition) bool { return clustermap.HasReplica(p.Voters, node.self) }) {
			lost = node
		}
	}
	c.crashAll()
	for _, node := range c.nodes {
		if node != lost {
			node.start()
		}
	}
	c.waitUntilStable()
	c.run(5 * time.Second)
	hasReplica, _ := member.InspectReplicas(c.latestMap, &messages.RemovalRequest{Name: lost.name})
	require.True(t, hasReplica)
	require.NoError(t, removeNode(c, c.listRunning()[0], lost.name, clientapi.DeclareDiskLost))
	c.waitUntilPlaced()
}

func TestCheckSafeToStop(t *testing.T) {
	c := startCluster(t, 7)
	status, followers := c.findLeader().layer.Status(), c.listFollowers()
	require.NoError(t, status.CheckSafeToStop(c.latestMap, []string{followers[0].name, followers[1].name, c.listPlainMembers()[0].name}))
	require.ErrorContains(t, status.CheckSafeToStop(c.latestMap, []string{followers[0].name, followers[1].name, followers[2].name}), "leaves 2 of 5")
}
