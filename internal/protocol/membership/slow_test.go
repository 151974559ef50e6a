package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

	"github.com/roamkv/roamkv/internal/protocol/membership/coordinator"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// forEachSeed runs test on placed clusters with three and with five coordinators, and two plain members.
func forEachSeed(t *testing.T, test func(t *testing.T, c *cluster)) {
	for nodeCount, configure := range map[int]func(*Config){5: keepThreeCoordinators, 7: nil} {
		for seed := range uint64(10) {
			t.Run(fmt.Sprintf("%d nodes, seed %d", nodeCount, seed), func(t *testing.T) {
				c := newCluster(t, seed, nodeCount, configure)
				c.startAll()
				c.waitUntilPlacedAndStable()
				test(t, c)
			})
		}
	}
}

// requireNoChange runs for duration, in which no election or expulsion may happen.
func (c *cluster) requireNoChange(duration time.Duration) {
	c.t.Helper()
	term, incarnations := c.findLeader().layer.coordinator.Log.Term, c.listIncarnations()
	c.run(duration)
	require.Equal(c.t, incarnations, c.listIncarnations())
	require.NotNil(c.t, c.findLeader())
	require.Equal(c.t, term, c.findLeader().layer.coordinator.Log.Term)
}

func (c *cluster) setRoundTripTime(roundTripTime time.Duration) {
	c.shouldDrop = func(sent *packet) bool {
		if sent.from != sent.to {
			c.deliver(sent, c.now+roundTripTime/2)
		}
		return sent.from != sent.to
	}
}

func TestLeaderIsReplacedOnSlowDisks(t *testing.T) {
	t.Parallel()
	for _, milliseconds := range []time.Duration{200, 300, 700, 1200} {
		forEachSeed(t, func(t *testing.T, c *cluster) {
			c.syncLatency = milliseconds * time.Millisecond
			c.findLeader().crash()
			survivors := c.listIncarnations()
			c.waitUntilStable()
			require.Equal(t, survivors, c.listIncarnations(), "a sync takes %v", c.syncLatency)
			c.requireNoChange(5 * time.Second)
		})
	}
}

func TestClusterFormsOnSlowDisks(t *testing.T) {
	for coordinatorCount, configure := range map[int]func(*Config){3: keepThreeCoordinators, 5: nil} {
		for seed := range uint64(10) {
			c := newCluster(t, seed, 5, configure)
			c.syncLatency = time.Duration(seed+1) * 100 * time.Millisecond
			c.startAll()
			if coordinatorCount > messages.DefaultRaftVoterCount {
				// The two additions take four more changes of the Raft configuration, one after the other.
				c.waitUntil("the last coordinator is added", func() bool { return len(c.nodes[0].layer.Status().Coordinators) == coordinatorCount })
			}
			c.waitUntilPlacedAndStable()
			c.requireNoChange(5 * time.Second)
		}
	}
}

func TestLeaderIsReplacedOverSlowLinks(t *testing.T) {
	t.Parallel()
	for _, milliseconds := range []time.Duration{150, 300, 500, 1000} {
		forEachSeed(t, func(_ *testing.T, c *cluster) {
			c.setRoundTripTime(milliseconds * time.Millisecond)
			former, coordinatorCount := c.findLeader(), len(c.listFollowers())+1
			former.crash()
			c.waitUntil("a new coordinator has replaced the leader", func() bool {
				raftVoters := c.listRunning()[0].layer.GetRegistry().Coordinators.ListRaftVoters()
				return len(raftVoters) == coordinatorCount && raftVoters.FindByName(former.name) == nil && len(c.latestMap.Members) == len(c.nodes)-1
			})
			c.run(2 * time.Second)
			c.requireNoChange(5 * time.Second)
		})
	}
}

func TestOneSlowDiskCostsNoLease(t *testing.T) {
	t.Parallel()
	for role, selectNode := range map[string]func(*cluster) *testNode{
		"leader":   (*cluster).findLeader,
		"follower": func(c *cluster) *testNode { return c.listFollowers()[0] },
		"member":   func(c *cluster) *testNode { return c.listPlainMembers()[0] },
	} {
		forEachSeed(t, func(t *testing.T, c *cluster) {
			slow := selectNode(c)
			slow.syncLatency = 2 * time.Second
			c.listFollowers()[1].crash()
			survivors := c.listIncarnations()
			c.waitUntilStable()
			require.Equal(t, survivors, c.listIncarnations(), role)
			require.NotSame(t, slow, c.findLeader(), role)
		})
	}
}

// A leader whose first round trip outlasts its election timeout steps down. If its
// followers forgot their back-off, one of them would win next and fail alike, for ever.
func TestLeaderThatCommitsNothingResetsNoBackoff(t *testing.T) {
	t.Parallel()
	forEachSeed(t, func(t *testing.T, c *cluster) {
		former := c.findLeader()
		lastTerm := former.layer.coordinator.Log.Term + coordinator.BaseTimeoutCampaignCount + 2
		survivors := c.listFollowers()
		former.crash()
		c.shouldDrop = func(sent *packet) bool {
			return slices.Contains(survivors, sent.to) && sent.to.layer.coordinator.GetRaftState() == raft.StateLeader
		}
		c.waitUntil("several leaders have failed", func() bool {
			return !slices.ContainsFunc(survivors, func(node *testNode) bool {
				return node.layer.coordinator.Log.Term < lastTerm || !node.layer.coordinator.HasLeader()
			})
		})
		for _, node := range survivors {
			require.Greater(t, node.layer.coordinator.GetElectionTimeout(), node.layer.Config.ElectionTimeout)
		}
	})
}
