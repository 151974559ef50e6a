package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

func TestNothingCommitsBeforeMajorityHasSynced(t *testing.T) {
	c := startCluster(t, 3)
	c.waitUntilPlacedAndStable()
	for _, follower := range c.listFollowers() {
		follower.syncLatency = time.Second
	}
	epoch := c.latestMap.Epoch
	c.addNode("zone3").start()
	require.GreaterOrEqual(t, c.waitUntil("the join commits", func() bool { return c.latestMap.Epoch > epoch }), time.Second)
}

func TestCoordinatorIsSilentUntilStartNumberIsDurable(t *testing.T) {
	c := startCluster(t, 3)
	restarted, hasSent := c.listFollowers()[0], false
	restarted.syncLatency = 400 * time.Millisecond
	c.shouldDrop = func(sent *packet) bool {
		hasSent = hasSent || sent.from == restarted && sent.kind == messages.CoordinatorKind
		return false
	}
	restarted.restartWithDisk(restarted.disk)
	require.GreaterOrEqual(t, c.waitUntil("it sends", func() bool { return hasSent }), restarted.syncLatency)
}

// A successor waits out the longer leases from when it applies the change (M11).
func TestRaceLeaderGrantsBeforeItHasAppliedLoweredLease(t *testing.T) {
	c := startCluster(t, 6)
	c.waitUntilPlacedAndStable()
	c.findLeader().syncLatency = time.Second
	c.updateParameters(clustermap.Parameters{LeaseDuration: clustermap.MinLeaseDuration})
	member := c.listPlainMembers()[0]
	latestExpiry := member.Now().Monotonic + DefaultConfig().LeaseDuration
	c.run(200 * time.Millisecond)
	require.LessOrEqual(t, member.expiresAt.Monotonic, latestExpiry)
}
