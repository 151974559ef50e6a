package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// starve keeps the node from running for duration, while its watcher reports that.
func (n *testNode) starve(duration time.Duration) {
	c := n.cluster
	n.pause(duration)
	watcher := &testNode{cluster: c, address: "watcher:1"}
	for c.now < n.busyUntil && c.latestMap.IsMember(n.self) {
		for _, entry := range n.layer.discovery.registry.Coordinators {
			watcher.Send(entry.Address, &starvationNotice{Incarnation: n.self})
		}
		c.run(50 * time.Millisecond)
	}
}

func TestStarvedMemberStaysAcrossElection(t *testing.T) {
	c := startCluster(t, 5)
	incarnations := c.listIncarnations()
	c.listPlainMembers()[0].starve(5 * time.Second)
	c.findLeader().starve(5 * time.Second)
	c.waitUntilStable()
	require.Equal(t, incarnations, c.listIncarnations())
}

func TestStarvedMemberIsExpelledAfterTimeout(t *testing.T) {
	c := startCluster(t, 5)
	timeout, startedAt := DefaultConfig().StarvationTimeout, c.now
	c.listPlainMembers()[0].starve(2 * timeout)
	require.InDelta(t, timeout, c.now-startedAt, float64(time.Second))
}

func TestRecentlyStarvedMemberIsNotUnreachableUntilTimeout(t *testing.T) {
	c := startCluster(t, 5)
	starved := c.listPlainMembers()[0]
	starved.starve(time.Second)
	for _, peer := range c.listFollowers() {
		peer.layer.SetUnreachable([]clustermap.Incarnation{starved.self})
	}
	c.requireNoChange(DefaultConfig().StarvationTimeout - time.Second)
	require.Less(t, c.waitUntilExpelled(starved.self), 3*time.Second)
}
