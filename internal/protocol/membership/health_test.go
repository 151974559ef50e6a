package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/health"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

func (n *testNode) crashAndMeasureExpulsion() time.Duration {
	incarnation := n.self
	n.crash()
	return n.cluster.waitUntilExpelled(incarnation)
}

// runWithHeartbeats runs for duration or until the node's expulsion, and returns the elapsed time.
func (n *testNode) runWithHeartbeats(duration time.Duration) time.Duration {
	return n.runWithWatcherNotice(&messages.WatcherNotice{Incarnation: n.self, IsHeartbeat: true}, duration)
}

func (n *testNode) runWithWatcherNotice(notice *messages.WatcherNotice, duration time.Duration) time.Duration {
	c, startedAt := n.cluster, n.cluster.now
	watcher := &testNode{cluster: c, address: "watcher:1"}
	for c.now < startedAt+duration && c.latestMap.IsMember(n.self) {
		for _, entry := range n.layer.GetRegistry().Coordinators {
			watcher.Send(entry.Address, notice)
		}
		c.run(60 * time.Millisecond)
	}
	return c.now - startedAt
}

func (n *testNode) isClusterOverloaded() bool {
	assessment, _ := n.layer.GetAssessment()
	return assessment.IsOverloaded
}

// startOverloadedCluster also returns the only member with a watcher.
func startOverloadedCluster(t *testing.T) (*cluster, *testNode) {
	c := startCluster(t, 8)
	node := c.listPlainMembers()[0]
	c.reportRoundTrips(c.nodes, c.nodes...)
	node.runWithHeartbeats(3 * time.Second)
	require.True(t, node.isClusterOverloaded())
	return c, node
}

func TestLostMachineIsExpelledAfterOneLeaseInOverload(t *testing.T) {
	for _, followsElection := range []bool{false, true} {
		c, node := startOverloadedCluster(t)
		if followsElection {
			c.findLeader().layer.coordinator.Node.TransferLeader(c.listFollowers()[0].layer.coordinator.Identity.ID)
			c.run(300 * time.Millisecond)
			require.True(t, node.isClusterOverloaded())
		}
		require.Less(t, node.crashAndMeasureExpulsion(), DefaultConfig().LeaseDuration*6/5)
	}
}

func TestLostMachineIsExpelledAfterOneLeaseAfterItsDemotion(t *testing.T) {
	c := startCluster(t, 8)
	node := c.listPlainMembers()[0]
	c.reportRoundTrips(c.nodes, node)
	c.waitUntil("the member is demoted", func() bool { return len(c.listDemoted()) == 1 })
	node.pause(2 * time.Second)
	require.GreaterOrEqual(t, node.runWithHeartbeats(3*time.Second), 3*time.Second, "its link may delay its renewals")
	require.Less(t, node.crashAndMeasureExpulsion(), DefaultConfig().LeaseDuration*6/5)
}

func TestCutOffMemberIsExpelledWhenOverloadEnds(t *testing.T) {
	c, node := startOverloadedCluster(t)
	c.isolate(node)
	c.reportRoundTrips(c.nodes, node)
	require.Less(t, node.runWithHeartbeats(time.Minute), 3*time.Second)
}

func TestHeartbeatsDoNotExcuseMemberThatReceivesNothingAndResigns(t *testing.T) {
	c, node := startOverloadedCluster(t)
	c.shouldDrop = func(sent *packet) bool { return sent.to == node }
	node.layer.SetHealth(health.Report{IsInMinority: true, FailingLinkCount: 7})
	require.Less(t, node.runWithHeartbeats(time.Minute), 3*DefaultConfig().LeaseDuration)
}

func TestIdleClusterKeepsOneOfTwoSlowDisksDemoted(t *testing.T) {
	c := startCluster(t, 6)
	for _, usualDelay := range []time.Duration{time.Millisecond, 0} {
		for index, node := range c.nodes {
			report := health.Report{SyncDelay: usualDelay}
			if index >= 4 {
				report.SyncDelay = time.Second
			}
			node.layer.SetHealth(report)
		}
		c.run(6 * time.Second)
		require.Len(t, c.listDemoted(), 1)
	}
}

func TestExcusesDoNotAddUp(t *testing.T) {
	c, node := startOverloadedCluster(t)
	startedAt := c.now
	c.isolate(node)
	node.starve(6 * time.Second)
	node.runWithHeartbeats(time.Minute)
	require.InDelta(t, DefaultConfig().Health.MaxSilence, c.now-startedAt, float64(time.Second/2))
}

func TestHeartbeatsExcuseNoSilenceWithoutOverload(t *testing.T) {
	node := startCluster(t, 8).listPlainMembers()[0]
	node.pause(time.Minute)
	require.Less(t, node.runWithHeartbeats(time.Minute), DefaultConfig().LeaseDuration*3/2)
}

// M14: the expulsion must also stay within the 3 s that the manual states for a node that cannot send.
func TestReceivedFramesExcuseSilenceForPeerTimeout(t *testing.T) {
	config, node := DefaultConfig(), startCluster(t, 8).listPlainMembers()[0]
	node.pause(time.Minute)
	elapsed := node.runWithWatcherNotice(&messages.WatcherNotice{Incarnation: node.self, IsHeartbeat: true, IsReceiving: true}, time.Minute)
	require.Greater(t, elapsed, config.Health.PeerTimeout)
	require.Less(t, elapsed, min(config.Health.PeerTimeout+config.LeaseDuration*3/2, 3*time.Second))
}

func TestOverloadExcusesMemberWithoutWatcherForTenLeases(t *testing.T) {
	c, _ := startOverloadedCluster(t)
	node := c.listPlainMembers()[1]
	node.pause(3 * time.Second)
	c.requireNoChange(4 * time.Second)
	require.Less(t, node.crashAndMeasureExpulsion(), 12*DefaultConfig().LeaseDuration)
}

func TestHandshakesAfterManyJoinsExcuseSilence(t *testing.T) {
	c := startCluster(t, 48)
	node := c.listPlainMembers()[0]
	incarnation := node.self
	node.pause(time.Second)
	c.run(5 * time.Second)
	require.True(t, c.latestMap.IsMember(incarnation))
	require.Less(t, node.crashAndMeasureExpulsion(), DefaultConfig().LeaseDuration*3/2)
}

func TestNewLeaderInheritsOverload(t *testing.T) {
	c, _ := startOverloadedCluster(t)
	c.reportRoundTrips(c.nodes)
	successor := c.listFollowers()[0]
	c.findLeader().layer.coordinator.Node.TransferLeader(successor.layer.coordinator.Identity.ID)
	c.run(300 * time.Millisecond)
	require.True(t, successor.layer.getLeader().IsOverloaded())
	c.run(2 * time.Second)
	require.False(t, successor.layer.getLeader().IsOverloaded())
}

func TestMemberThatReceivesNothingIsExpelled(t *testing.T) {
	c := startCluster(t, 7)
	c.run(time.Second)
	node := c.listPlainMembers()[0]
	c.shouldDrop = func(sent *packet) bool { return sent.to == node }
	require.Less(t, c.waitUntil("the member is expelled", func() bool { return !c.latestMap.IsMember(node.self) }), 3*DefaultConfig().LeaseDuration)
	c.run(10 * time.Second)
	require.Len(t, c.latestMap.Members, 6)
}

func TestMemberInMinorityResignsOnceAndRejoinsPromptly(t *testing.T) {
	c := startCluster(t, 8)
	resigning, observer := c.listPlainMembers()[0], c.listPlainMembers()[1]
	resigning.layer.SetHealth(health.Report{IsInMinority: true})
	c.run(20 * time.Second)
	require.EqualValues(t, 1, observer.layer.Stats().Expulsions)
	require.Equal(t, clustermap.ReasonUnreachable, getLastExpulsion(t, observer).Reason)
	require.Nil(t, c.latestMap.FindMemberByName(resigning.name))
	require.Equal(t, c.latestMap.Epoch, resigning.current.Epoch, "it follows the map")

	resigning.layer.SetHealth(health.Report{})
	require.Less(t, c.waitUntilStable(), DefaultConfig().LeaseDuration)
}

// The harness fails a test in which an expelled member holds a lease.
func TestResignationIsWithdrawnOnlyWhileLeaseRunsOut(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]int{100 * time.Millisecond: 0, 350 * time.Millisecond: 1} {
		c := startCluster(t, 8)
		c.waitUntilPlacedAndStable()
		resigning, observer := c.listPlainMembers()[0], c.listPlainMembers()[1]
		resigning.layer.SetHealth(health.Report{IsInMinority: true})
		isRefused := false
		c.shouldDrop = func(sent *packet) bool {
			isRefused = isRefused || sent.to == resigning && sent.kind == messages.LeaseReplyKind && sent.decode(t).(*LeaseReply).Duration == 0
			return isRefused && c.isRaftMessage(sent, raftpb.MsgApp)
		}
		c.waitUntil("the leader has stopped granting", func() bool { return isRefused })
		c.run(delay)
		resigning.layer.SetHealth(health.Report{})
		c.run(200 * time.Millisecond)
		c.heal()
		c.run(2 * time.Second)
		require.EqualValues(t, expectedCount, observer.layer.Stats().Expulsions, delay)
	}
}

func TestResignationsThatAreBriefOrWidespreadExpelNobody(t *testing.T) {
	for resigningCount, duration := range map[int]time.Duration{1: 700 * time.Millisecond, 5: 15 * time.Second} {
		c := startCluster(t, 10)
		for _, isInMinority := range []bool{true, false} {
			for _, node := range c.listPlainMembers()[:resigningCount] {
				node.layer.SetHealth(health.Report{IsInMinority: isInMinority})
			}
			c.requireNoChange(duration)
		}
		c.requireNoChange(time.Second)
	}
}

// A split of two zones and a member with one link leave five of six members without a majority.
func TestOnlyMemberWithMostFailingLinksResigns(t *testing.T) {
	for _, resigningCount := range []int{1, 4} {
		c := startCluster(t, 6)
		worst := c.listPlainMembers()[0]
		others := c.filterNodes(func(node *testNode) bool { return node != worst })[5-resigningCount:]
		for _, node := range others {
			node.layer.SetHealth(health.Report{IsInMinority: true, FailingLinkCount: 3})
		}
		worst.layer.SetHealth(health.Report{FailingLinkCount: 4})
		c.requireNoChange(3 * time.Second)

		worst.layer.SetHealth(health.Report{IsInMinority: true, FailingLinkCount: 4})
		c.waitUntilExpelled(worst.self)
		c.run(500 * time.Millisecond)
		for _, node := range others {
			node.layer.SetHealth(health.Report{FailingLinkCount: 2})
		}
		c.run(3 * time.Second)
		require.Len(t, c.latestMap.Members, 5)
		require.EqualValues(t, 1, c.findLeader().layer.Stats().Expulsions)
	}
}

func TestLeaderThatLacksMostLinksHandsOverOnce(t *testing.T) {
	c := startCluster(t, 6)
	former := c.findLeader()
	former.layer.SetHealth(health.Report{FailingLinkCount: 4})
	c.run(time.Second)
	successor := c.findLeader()
	require.NotEqual(t, former.name, successor.name)

	for _, node := range append(c.listFollowers(), successor) {
		node.layer.SetHealth(health.Report{FailingLinkCount: 4})
		c.run(200 * time.Millisecond)
	}
	for range 30 {
		c.run(100 * time.Millisecond)
		require.Equal(t, successor.name, c.findLeader().name)
	}
}

func TestMemberStaysWhenOnlyEverySecondRenewalArrives(t *testing.T) {
	c := startCluster(t, 7)
	node := c.listPlainMembers()[0]
	c.shouldDrop = func(sent *packet) bool {
		return sent.from == node && sent.kind == messages.LeaseRequestKind && node.layer.Stats().LeaseRequests%2 != 0
	}
	c.requireNoChange(5 * time.Second)
}

func TestReportedMemberIsSuspectedButNotExpelled(t *testing.T) {
	c := startCluster(t, 7)
	reported := c.listPlainMembers()[0]
	incarnation := reported.self
	for _, node := range c.nodes[:3] {
		node.layer.SetHealth(health.Report{Unreachable: []clustermap.Incarnation{incarnation}})
	}
	c.run(3 * time.Second)
	assessment, _ := reported.layer.GetAssessment()
	require.True(t, assessment.IsSuspected)
	require.True(t, c.latestMap.IsMember(incarnation))
	require.LessOrEqual(t, c.nodes[0].layer.Stats().Expulsions, uint64(1))
}

func TestSlowThirdOfMembersIsDemotedAndIsNoOverload(t *testing.T) {
	c := startCluster(t, 12)
	slow := c.listPlainMembers()[:4]
	c.reportRoundTrips(c.nodes, slow...)
	c.reportRoundTrips(slow, c.nodes...)
	c.run(2*time.Second + health.DefaultConfig().MaxTransientDuration) // They are in different zones (D10).
	require.ElementsMatch(t, slow, c.listDemoted())
	require.False(t, c.nodes[0].isClusterOverloaded())
}

func TestSlowDiskDoesNotTakeSlotOfSlowMember(t *testing.T) {
	c := startCluster(t, 5)
	for _, node := range c.nodes {
		node.layer.SetHealth(health.Report{SyncDelay: time.Millisecond})
	}
	c.nodes[3].layer.SetHealth(health.Report{SyncDelay: time.Second})
	c.run(2 * time.Second)
	c.reportRoundTrips(c.nodes[:2], c.nodes[4])
	c.run(2 * time.Second)
	require.Equal(t, c.nodes[3:], c.listDemoted())
}

func TestHighBaselineIsNoOverload(t *testing.T) {
	c := startCluster(t, 5)
	var report health.Report
	for _, node := range c.nodes {
		report.RoundTrips = append(report.RoundTrips, health.RoundTrip{Peer: node.self, Delay: 34 * time.Millisecond, Baseline: 28 * time.Millisecond})
	}
	for _, node := range c.nodes {
		node.layer.SetHealth(report)
	}
	c.run(time.Second)
	require.False(t, c.nodes[0].isClusterOverloaded())
}
