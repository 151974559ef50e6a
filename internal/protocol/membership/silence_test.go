package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func setBacklogged(nodes []*testNode, isBacklogged bool) {
	for _, node := range nodes {
		node.layer.SetBacklogged(isBacklogged)
	}
}

func (n *testNode) crashAndMeasureExpulsion() time.Duration {
	incarnation := n.self
	n.crash()
	return n.cluster.waitUntilExpelled(incarnation)
}

func TestBacklogExtendsTheWait(t *testing.T) {
	lease := DefaultConfig().LeaseDuration
	for _, isOwnBacklog := range []bool{true, false} {
		c := startCluster(t, 30)
		members := c.listPlainMembers()
		backlogged := members[1:4]
		if isOwnBacklog {
			backlogged = members[:1]
		}
		setBacklogged(backlogged, true)
		c.run(2 * time.Second)
		members[0].pause(3 * time.Second)
		c.requireNoChange(4 * time.Second)

		require.Less(t, members[0].crashAndMeasureExpulsion(), (maxExtensionLeases+2)*lease)
		setBacklogged(c.listRunning(), false)
		c.run((maxExtensionLeases + 1) * lease)
		require.Less(t, members[1].crashAndMeasureExpulsion(), lease*6/5, "a past backlog does not count")
	}
}

func TestBacklogOfFewOthersDoesNotExtendTheWait(t *testing.T) {
	c := startCluster(t, 30)
	members := c.listPlainMembers()
	setBacklogged(members[1:3], true)
	c.run(2 * time.Second)
	require.Less(t, members[0].crashAndMeasureExpulsion(), DefaultConfig().LeaseDuration*6/5)
}

func TestBacklogThatFailureCausesDoesNotExtendTheWait(t *testing.T) {
	c := startCluster(t, 8)
	c.run(time.Second)
	setBacklogged(c.nodes, true)
	require.Less(t, c.listPlainMembers()[0].crashAndMeasureExpulsion(), DefaultConfig().LeaseDuration*6/5)
}

func TestOwnLatenessExtendsTheWait(t *testing.T) {
	c := startCluster(t, 30)
	for _, milliseconds := range []time.Duration{300, 800, 2000} {
		c.listPlainMembers()[0].pause(milliseconds * time.Millisecond)
		c.requireNoChange((milliseconds + 100) * time.Millisecond)
	}
}
