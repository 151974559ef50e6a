package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// crashWithWatcher returns the function that sends the watcher's notice.
func (n *testNode) crashWithWatcher() (sendNotice func()) {
	plan, hasChanged := n.layer.TakeExitPlan()
	require.True(n.cluster.t, hasChanged)
	header, body, err := wire.SplitFrame(plan.Notice)
	require.NoError(n.cluster.t, err)
	notice := NewMessage(header.Kind)
	require.NoError(n.cluster.t, header.Decode(body, notice))
	n.crash()
	return func() {
		for _, address := range plan.Coordinators {
			n.Send(address, notice)
		}
	}
}

// measureExits returns the time from the exits of failedNodes until every map lacks them.
func (c *cluster) measureExits(failedNodes ...*testNode) time.Duration {
	startedAt, incarnations := c.now, c.listIncarnations()
	for _, failedNode := range failedNodes {
		failedNode.crashWithWatcher()()
	}
	survivors := c.listIncarnations()
	for _, incarnation := range incarnations {
		if !slices.Contains(survivors, incarnation) {
			c.waitUntilExpelled(incarnation)
		}
	}
	return c.now - startedAt
}

func TestExitNoticeExpelsWithoutTimeout(t *testing.T) {
	for role, selectFailedNodes := range map[string]func(*cluster) []*testNode{
		"member":              func(c *cluster) []*testNode { return c.listPlainMembers()[:1] },
		"follower":            func(c *cluster) []*testNode { return c.listFollowers()[:1] },
		"leader":              func(c *cluster) []*testNode { return []*testNode{c.findLeader()} },
		"leader and follower": func(c *cluster) []*testNode { return []*testNode{c.findLeader(), c.listFollowers()[0]} },
	} {
		t.Run(role, func(t *testing.T) {
			for seed := range uint64(10) {
				c := newCluster(t, seed, 8, func(config *Config) { config.LargeClusterSize = 5 })
				c.startAll()
				c.waitUntilPlacedAndStable()
				require.Less(t, c.measureExits(selectFailedNodes(c)...), 30*time.Millisecond, "seed %d", seed)
				survivors := c.listIncarnations()
				c.waitUntilStable()
				require.Equal(t, survivors, c.listIncarnations())
			}
		})
	}
}

func TestSimultaneousExitsShareEpoch(t *testing.T) {
	c := startCluster(t, 12)
	c.waitUntilPlacedAndStable()
	epoch := c.latestMap.Epoch
	require.Less(t, c.measureExits(c.listPlainMembers()[:6]...), 15*time.Millisecond)
	require.Equal(t, epoch+2, c.latestMap.Epoch, "the first notice is proposed at once, and the others together")
}

func TestExitNoticeNeedsOnlyOneCoordinator(t *testing.T) {
	c := startCluster(t, 7)
	c.waitUntilPlacedAndStable()
	failedNode, recipient := c.listPlainMembers()[0], c.listFollowers()[0]
	c.shouldDrop = func(sent *packet) bool { return sent.from == failedNode && sent.to != recipient }
	require.Less(t, c.measureExits(failedNode), 15*time.Millisecond)
}

func TestRaceHeartbeatFollowsExitOfLeader(t *testing.T) {
	c := startCluster(t, 5)
	c.waitUntilPlacedAndStable()
	leader := c.findLeader()
	var heartbeats []*packet
	c.shouldDrop = func(sent *packet) bool {
		if sent.from == leader && sent.kind == messages.CoordinatorKind {
			heartbeats = append(heartbeats, sent)
		}
		return false
	}
	c.waitUntil("the leader sends heartbeats", func() bool { return len(heartbeats) >= 2 })
	for _, heartbeat := range heartbeats {
		c.deliver(heartbeat, c.now+stepInterval)
	}
	require.Less(t, c.measureExits(leader), 30*time.Millisecond)
}

func TestRaceFirstCandidateAfterExitIsSilent(t *testing.T) {
	c := newCluster(t, 1, 7, func(config *Config) { config.LargeClusterSize = 5 })
	c.startAll()
	c.waitUntilPlacedAndStable()
	slices.MinFunc(c.listFollowers(), func(a, b *testNode) int {
		return int(a.layer.coordinator.Identity.ID) - int(b.layer.coordinator.Identity.ID)
	}).crash()
	require.Less(t, c.measureExits(c.findLeader()), 70*time.Millisecond)
}

// The restarted process leads while its former incarnation is still a member.
func TestRaceLateExitNoticeMeetsRestartedLeader(t *testing.T) {
	c := startCluster(t, 3)
	c.waitUntilPlacedAndStable()
	restarted := c.findLeader()
	former := restarted.self
	sendNotice := restarted.crashWithWatcher()
	restarted.start()
	c.waitUntil("the coordinator has recovered", func() bool {
		return restarted.layer.coordinator.Node != nil && !restarted.layer.coordinator.IsBlocked()
	})
	restarted.layer.coordinator.ExpediteCampaign()
	c.waitUntil("the restarted node leads", func() bool { return c.findLeader() == restarted })
	require.True(t, c.latestMap.IsMember(former))
	term := restarted.layer.Status().Term

	sendNotice()
	c.waitUntilPlacedAndStable()
	incarnations := c.listIncarnations()
	sendNotice()
	c.run(time.Second)
	require.Equal(t, term, c.findLeader().layer.Status().Term)
	require.Equal(t, incarnations, c.listIncarnations())
}

func TestRaceExitNoticeFromEarlierCreation(t *testing.T) {
	c := startCluster(t, 7)
	running := c.listPlainMembers()[0]
	incarnation := running.self
	running.Send(c.findLeader().address, &messages.ExitNotice{Incarnation: incarnation, Token: running.layer.BuildExitNotice().Token + 1})
	c.run(time.Second)
	require.True(t, c.latestMap.IsMember(incarnation))
}

// R25: the silent members may know that the restarted node's disk cannot be trusted.
func TestNewLeaderAdmitsNoNodeUntilMostMembersHaveRenewed(t *testing.T) {
	c := newCluster(t, 1, 12, func(*Config) {})
	c.startAll()
	c.waitUntilPlacedAndStable()
	restarted := c.findLeader()
	c.shouldDrop = func(sent *packet) bool { return sent.kind == messages.LeaseRequestKind }
	c.measureExits(restarted)
	restarted.start()
	c.run(DefaultConfig().LeaseDuration / 2)
	require.Nil(t, c.latestMap.FindMemberByName(restarted.name))
	c.heal()
	c.waitUntilStable()
}
