package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/health"
)

// reportOverload makes all nodes report the round trips of outliers, and 40 ms for the others.
func (c *cluster) reportOverload(outliers map[*testNode]time.Duration) {
	var report health.Report
	for _, node := range c.nodes {
		report.RoundTrips = append(report.RoundTrips, health.RoundTrip{Peer: node.self, Delay: max(outliers[node], 40*time.Millisecond)})
	}
	for _, node := range c.nodes {
		node.layer.SetHealth(report)
	}
}

func TestSaturatedMemberShedsWorkInOverloadAndKeepsItsOtherRoles(t *testing.T) {
	c := startCluster(t, 8)
	leader, config := c.findLeader(), health.DefaultConfig()
	c.reportOverload(map[*testNode]time.Duration{leader: 300 * time.Millisecond})
	c.run(time.Second)
	require.Empty(t, c.listDemotedAs(clustermap.Saturated), "an even overload has such differences")

	c.reportOverload(map[*testNode]time.Duration{leader: 400 * time.Millisecond})

	c.run(config.SaturationDelay / 2)
	require.Empty(t, c.listDemotedAs(clustermap.Saturated))
	c.run(2 * config.SaturationDelay)
	require.Equal(t, []*testNode{leader}, c.listDemotedAs(clustermap.Saturated))

	c.run(2 * config.SaturationHold)
	require.Empty(t, c.listDemoted())
	require.Same(t, leader, c.findLeader())

	c.reportOverload(nil)
	c.run(config.SaturationHold - time.Second)
	require.Len(t, c.listDemotedAs(clustermap.Saturated), 1)
	c.run(2 * time.Second)
	require.Empty(t, c.listDemotedAs(clustermap.Saturated))
}

func TestOnlySlowestQuarterShedsWork(t *testing.T) {
	c := startCluster(t, 9)
	c.reportOverload(map[*testNode]time.Duration{c.nodes[6]: 400 * time.Millisecond, c.nodes[7]: 500 * time.Millisecond, c.nodes[8]: 600 * time.Millisecond})
	c.run(2 * health.DefaultConfig().MaxTransientDuration)
	require.Equal(t, c.nodes[7:], c.listDemotedAs(clustermap.Saturated))
}
