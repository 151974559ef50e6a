package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/health"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// starve keeps the node from running for duration, while its watcher reports that.
func (n *testNode) starve(duration time.Duration) {
	c := n.cluster
	n.pause(duration)
	watcher := &testNode{cluster: c, address: "watcher:1"}
	for c.now < n.busyUntil && c.latestMap.IsMember(n.self) {
		for _, entry := range n.layer.GetRegistry().Coordinators {
			watcher.Send(entry.Address, &messages.WatcherNotice{Incarnation: n.self})
		}
		c.run(50 * time.Millisecond)
	}
}

func TestStarvedMemberStaysAcrossElection(t *testing.T) {
	c := startCluster(t, 7)
	incarnations := c.listIncarnations()
	c.listPlainMembers()[0].starve(5 * time.Second)
	c.findLeader().starve(5 * time.Second)
	c.waitUntilStable()
	require.Equal(t, incarnations, c.listIncarnations())
}

func TestStarvedMemberIsExpelledAfterTimeout(t *testing.T) {
	c := startCluster(t, 7)
	timeout, startedAt := DefaultConfig().Health.MaxSilence, c.now
	c.listPlainMembers()[0].starve(2 * timeout)
	require.InDelta(t, timeout, c.now-startedAt, float64(time.Second))
}

func TestResignationOfRecentlyStarvedMemberMustLast(t *testing.T) {
	c := startCluster(t, 7)
	starved := c.listPlainMembers()[0]
	starved.starve(time.Second)
	starved.layer.SetHealth(health.Report{IsInMinority: true})
	c.requireNoChange(DefaultConfig().Health.MaxSilence - time.Second)
	require.Less(t, c.waitUntilExpelled(starved.self), 3*time.Second)
}
