package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// updateParameters returns the request once it has taken effect.
func (c *cluster) updateParameters(changes clustermap.Parameters) SettingsRequest {
	c.t.Helper()
	request := SettingsRequest{Parameters: changes, Epoch: c.latestMap.Epoch}
	c.listRunning()[0].layer.RequestSettings(request)
	c.waitUntil("the settings change", func() bool { return c.latestMap.Settings.ConfiguredEpoch > request.Epoch })
	return request
}

func (c *cluster) getParameters() clustermap.Parameters { return c.latestMap.Settings.GetParameters() }

func TestRaceSettingsRequestArrivesAfterNextOne(t *testing.T) {
	c := startCluster(t, 3)
	delayed := c.updateParameters(clustermap.Parameters{MaxRecordBytes: 1000})
	c.updateParameters(clustermap.Parameters{MaxRecordBytes: 2000})
	c.nodes[0].layer.RequestSettings(delayed)
	c.run(time.Second)
	require.Equal(t, 2000, c.getParameters().MaxRecordBytes)
}

func TestLeaderIgnoresUnsafeSettings(t *testing.T) {
	c := startCluster(t, 3)
	for _, changes := range []clustermap.Parameters{{MaxKeyBytes: 1023}, {MaxRecordBytes: 5 << 20}, {LeaseDuration: time.Millisecond}, {LeaseDuration: -time.Second}} {
		c.nodes[0].layer.RequestSettings(SettingsRequest{Parameters: changes, Epoch: c.latestMap.Epoch})
		c.run(time.Second)
		require.Equal(t, clustermap.DefaultParameters, c.getParameters())
	}
}

func TestLongerLeaseToleratesLongerPauseAndSurvivesRestart(t *testing.T) {
	c := startCluster(t, 7)
	c.updateParameters(clustermap.Parameters{LeaseDuration: 5 * time.Second})
	c.crashAll()
	c.startAll()
	c.waitUntilStable()
	c.listPlainMembers()[0].pause(4 * time.Second)
	c.requireNoChange(6 * time.Second)
}

// The harness fails if a member is expelled while its lease is valid.
func TestLoweredLeaseWaitsForLongerOnes(t *testing.T) {
	for _, crashesLeader := range []bool{false, true} {
		c := startCluster(t, 8)
		c.updateParameters(clustermap.Parameters{LeaseDuration: 5 * time.Second})
		c.run(time.Second)
		isolated := c.listPlainMembers()[0]
		c.isolate(isolated)
		c.updateParameters(clustermap.Parameters{LeaseDuration: 300 * time.Millisecond})
		if crashesLeader {
			c.findLeader().crash()
		}
		c.waitUntil("the isolated member is expelled", func() bool { return !c.latestMap.IsMember(isolated.self) })
		c.heal()
		c.waitUntilStable()
		c.requireNoChange(6 * time.Second)

		crashed := c.listPlainMembers()[0]
		incarnation := crashed.self
		crashed.crash()
		require.Less(t, c.waitUntilExpelled(incarnation), 400*time.Millisecond)
	}
}

// While the leader syncs the change, no round finishes and table time stands still.
// The renewals of that period are then granted the longer lease.
func TestRaceRenewalWaitsForRaisedLease(t *testing.T) {
	for phase := range time.Duration(8) {
		c := startCluster(t, 6)
		c.waitUntilPlacedAndStable()
		c.run(phase * tickInterval)
		leader, isolated := c.findLeader(), c.listPlainMembers()[0]
		leader.syncLatency = 250 * time.Millisecond
		c.updateParameters(clustermap.Parameters{LeaseDuration: 1250 * time.Millisecond})
		c.waitUntil("the leader applies the change", func() bool { return leader.current.Settings == c.latestMap.Settings })
		leader.syncLatency = 0
		c.isolate(isolated)
		c.waitUntil("the isolated member is expelled", func() bool { return !c.latestMap.IsMember(isolated.self) })
		require.False(t, isolated.hasLease())
	}
}
