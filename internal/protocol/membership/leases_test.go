package membership

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

func getLastExpulsion(t *testing.T, node *testNode) clustermap.Expulsion {
	expulsions := node.layer.Status().Expulsions
	require.NotEmpty(t, expulsions)
	return expulsions[len(expulsions)-1]
}

// The limits are in simulated time, with fsyncs of 50 ms.
func TestExpulsionDelay(t *testing.T) {
	tests := []struct {
		name              string
		selectFaultyNodes func(*cluster) []*testNode
		limit             time.Duration
	}{
		{"member", func(c *cluster) []*testNode { return c.listPlainMembers()[:1] }, 620 * time.Millisecond},
		{"follower", func(c *cluster) []*testNode { return c.listFollowers()[:1] }, 620 * time.Millisecond},
		{"leader", func(c *cluster) []*testNode { return []*testNode{c.findLeader()} }, 1400 * time.Millisecond},
		{"zone", func(c *cluster) []*testNode { return append(c.listPlainMembers()[:3], c.findLeader()) }, 2 * time.Second},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			c := startCluster(t, 12)
			c.waitUntilPlacedAndStable()
			c.syncLatency = 50 * time.Millisecond
			faultyNodes := test.selectFaultyNodes(c)
			incarnation := faultyNodes[0].self
			for _, faultyNode := range faultyNodes {
				faultyNode.crash()
			}
			survivors := c.listIncarnations()
			require.Less(t, c.waitUntilExpelled(incarnation), test.limit)
			require.Len(t, c.latestMap.Members, len(survivors))
			require.Equal(t, clustermap.ReasonSilent, getLastExpulsion(t, c.listRunning()[0]).Reason)
			c.waitUntilStable()
			require.Equal(t, survivors, c.listIncarnations())
		})
	}
}

func TestShortPauseExpelsNobody(t *testing.T) {
	c := startCluster(t, 5)
	c.syncLatency = 50 * time.Millisecond
	incarnations := c.listIncarnations()
	for range 10 {
		for _, node := range c.nodes {
			node.pause(250 * time.Millisecond)
			c.run(613 * time.Millisecond)
		}
	}
	require.Equal(t, incarnations, c.listIncarnations())
}

func TestStalledLeaderExpelsNobody(t *testing.T) {
	c := startCluster(t, 6)
	incarnations := c.listIncarnations()
	// With its followers stalled too, the leader resumes in the same term. The
	// renewals that were sent in the meantime are lost.
	for _, node := range append(c.listFollowers(), c.findLeader()) {
		node.pause(3 * time.Second)
	}
	c.shouldDrop = func(sent *packet) bool { return sent.kind == messages.LeaseRequestKind }
	c.run(3 * time.Second)
	c.heal()
	c.run(3 * time.Second)
	require.Equal(t, incarnations, c.listIncarnations())
}

func TestExpelledNodeRejoinsAsNewIncarnation(t *testing.T) {
	c := startCluster(t, 7)
	for _, node := range []*testNode{c.listPlainMembers()[0], c.findLeader()} {
		previous := node.self
		c.isolate(node)
		c.waitUntil("the node is expelled", func() bool { return !c.latestMap.IsMember(previous) })
		require.False(t, node.hasLease())
		c.run(time.Second)
		c.heal()
		c.waitUntilStable()
		require.Greater(t, node.self, previous)
	}
}

func TestLeaseOnSlowClockExpiresBeforeExpulsion(t *testing.T) {
	c := newCluster(t, 1, 5, func(config *Config) { config.MaxClockDrift = 0.25 })
	node := c.nodes[4]
	node.hardwareRate = 0.8
	c.startAll()
	c.waitUntilStable()
	c.isolate(node)
	c.waitUntil("the node is expelled", func() bool { return !c.latestMap.IsMember(node.self) })
	require.False(t, node.hasLease())
}

// The slews are chrony's default, the sum of adjtimex's limits, and that with a PPS source.
func TestLeaseExpiresBeforeExpulsionWhileClocksSlew(t *testing.T) {
	for seed, slew := range []float64{1.0 / 12, 0.226, 0.601} {
		c := newCluster(t, uint64(seed), 5, nil)
		for _, node := range c.nodes {
			node.clockRate = 1 + slew
		}
		node := c.nodes[4]
		node.clockRate = 1 - slew
		c.startAll()
		c.waitUntilStable()
		c.isolate(node)
		c.waitUntil("the node is expelled", func() bool { return !c.latestMap.IsMember(node.self) })
		require.False(t, node.hasLease())
	}
}

func TestDelayedGrantCountsFromRequest(t *testing.T) {
	c := startCluster(t, 7)
	node := c.listPlainMembers()[0]
	var delayed *packet
	c.shouldDrop = func(sent *packet) bool {
		if delayed == nil && sent.to == node && sent.kind == messages.LeaseReplyKind {
			delayed = sent
		}
		return delayed != nil && (sent.to == node || sent.from == node)
	}
	c.waitUntil("the node is expelled", func() bool { return !c.latestMap.IsMember(node.self) })
	c.deliver(delayed, c.now)
	c.run(tickInterval)
	require.False(t, node.hasLease())
}

func TestReplacedLeaderGrantsNothing(t *testing.T) {
	c := startCluster(t, 7)
	node := c.listPlainMembers()[0]
	c.isolate(c.findLeader(), node)
	latestExpiry := node.Now().Add(DefaultConfig().LeaseDuration)
	c.waitUntil("the node is expelled", func() bool { return !c.latestMap.IsMember(node.self) })
	require.LessOrEqual(t, node.expiresAt.Monotonic, latestExpiry.Monotonic)
}

func TestReelectedLeaderHonorsLeasesOfInterveningLeader(t *testing.T) {
	c := startCluster(t, 7)
	c.waitUntilPlacedAndStable()
	first, second, node := c.findLeader(), c.listFollowers()[0], c.listPlainMembers()[0]
	first.layer.coordinator.Node.TransferLeader(second.layer.coordinator.Identity.ID)
	c.run(time.Second)
	require.Same(t, second, c.findLeader())
	expiresAt := node.expiresAt
	c.waitUntil("the node renews", func() bool { return node.expiresAt != expiresAt })
	c.isolate(node)
	second.layer.coordinator.Node.TransferLeader(first.layer.coordinator.Identity.ID)
	c.waitUntil("the node is expelled", func() bool { return !c.latestMap.IsMember(node.self) })
	require.Same(t, first, c.findLeader())
	require.False(t, node.hasLease())
}

func TestRenewalThroughAnotherCoordinator(t *testing.T) {
	c := startCluster(t, 7)
	c.run(time.Second)
	node, leader := c.listPlainMembers()[0], c.findLeader()
	c.shouldDrop = func(sent *packet) bool {
		return sent.from == node && sent.to == leader || sent.from == leader && sent.to == node
	}
	c.addNode("zone7").start()
	for range 3000 {
		c.step()
		require.True(t, node.hasLease())
	}
	require.Len(t, node.current.Members, 8)
}

func TestMassSilenceGetsAnotherLeasePeriod(t *testing.T) {
	c := startCluster(t, 8)
	incarnations := c.listIncarnations()
	c.isolate(c.listPlainMembers()[:3]...)
	c.run(700 * time.Millisecond)
	c.heal()
	c.run(2 * time.Second)
	require.Equal(t, incarnations, c.listIncarnations())
}

// requireLastToReturnStays ends the isolation of the other members, and then that of last.
func requireLastToReturnStays(t *testing.T, c *cluster, last *testNode, incarnations []clustermap.Incarnation) {
	t.Helper()
	c.isolate(last)
	c.run(200 * time.Millisecond)
	c.heal()
	c.run(2 * time.Second)
	require.Equal(t, incarnations, c.listIncarnations())
}

func TestLastMemberOfMassSilenceKeepsItsExtension(t *testing.T) {
	c := startCluster(t, 8)
	incarnations, silent := c.listIncarnations(), c.listPlainMembers()[:3]
	c.isolate(silent...)
	c.run(600 * time.Millisecond)
	requireLastToReturnStays(t, c, silent[0], incarnations)
}

// A member's first renewal with a leader is never late, so only the mass silence protects the last one.
func TestLastMemberOfMassSilenceKeepsItsExtensionUnderNewLeader(t *testing.T) {
	c := startCluster(t, 8)
	c.waitUntilPlacedAndStable()
	incarnations, silent, successor := c.listIncarnations(), c.listPlainMembers()[:3], c.listFollowers()[0]
	c.isolate(silent...)
	c.findLeader().layer.coordinator.Node.TransferLeader(successor.layer.coordinator.Identity.ID)
	c.run(600 * time.Millisecond)
	require.Same(t, successor, c.findLeader())
	requireLastToReturnStays(t, c, silent[0], incarnations)
}

func TestLeaseGrowsWithClusterAndNeverShrinks(t *testing.T) {
	c := newCluster(t, 1, 6, func(config *Config) { config.LeaseScalingSize = 4 })
	c.startAll()
	c.waitUntilStable()
	c.findLeader().crash()
	c.waitUntilStable()
	require.Equal(t, DefaultConfig().LeaseDuration*6/4, c.listRunning()[0].layer.GetLeaseDuration())
}

func TestFailedDiskCostsCoordinatorRoleButNotMembership(t *testing.T) {
	c := startCluster(t, 7)
	node, incarnations := c.findLeader(), c.listIncarnations()
	node.layer.SetDiskFailed(true)
	c.run(3 * time.Second)
	require.Equal(t, incarnations, c.listIncarnations())
	require.Equal(t, clustermap.FailedDisk, c.latestMap.FindMember(node.self).Demotion)
	require.Nil(t, c.findLeader().layer.GetRegistry().Coordinators.FindByName(node.name))
	node.layer.SetDiskFailed(false)
	c.waitUntil("the demotion ends", func() bool { return len(c.listDemoted()) == 0 })
	c.waitUntilStable()
}

func TestNewLeaderKeepsDemotionOfFailedDiskUntilFirstRenewal(t *testing.T) {
	c := startCluster(t, 7)
	node := c.listPlainMembers()[0]
	node.layer.SetDiskFailed(true)
	c.waitUntil("the node is demoted", func() bool { return len(c.listDemoted()) == 1 })
	incarnation := node.self
	c.isolate(node)
	c.findLeader().crash()
	c.waitUntil("the node is expelled", func() bool {
		member := c.latestMap.FindMember(incarnation)
		require.True(t, member == nil || member.Demotion.Has(clustermap.FailedDisk))
		return member == nil
	})
}

func TestLogErrorStopsCoordinatingUntilWriteSucceeds(t *testing.T) {
	c := startCluster(t, 5)
	node := c.findLeader()
	node.diskError = errors.New("no space left on device")
	c.addNode("zone5").start()
	c.waitUntil("the node is demoted", func() bool { return slices.Contains(c.listDemoted(), node) })
	require.NotEqual(t, node.name, c.findLeader().name)
	require.True(t, node.hasLease())
	require.ErrorIs(t, node.layer.Status().LogError, node.diskError)

	node.disk, node.diskError = nil, nil
	c.waitUntil("the demotion ends", func() bool { return len(c.listDemoted()) == 0 })
	require.NoError(t, node.layer.Status().LogError)
	node.restartWithDisk(node.disk)
	c.waitUntilStable()
}
