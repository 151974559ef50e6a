package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/coordinator"
	"github.com/roamkv/roamkv/internal/protocol/membership/member"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// createClusterAgain replaces the node's disk with that of a bootstrap node, whose
// settings differ from those of the first cluster.
func (n *testNode) createClusterAgain(nodeCount uint32) {
	n.crash()
	names := n.cluster.listFirstNames(int(nodeCount))
	if !slices.Contains(names, n.name) {
		names[0] = n.name
	}
	settings := clustermap.Settings{ClusterID: testClusterID, PartitionCount: 4, InitialNodeCount: nodeCount, FirstHomeTerm: 1}
	require.NoError(n.cluster.t, CreateCluster(n.newConfig(), settings, names, n))
}

func TestCreationValidatesFirstCoordinators(t *testing.T) {
	require.NoError(t, ValidateFirstCoordinators(nil, "a", 1))
	require.NoError(t, ValidateFirstCoordinators([]string{"b", "a"}, "a", 2))
	require.NoError(t, ValidateFirstCoordinators([]string{"a", "b", "c"}, "a", 240))
	for _, names := range [][]string{nil, {"a", "b"}, {"a", "b", "b"}, {"b", "c", "d"}, {"a", "b", ""}, {"a", "b", "c", "d"}} {
		require.Error(t, ValidateFirstCoordinators(names, "a", 4), "%q", names)
	}
}

func TestClusterFormsOnlyWithItsFirstCoordinators(t *testing.T) {
	c := newCluster(t, 1, 5, nil)
	for _, index := range []int{0, 1, 3, 4} {
		c.nodes[index].start()
	}
	c.run(5 * time.Second)
	require.Nil(t, c.findLeader())
	require.Equal(t, []string{"node-2"}, c.nodes[0].layer.Status().AwaitedCoordinators)
	c.startAll()
	c.waitUntilStable()
	require.EqualValues(t, clustermap.UsualCoordinatorCount, c.findLeader().layer.GetRegistry().LastID, "a first coordinator was replaced")
}

// Nothing but their names distinguishes the new nodes from the initial ones.
func TestBootstrapNodeOnFirstDiskDoesNotForkCluster(t *testing.T) {
	for _, nodeCount := range []int{2, 3, 5} {
		for _, seeds := range [][]string{nil, {"node-1:1"}, {"new-0:1", "new-1:1"}} {
			c := newCluster(t, 1, nodeCount, nil)
			bootstrapNode, firstDisk := c.nodes[0], c.nodes[0].disk
			c.startAll()
			c.waitUntilStable()
			lastIncarnation := c.latestMap.LastIncarnation
			var otherNames []string
			for _, node := range c.nodes[1:] {
				otherNames = append(otherNames, node.name)
			}
			c.crashAll()
			bootstrapNode.seeds = seeds
			bootstrapNode.restartWithDisk(firstDisk)
			for index := range nodeCount {
				added := c.addNode("new")
				added.address, added.seeds = fmt.Sprintf("new-%d:1", index), []string{bootstrapNode.address}
				added.start()
			}
			c.run(10 * time.Second)
			require.Nil(t, c.findLeader())
			require.Equal(t, otherNames, bootstrapNode.layer.Status().AwaitedCoordinators)

			c.startAll()
			c.waitUntilStable()
			require.Greater(t, bootstrapNode.self, lastIncarnation)
		}
	}
}

// Each image of the bootstrap node's disk is restored at each later moment of the
// cluster's creation. The harness checks that no epoch gets two maps.
func TestBootstrapNodeOnAnyEarlyDiskDoesNotForkCluster(t *testing.T) {
	t.Parallel()
	const interval, duration = 20 * time.Millisecond, 400 * time.Millisecond
	for savedAt := time.Duration(0); savedAt < duration; savedAt += interval {
		for restoredAt := savedAt; restoredAt < duration; restoredAt += interval {
			c := newCluster(t, 1, 3, nil)
			bootstrapNode := c.nodes[0]
			c.startAll()
			c.run(savedAt)
			oldDisk := bootstrapNode.disk
			c.run(restoredAt - savedAt)
			bootstrapNode.restartWithDisk(oldDisk)
			c.waitUntilStable()
		}
	}
}

func TestOneNodeClusterAdmitsNoOtherNode(t *testing.T) {
	c := startCluster(t, 1)
	added := c.addNode("zone1")
	added.start()
	c.run(5 * time.Second)
	require.Len(t, c.latestMap.Members, 1)
	require.ErrorIs(t, added.layer.Status().JoinError, member.ErrOneNodeCluster)
}

func TestSoleRaftVoterWithSeedsDoesNotRunAlone(t *testing.T) {
	c := newCluster(t, 1, 1, nil)
	bootstrapNode := c.nodes[0]
	bootstrapNode.seeds = []string{c.addNode("zone1").address}
	c.startAll()
	c.run(5 * time.Second)
	require.Nil(t, c.findLeader())
	require.True(t, bootstrapNode.layer.Status().RefusesToRunAlone)
}

// An earlier release wrote such a first disk for clusters of any size.
func TestSoleRaftVoterOfSeveralNodesDoesNotRunAlone(t *testing.T) {
	c := newCluster(t, 1, 1, nil)
	bootstrapNode, config := c.nodes[0], c.nodes[0].newConfig()
	settings := clustermap.Settings{ClusterID: testClusterID, PartitionCount: 4, InitialNodeCount: 3, FirstHomeTerm: 1}
	bootstrapNode.restartWithDisk(coordinator.EncodeBootstrapRecords(coordinator.NewBootstrapState(&config, settings, nil)))
	c.run(5 * time.Second)
	require.Nil(t, c.findLeader())
}

// Another coordinator has adopted the first creation's snapshot, but no entry follows it.
func TestRaceSecondCreationPrecedesFirstElection(t *testing.T) {
	c := newCluster(t, 1, 3, nil)
	c.startAll()
	c.waitUntil("another coordinator has recovered", func() bool { return c.nodes[1].layer.Status().RaftID != 0 })
	c.nodes[0].createClusterAgain(3)
	c.startAll()
	c.waitUntilStable()
	require.Len(t, c.nodes[0].current.Partitions, 8)
}

func TestSecondBootstrapNodeCausesNoElection(t *testing.T) {
	c := startCluster(t, 6)
	node, term := c.listPlainMembers()[0], c.findLeader().layer.Status().Term
	node.createClusterAgain(3)
	node.start()
	for _, other := range c.nodes[:messages.DefaultRaftVoterCount] {
		node.layer.ObserveAddress(other.name, other.address, node.Now().Monotonic)
	}
	// Discovery would otherwise end its recovery before its first request.
	c.shouldDrop = func(sent *packet) bool { return sent.from == node && sent.kind != messages.CoordinatorKind }
	c.run(time.Second)
	c.heal()
	c.waitUntilStable()
	require.Equal(t, term, c.findLeader().layer.Status().Term)
}

// The harness checks that no epoch gets two maps.
func TestSecondCreationJoinsExistingCluster(t *testing.T) {
	const nodeCount = 4
	for index := range nodeCount {
		for _, initialNodeCount := range []uint32{1, 3} {
			for _, isOutage := range []bool{false, true} {
				c := startCluster(t, nodeCount)
				c.waitUntilPlacedAndStable()
				if isOutage {
					c.crashAll()
				}
				node := c.nodes[index]
				node.createClusterAgain(initialNodeCount)
				c.startAll()
				c.waitUntilStable()

				require.Len(t, node.current.Partitions, 8)
				require.NoError(t, node.layer.Status().JoinError)
				if coordinator := node.layer.coordinator; coordinator != nil {
					require.Equal(t, node.name, node.layer.GetRegistry().Coordinators.FindByID(coordinator.Identity.ID).Name)
				}
			}
		}
	}
}

func TestCreationOnEveryNodeStartsNoCluster(t *testing.T) {
	c := newCluster(t, 1, 3, nil)
	for _, node := range c.nodes {
		node.createClusterAgain(3)
	}
	c.startAll()
	c.run(5 * time.Second)
	require.Nil(t, c.latestMap)
	for _, node := range c.nodes {
		require.ErrorIs(t, node.layer.Status().JoinError, coordinator.ErrCreatedTwice)
	}
}

func TestBootstrapNodeThatKnowsOfAnotherCreationDoesNotStart(t *testing.T) {
	c := newCluster(t, 1, 4, nil)
	first, second := c.nodes[0], c.nodes[3]
	second.createClusterAgain(3)
	first.start()
	second.start()
	c.waitUntil("the bootstrap nodes meet", func() bool { return first.layer.Status().JoinError != nil })
	second.crash()
	c.nodes[1].start()
	c.nodes[2].start()
	c.waitUntil("the others have a leader", func() bool {
		require.Zero(t, first.layer.Status().RaftID)
		return c.findLeader() != nil
	})
}
