package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/health"
	"github.com/roamkv/roamkv/internal/protocol/membership/leader"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// reportRoundTrips makes each of observers report 1 ms for every node, but 1 s for the slow ones.
func (c *cluster) reportRoundTrips(observers []*testNode, slow ...*testNode) {
	var report health.Report
	for _, node := range c.nodes {
		delay := time.Millisecond
		if slices.Contains(slow, node) {
			delay = time.Second
		}
		report.RoundTrips = append(report.RoundTrips, health.RoundTrip{Peer: node.self, Delay: delay})
	}
	for _, observer := range observers {
		observer.layer.SetHealth(report)
	}
}

// listDemoted omits the members that are only saturated or late.
func (c *cluster) listDemoted() []*testNode { return c.listDemotedAs(^leader.DetectorReasons) }

func (c *cluster) listDemotedAs(reasons clustermap.Demotion) []*testNode {
	return c.filterNodes(func(node *testNode) bool {
		member := c.latestMap.FindMemberByName(node.name)
		return member != nil && member.Demotion.Has(reasons)
	})
}

func TestDemotionNeedsTwoObserversAndLastingFaultSignal(t *testing.T) {
	c := startCluster(t, 5)
	slow := c.nodes[4]
	c.reportRoundTrips(c.nodes[:1], slow)
	c.run(3 * time.Second)
	require.Empty(t, c.listDemoted())

	for range 5 {
		c.reportRoundTrips(c.nodes, slow)
		c.run(500 * time.Millisecond)
		c.reportRoundTrips(c.nodes)
		c.run(time.Second)
		require.Empty(t, c.listDemoted())
	}
	c.reportRoundTrips(c.nodes[1:], slow)
	c.run(3 * time.Second)
	require.Empty(t, c.listDemoted(), "one observer finds it fast")

	c.reportRoundTrips(c.nodes, slow)
	c.run(1500 * time.Millisecond)
	require.Equal(t, []*testNode{slow}, c.listDemoted())
}

func TestBackoffGrowsWithEachRelapse(t *testing.T) {
	c := startCluster(t, 5)
	for _, expected := range []time.Duration{4 * time.Second, 32 * time.Second, 256 * time.Second, 256 * time.Second} {
		c.reportRoundTrips(c.nodes, c.nodes[4])
		c.waitUntil("the member is demoted", func() bool { return len(c.listDemoted()) == 1 })
		c.reportRoundTrips(c.nodes)
		c.run(expected - time.Second)
		require.Len(t, c.listDemoted(), 1)
		c.run(2 * time.Second)
		require.Empty(t, c.listDemoted())
	}
}

func TestOverloadRestoresNoSlowMember(t *testing.T) {
	c := startCluster(t, 8)
	c.reportRoundTrips(c.nodes, c.nodes[7])
	c.waitUntil("the member is demoted", func() bool { return len(c.listDemoted()) == 1 })
	report := health.Report{RoundTrips: []health.RoundTrip{{Peer: c.nodes[7].self, Delay: 300 * time.Millisecond}}}
	for _, node := range c.nodes[:7] {
		report.RoundTrips = append(report.RoundTrips, health.RoundTrip{Peer: node.self, Delay: 100 * time.Millisecond})
	}
	for _, node := range c.nodes {
		node.layer.SetHealth(report)
	}
	c.run(10 * time.Second)
	require.True(t, c.nodes[0].isClusterOverloaded())
	require.Equal(t, c.nodes[7:], c.listDemoted())
}

// Each is slow only while it has its roles, and the limit is one.
func TestRelapsingMembersStopDisplacingEachOther(t *testing.T) {
	c := startCluster(t, 5)
	var demoted []*testNode
	changeCount := 0
	for range 1200 {
		if current := c.listDemoted(); !slices.Equal(current, demoted) {
			demoted, changeCount = current, changeCount+1
		}
		report := health.Report{}
		for index, node := range c.nodes {
			if report.SyncDelay = time.Millisecond; index >= 3 && !slices.Contains(demoted, node) {
				report.SyncDelay = time.Second
			}
			node.layer.SetHealth(report)
		}
		c.run(100 * time.Millisecond)
	}
	require.LessOrEqual(t, changeCount, 8)
}

func TestDemotionsAreLimited(t *testing.T) {
	c := startCluster(t, 2*leader.DemotionDivisor)
	c.reportRoundTrips(c.nodes, c.listPlainMembers()[:6]...)
	c.run(3*time.Second + health.DefaultConfig().MaxTransientDuration)
	require.Len(t, c.listDemoted(), 5)
}

// D1: a demotion of a few seconds must not cost a copy of all of the member's partitions.
func TestOnlyLastingSlownessCausesCopy(t *testing.T) {
	c := startCluster(t, 7)
	c.reportRoundTrips(c.nodes, c.listPlainMembers()[0])
	c.run(30 * time.Second)
	require.Len(t, c.listDemoted(), 1)
	require.Zero(t, c.countPersistent())
	c.run(5 * time.Second)
	require.Equal(t, 1, c.countPersistent())
}

// D8.
func TestSlownessMustOutlastCopyOfWhatMemberStores(t *testing.T) {
	c := startCluster(t, 7)
	slow := c.listPlainMembers()[0]
	c.reportRoundTrips(c.nodes, slow)
	slow.layer.SetHealth(health.Report{StoredBytes: 500 << 20})
	c.run(48 * time.Second)
	require.Zero(t, c.countPersistent())
	c.run(5 * time.Second)
	require.Equal(t, 1, c.countPersistent())
}

func (c *cluster) countPersistent() int {
	return len(c.filterNodes(func(node *testNode) bool {
		return c.latestMap.FindMemberByName(node.name).Demotion.Has(clustermap.Persistent)
	}))
}

func TestSlowLeaderOfThreeHandsOverAndStaysCoordinator(t *testing.T) {
	c := newCluster(t, 1, 3, nil)
	for _, node := range c.nodes {
		node.zone = "zone0" // Otherwise its zone would need it too.
	}
	c.startAll()
	c.waitUntilStable()
	slow := c.findLeader()
	raftID := slow.layer.Status().RaftID
	c.reportRoundTrips(c.nodes, slow)
	c.run(5 * time.Second)
	require.NotEqual(t, slow.name, c.findLeader().name)
	require.True(t, c.isStable())
	require.Equal(t, raftID, slow.layer.Status().RaftID)

	// It is also promoted again, for lack of a better third.
	c.shouldDrop = func(sent *packet) bool { return sent.from == slow && sent.kind == messages.CoordinatorKind }
	c.waitUntil("it is removed", func() bool { return slow.layer.coordinator == nil })
	c.heal()
	c.waitUntilStable()
}

func TestThreeNodesKeepLeaderAfterCrashBesideFlappingNode(t *testing.T) {
	for name, timing := range map[string]struct{ pause, crashDelay time.Duration }{
		"crash during a pause":     {time.Second, 800 * time.Millisecond},
		"crash after a pause":      {time.Second, 2 * time.Second},
		"crash after a long pause": {6 * time.Second, 7 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3)
			flapping, crashed := c.listFollowers()[0], c.listFollowers()[1]
			flapping.pause(time.Second)
			c.run(2 * time.Second)
			flapping.pause(timing.pause)
			c.run(timing.crashDelay)
			crashed.crash()
			c.waitUntilStable()
		})
	}
}

func TestNodeThatDoesNotHearLeaderIsNotAdmitted(t *testing.T) {
	c := startCluster(t, 7)
	node, leader, lastIncarnation := c.listPlainMembers()[0], c.findLeader(), c.latestMap.LastIncarnation
	node.restartWithDisk(node.disk)
	c.shouldDrop = func(sent *packet) bool { return sent.from == leader && sent.to == node }
	c.run(10 * time.Second)
	require.Equal(t, lastIncarnation, c.latestMap.LastIncarnation)
	c.heal()
	c.waitUntilStable()
}

func TestNodeThatNeverRenewsIsAdmittedWithBackoff(t *testing.T) {
	c := startCluster(t, 7)
	node := c.listPlainMembers()[0]
	node.restartWithDisk(node.disk)
	c.shouldDrop = func(sent *packet) bool { return sent.from == node && sent.kind == messages.LeaseRequestKind }
	lastIncarnation := c.latestMap.LastIncarnation
	c.run(25 * time.Second)
	require.LessOrEqual(t, int(c.latestMap.LastIncarnation-lastIncarnation), 5)
	c.heal()
	c.waitUntilStable()
	require.Equal(t, clustermap.Flapping, c.latestMap.FindMemberByName(node.name).Demotion)
}

func TestOverloadDemotesOnlyExtremeOutlier(t *testing.T) {
	c := startCluster(t, 8)
	for _, outlierDelay := range []time.Duration{500 * time.Millisecond, 5 * time.Second} {
		require.Empty(t, c.listDemoted())
		report := health.Report{RoundTrips: []health.RoundTrip{{Peer: c.nodes[7].self, Delay: outlierDelay}}}
		for _, node := range c.nodes[:7] {
			report.RoundTrips = append(report.RoundTrips, health.RoundTrip{Peer: node.self, Delay: 40 * time.Millisecond})
		}
		for _, node := range c.nodes {
			node.layer.SetHealth(report)
		}
		c.run(3 * time.Second)
	}
	c.run(time.Minute)
	require.Equal(t, c.nodes[7:], c.listDemoted())
	require.Equal(t, clustermap.Slow, c.latestMap.FindMember(c.nodes[7].self).Demotion, "an overload causes no copying")
}

func TestOnlySyncingMemberIsComparedWithEarlierSyncs(t *testing.T) {
	c := startCluster(t, 4)
	for _, node := range c.nodes {
		node.layer.SetHealth(health.Report{SyncDelay: 200 * time.Millisecond})
	}
	c.run(time.Second)
	c.reportRoundTrips(c.nodes[:3])
	c.run(3 * time.Second)
	require.Empty(t, c.listDemoted())
	c.nodes[3].layer.SetHealth(health.Report{SyncDelay: time.Second})
	c.run(3 * time.Second)
	require.Equal(t, c.nodes[3:], c.listDemoted())
}

func TestCrashLoopRegainsRolesOnlyAfterBackoff(t *testing.T) {
	for name, crash := range map[string]func(*testNode){
		"with a watcher":    func(node *testNode) { node.crashWithWatcher()() },
		"without a watcher": (*testNode).crash,
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 7)
			node := c.listPlainMembers()[0]
			requireBackoffs := func(stop func(*testNode), expectedSeconds ...float64) {
				t.Helper()
				for _, expected := range expectedSeconds {
					stop(node)
					node.start()
					c.waitUntil("the node joins", node.hasLease)
					backoff := c.waitUntil("the demotion ends", func() bool { return len(c.listDemoted()) == 0 })
					require.InDelta(t, expected, backoff.Seconds(), 0.5)
				}
			}
			requireBackoffs(crash, 0, 0, 4, 8, 16, 16)
			c.run(2 * time.Minute)
			requireBackoffs(crash, 0, 0, 4)
			requireBackoffs(func(node *testNode) {
				node.layer.Leave()
				c.waitUntil("the node has left", node.layer.HasLeft)
				node.crash()
			}, 0, 0, 0, 0)
		})
	}
}

func TestSoleMemberWithTwoObserversIsComparedWithTheOthers(t *testing.T) {
	for otherDelay, expectedCount := range map[time.Duration]int{time.Second: 0, time.Millisecond: 1} {
		c := startCluster(t, 5)
		for index, observer := range c.nodes[:2] {
			observer.layer.SetHealth(health.Report{RoundTrips: []health.RoundTrip{{Peer: c.nodes[4].self, Delay: time.Second}, {Peer: c.nodes[2+index].self, Delay: otherDelay}}})
		}
		c.run(3 * time.Second)
		require.Len(t, c.listDemoted(), expectedCount, "the others take %v", otherDelay)
	}
}

func TestLeaderForgetsSlowNodeThatHasGone(t *testing.T) {
	c := startCluster(t, 7)
	slow := c.listPlainMembers()[0]
	c.reportRoundTrips(c.nodes, slow)
	c.waitUntil("the member is demoted", func() bool { return len(c.listDemoted()) == 1 })
	slow.crashWithWatcher()()

	c.run((2 + leader.DemotionMemoryFactor) * DefaultConfig().DemotionBackoff)

	require.Zero(t, c.findLeader().layer.getLeader().CountDemotionRecords())
}
