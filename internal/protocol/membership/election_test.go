package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/membership/coordinator"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// largeNodeCount has a size factor of 3.
const largeNodeCount = 251

func TestRepeatedCampaignsRaiseElectionTimeoutOnlyInLargeCluster(t *testing.T) {
	base, leaseScale := DefaultConfig().ElectionTimeout, largeNodeCount/float64(DefaultConfig().LeaseScalingSize)
	for nodeCount, expectedFactor := range map[int]float64{5: 1, largeNodeCount: 3 * leaseScale} {
		c := startCluster(t, nodeCount)
		follower := c.listFollowers()[0]
		follower.layer.coordinator.ForgetCampaigns()
		c.isolate(follower)
		c.run(4 * time.Second)
		require.InEpsilon(t, expectedFactor*float64(base), float64(follower.layer.coordinator.GetElectionTimeout()), 0.01)
	}
}

func TestLargeClusterWithoutLeaderSeldomAsksForOne(t *testing.T) {
	c := startCluster(t, largeNodeCount)
	coordinators := append(c.listFollowers(), c.findLeader())
	discoveryCount := 0
	c.shouldDrop = func(sent *packet) bool {
		isFromCoordinator := slices.Contains(coordinators, sent.from)
		if !isFromCoordinator && sent.kind == new(messages.DiscoveryMessage).Kind() {
			discoveryCount++
		}
		return isFromCoordinator
	}
	c.run(1500 * time.Millisecond)
	require.Less(t, discoveryCount, largeNodeCount)
	c.heal()
	c.waitUntilStable()
}

func TestEveryFollowerContactsEveryMember(t *testing.T) {
	c := startCluster(t, 30)
	counts := map[[2]*testNode]int{}
	c.shouldDrop = func(sent *packet) bool {
		counts[[2]*testNode{sent.from, sent.to}]++
		return false
	}
	c.run((coordinator.KeepaliveCycleLeases + 1) * DefaultConfig().LeaseDuration)
	for _, follower := range c.listFollowers() {
		for _, member := range c.listPlainMembers() {
			require.Contains(t, []int{1, 2}, counts[[2]*testNode{follower, member}])
		}
	}
}

// M2: on starved processors, every leader is late.
func TestLeadersThatAreOnlyLateStopCausingElections(t *testing.T) {
	const lateness, period, periodCount = 700 * time.Millisecond, 2 * time.Second, 20
	c := startCluster(t, 5)
	electionCount := 0
	for range periodCount {
		c.waitUntil("a leader", func() bool { return c.findLeader() != nil })
		late := c.findLeader()
		late.pause(lateness)
		if c.run(period); c.findLeader() != late {
			electionCount++
		}
	}
	require.Less(t, electionCount, periodCount/2)

	c.run(time.Minute)
	for _, follower := range c.listFollowers() {
		require.Equal(t, DefaultConfig().ElectionTimeout, follower.layer.coordinator.GetElectionTimeout())
	}
}
