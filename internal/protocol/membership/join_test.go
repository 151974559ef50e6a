package membership

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
	"github.com/roamkv/roamkv/internal/support/find"
)

func TestClusterForms(t *testing.T) {
	for nodeCount, coordinatorCount := range map[int]int{1: 1, 2: 2, 3: 3, 4: 4, 5: 5, 7: 5, 200: 5} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			c := startCluster(t, nodeCount)
			c.waitUntilPlaced()
			status := c.nodes[nodeCount-1].layer.Status()
			require.Len(t, status.Coordinators, coordinatorCount)
			require.Equal(t, c.findLeader().name, status.Leader)
			require.EqualValues(t, nodeCount, c.latestMap.LastIncarnation)
		})
	}
}

func TestEmptyDisksNeverFoundCluster(t *testing.T) {
	c := newCluster(t, 1, 3, nil)
	c.nodes[0].disk = nil
	c.startAll()
	c.run(5 * time.Second)
	require.Nil(t, c.findLeader())
	require.Nil(t, c.latestMap)
	for _, node := range c.nodes {
		require.Empty(t, node.layer.Status().Coordinators)
	}
}

func TestAnyMemberServesAsSeed(t *testing.T) {
	c := startCluster(t, 7)
	joining := c.addNode("zone5")
	joining.seeds = []string{"down:1", "down:2", "down:3", "down:4", c.listPlainMembers()[0].address}
	joining.start()
	c.waitUntilStable()
	require.True(t, joining.hasLease())
}

func TestRestartedNodeRemembersCoordinators(t *testing.T) {
	c := startCluster(t, 7)
	node := c.listPlainMembers()[0]
	previous := node.self
	node.seeds = nil
	node.restartWithDisk(node.disk)
	c.waitUntilStable()
	require.Greater(t, node.self, previous)
}

func TestRetransmittedJoinYieldsOneIncarnation(t *testing.T) {
	c := startCluster(t, 5)
	joining := c.addNode("zone5")
	c.shouldDrop = func(sent *packet) bool {
		return sent.kind == messages.JoinReplyKind && sent.decode(t).(*messages.JoinReply).Incarnation != 0
	}
	joining.start()
	c.waitUntil("the join commits", func() bool { return c.listFollowers()[0].current.FindMemberByName(joining.name) != nil })
	assigned := c.latestMap.LastIncarnation

	leader := c.findLeader()
	leader.layer.Drain()
	c.waitUntil("another node leads", func() bool { return c.findLeader() != nil && c.findLeader() != leader })
	c.heal()
	c.waitUntil("the node has a lease", joining.hasLease)
	require.Equal(t, assigned, joining.self)
}

func TestDelayedJoinOfNodeThatHasLeftIsIgnored(t *testing.T) {
	c := startCluster(t, 7)
	c.waitUntilPlacedAndStable()
	node := c.addNode("zone5")
	var delayed *packet
	c.shouldDrop = func(sent *packet) bool {
		if sent.kind == messages.JoinRequestKind {
			delayed = sent
		}
		return false
	}
	node.start()
	c.waitUntil("the node has a lease", node.hasLease)
	node.layer.Leave()
	c.waitUntil("the node has left", node.layer.HasLeft)
	node.crash()
	lastIncarnation := c.latestMap.LastIncarnation

	c.deliver(delayed, c.now)
	c.run(time.Second)

	require.Equal(t, lastIncarnation, c.latestMap.LastIncarnation)
	node.start()
	c.waitUntil("a new process of the node has a lease", node.hasLease)
}

func TestJoinNeverEvictsLiveHolder(t *testing.T) {
	c := startCluster(t, 3)
	holder := c.listFollowers()[0]
	incarnations, term := c.listIncarnations(), holder.layer.Status().Term
	duplicate := c.addNode(holder.zone)
	duplicate.name = holder.name
	duplicate.start()
	c.waitUntil("the join fails", func() bool { return duplicate.layer.Status().JoinError != nil })
	require.ErrorIs(t, duplicate.layer.Status().JoinError, ErrNameInUse)
	require.ErrorContains(t, duplicate.layer.Status().JoinError, holder.address)
	require.Equal(t, append(incarnations, 0), c.listIncarnations())
	require.Equal(t, term, holder.layer.Status().Term)

	holder.crash()
	c.waitUntilStable()
	require.NoError(t, duplicate.layer.Status().JoinError)
}

func TestAllNodesReturnOnNewAddresses(t *testing.T) {
	for _, hasWipedCoordinator := range []bool{false, true} {
		c := startCluster(t, 6)
		c.waitUntilPlaced()
		seed, coordinator, lastIncarnation := c.listPlainMembers()[0], c.listFollowers()[0], c.latestMap.LastIncarnation
		c.crashAll()
		seed.disk = nil
		if hasWipedCoordinator {
			coordinator.disk = nil
		}
		for _, node := range c.nodes {
			node.address, node.seeds = node.name+":2", []string{seed.name + ":2"}
		}
		c.startAll()
		c.waitUntilStable()
		c.waitUntilPlaced()
		require.Greater(t, c.latestMap.Members[0].Incarnation, lastIncarnation)
	}
}

func TestJoinWaitsAtMaxMembers(t *testing.T) {
	c := newCluster(t, 1, 4, func(config *Config) { config.MaxMembers = 4 })
	c.startAll()
	c.waitUntilStable()
	extra := c.addNode("zone4")
	extra.start()
	c.run(2 * time.Second)
	require.Zero(t, extra.self)
}

func TestLaggingMemberFetchesDeltasOrFullMap(t *testing.T) {
	for _, historyLength := range []int{0, 100} {
		c := newCluster(t, 1, 7, func(config *Config) { config.MaxHistoryChanges = historyLength })
		c.startAll()
		c.waitUntilStable()
		lagging := c.listPlainMembers()[0]
		c.shouldDrop = func(sent *packet) bool { return sent.to == lagging && sent.kind == messages.MapUpdateKind }
		joining := c.addNode("zone5")
		joining.start()
		c.waitUntil("the node joins", joining.hasLease)
		fullMapCount := lagging.layer.Stats().FullMapsInstalled
		c.heal()
		c.waitUntilStable()
		require.Equal(t, historyLength == 0, lagging.layer.Stats().FullMapsInstalled > fullMapCount)
	}
}

func TestFetchMapFromPeerWithoutLeader(t *testing.T) {
	c := startCluster(t, 7)
	lagging, peer := c.listPlainMembers()[0], c.listPlainMembers()[1]
	c.isolate(lagging)
	c.addNode("zone5").start()
	c.waitUntil("the peer is ahead", func() bool { return peer.current.Epoch > lagging.current.Epoch })
	c.isolate(lagging, peer)
	lagging.layer.FetchMap(peer.address, peer.current.Epoch)
	c.waitUntil("the map arrives", func() bool { return lagging.current.Epoch == peer.current.Epoch })
}

func TestMembersForwardMapChanges(t *testing.T) {
	c := newCluster(t, 1, 20, func(config *Config) { config.FanOut = 4 })
	c.startAll()
	c.waitUntilPlacedAndStable()
	leader, directCount := c.findLeader(), 0
	c.shouldDrop = func(sent *packet) bool {
		if sent.from == leader && sent.kind == messages.MapUpdateKind {
			directCount++
		}
		return sent.kind == messages.MapRequestKind
	}
	epoch := c.latestMap.Epoch
	c.listPlainMembers()[0].layer.Drain()
	c.waitUntil("every node has the change", func() bool {
		return len(c.filterNodes(func(node *testNode) bool { return node.current.Epoch == epoch })) == 0
	})
	require.Equal(t, 5, directCount)
}

// startWithoutSyncReports returns a cluster whose first reconfigurations await their sync reports.
func startWithoutSyncReports(t *testing.T) *cluster {
	c := newCluster(t, 1, 7, nil)
	for _, node := range c.nodes {
		node.holdsReports = true
	}
	c.startAll()
	c.waitUntilStable()
	c.waitUntil("partition 0 is placed", func() bool { return c.latestMap.Partitions[0].IsCopying && len(c.latestMap.Partitions[0].Voters) > 0 })
	c.run(time.Second)
	return c
}

func TestSyncReportReachesNewLeader(t *testing.T) {
	c := startWithoutSyncReports(t)
	next := c.latestMap.Partitions[0].Voters
	reporters := c.filterNodes(func(node *testNode) bool { return clustermap.HasReplica(next, node.self) })
	for _, node := range reporters[1:] {
		node.reportSyncs()
	}
	c.run(time.Second)
	require.False(t, c.latestMap.Partitions[0].IsPlaced())

	term := c.findLeader().layer.Status().Term
	c.findLeader().layer.coordinator.Node.TransferLeader(c.listFollowers()[0].layer.coordinator.Identity.ID)
	c.waitUntil("another node leads", func() bool { return reporters[0].layer.Status().Term > term })
	reporters[0].reportSyncs()
	c.waitUntil("the reconfiguration commits", func() bool { return reporters[0].current.Partitions[0].IsPlaced() })
	require.Nil(t, find.First(reporters[0].layer.GetSyncReports(), func(report messages.SyncReport) bool { return report.Partition == 0 }))
}

func TestUnansweredRenewalsDoNotRepeatSyncReports(t *testing.T) {
	c := startWithoutSyncReports(t)
	reporter, reportCount := c.listPlainMembers()[0], 0
	reporter.layer.ReportSync(0, c.latestMap.Partitions[0].ConfigNumber, false)
	for _, follower := range c.listFollowers() {
		follower.pause(3 * time.Second)
	}
	c.run(time.Second)
	c.shouldDrop = func(sent *packet) bool {
		if request, isRenewal := sent.decode(t).(*messages.LeaseRequest); isRenewal {
			reportCount += len(request.Reports)
		}
		return false
	}
	c.run(time.Second)
	require.Zero(t, reportCount)
	c.waitUntil("the report is repeated", func() bool { return reportCount > 0 })
}

// A coordinator's snapshot can be older than the map that its node has fetched.
func TestOlderFullMapIsIgnored(t *testing.T) {
	c := startCluster(t, 3)
	node := c.listFollowers()[0]
	older := node.current
	c.addNode("zone3").start()
	c.waitUntilStable()
	node.layer.InstallFullMap(older, messages.Position{})
	require.Greater(t, node.current.Epoch, older.Epoch)
}
