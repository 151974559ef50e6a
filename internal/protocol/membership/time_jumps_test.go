package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// alternateWallClocks steps the clocks of nodes every 50 ms, which is less than a poll takes (T4).
func (c *cluster) alternateWallClocks(nodes []*testNode, duration time.Duration) {
	wallError := 5 * time.Second
	for deadline := c.now + duration; c.now < deadline; wallError = -wallError {
		setWallErrors(nodes, wallError)
		c.run(50 * time.Millisecond)
	}
}

func TestLeaderWhoseClockKeepsJumpingHandsOver(t *testing.T) {
	c := startSynchronizedCluster(t, 5)
	leader, incarnations := c.findLeader(), c.listIncarnations()

	c.alternateWallClocks([]*testNode{leader}, 3*c.findLeader().layer.Config.LeaseDuration)

	successor := c.findLeader()
	require.True(t, successor != nil && successor != leader)
	require.True(t, successor.layer.getLeader().GetTimeSource().GetCurrent().IsSynchronized())
	require.Less(t, successor.getTimeError().Abs(), timeTolerance)
	require.Equal(t, incarnations, c.listIncarnations())
}

func TestLeaderStaysIfAllClocksKeepJumping(t *testing.T) {
	c := startSynchronizedCluster(t, 5)
	leader := c.findLeader()
	term := leader.layer.coordinator.Log.Term

	c.alternateWallClocks(c.nodes, 5*time.Second)

	require.Equal(t, term, leader.layer.coordinator.Log.Term)
}

func TestLeaderStaysAfterSeparateJumps(t *testing.T) {
	c := startSynchronizedCluster(t, 5)
	leader := c.findLeader()
	term := leader.layer.coordinator.Log.Term

	for range 20 {
		leader.wallError += 5 * time.Second
		c.run(time.Second)
	}

	require.Equal(t, term, leader.layer.coordinator.Log.Term)
}

// T3, T4: a hypervisor hides the suspend from the kernel, and it ends before the lease does.
func TestShortSuspendMovesNoDeadline(t *testing.T) {
	for _, duration := range []time.Duration{30 * time.Millisecond, 200 * time.Millisecond} {
		c := startSynchronizedCluster(t, 6)
		for _, node := range []*testNode{c.listPlainMembers()[0], c.findLeader()} {
			node.suspend(duration)
			c.run(duration)
			c.runWithTimeError(time.Second, 0, timeTolerance)
		}
	}
}
