package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

// measureStartAfterUnconfirmedLead returns the time error after a full restart of two nodes. Before it, the
// leader's clock is a minute ahead, and the follower replicates the log but sends no reading of its clock.
func measureStartAfterUnconfirmedLead(t *testing.T, followerWallError time.Duration) time.Duration {
	c := startSynchronizedCluster(t, 2)
	leader, follower := c.findLeader(), c.listFollowers()[0]
	c.shouldDrop = func(sent *packet) bool {
		return sent.from == follower && (sent.kind == leaseRequestKind || sent.kind == joinRequestKind)
	}
	leader.wallError, follower.wallError = time.Minute, followerWallError
	c.run(15 * time.Second)
	c.crashAllForOutage(10 * time.Minute)
	c.heal()
	c.startAll()
	return c.waitForFirstTime().getTimeError()
}

// T6: only the leader's clock is wrong.
func TestFullRestartIgnoresLeadOfUnconfirmedClock(t *testing.T) {
	timeError := measureStartAfterUnconfirmedLead(t, 0)
	require.Less(t, timeError, time.Second, "no deadline may pass early")
	knownissue.ExpectFailure(t, "K744", func(t knownissue.T) { require.Greater(t, timeError, -3*time.Second) })
}

// T6: the same commits, but the follower's clock is ahead too.
func TestFullRestartSubtractsLeadThatOneClockShowed(t *testing.T) {
	require.InDelta(t, 0, measureStartAfterUnconfirmedLead(t, time.Minute), float64(time.Second))
}

// T6: the clocks tie, and the coordinator whose clock could decide stays absent.
func TestLeaderChangesDoNotExtendWaitForAbsentClock(t *testing.T) {
	c := startFiveCoordinators(t)
	c.crashAllForOutage(time.Minute)
	setWallErrors(c.nodes[:2], 5*time.Second)
	for _, node := range c.nodes[:4] {
		node.start()
	}
	c.waitUntil("a leader", func() bool { return c.findLeader() != nil })
	for range 6 {
		c.run(maxAbsentClockWait / 2)
		c.changeLeader()
	}
	isSynchronized := slices.ContainsFunc(c.listRunning(), (*testNode).isSynchronized)
	c.waitForFirstTime()
	knownissue.ExpectFailure(t, "K745", func(t knownissue.T) { require.True(t, isSynchronized) })
}
