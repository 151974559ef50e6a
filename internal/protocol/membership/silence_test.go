package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/health"
)

func TestResignationWaitsForTestsOfAllLinks(t *testing.T) {
	c := startCluster(t, 8)
	resigning, other := c.listPlainMembers()[0], c.listPlainMembers()[1]
	other.layer.SetHealth(health.Report{HasUntestedLinks: true})
	resigning.layer.SetHealth(health.Report{IsInMinority: true, FailingLinkCount: 7})
	c.requireNoChange(3 * time.Second)
	assessment, _ := other.layer.GetAssessment()
	require.True(t, assessment.NeedsLinkTests)

	other.layer.SetHealth(health.Report{})
	require.Less(t, c.waitUntilExpelled(resigning.self), time.Second)
}

func TestSlowReadsDemoteOnlyAnOutlier(t *testing.T) {
	for usualDelay, expected := range map[time.Duration]bool{0: true, time.Millisecond: true, 30 * time.Millisecond: false} {
		c := startCluster(t, 6)
		for _, node := range c.nodes {
			node.layer.SetHealth(health.Report{ReadDelay: usualDelay})
		}
		slow := c.listPlainMembers()[0]
		slow.layer.SetHealth(health.Report{ReadDelay: 50 * time.Millisecond})
		c.run(2 * time.Second)
		require.Equal(t, expected, c.latestMap.FindMember(slow.self).Demotion.Has(clustermap.SlowDisk), "beside reads of %v", usualDelay)

		slow.layer.SetHealth(health.Report{ReadDelay: usualDelay})
		c.run(2 * DefaultConfig().DemotionBackoff)
		require.Empty(t, c.listDemoted(), "after the repair, beside reads of %v", usualDelay)
	}
}

// D1: Raft's log would fill its link just when the copies need that.
func TestSaturatedMemberDoesNotBecomeFifthCoordinator(t *testing.T) {
	c := startZonedCluster(t, "abcabc")
	late := c.listPlainMembers()[0]
	crashed := c.filterNodes(func(node *testNode) bool { return node.zone != late.zone && node != c.findLeader() })[0]
	c.reportOverload(map[*testNode]time.Duration{late: 400 * time.Millisecond})
	c.waitUntil("the member sheds work", func() bool { return len(c.listDemotedAs(clustermap.Saturated)) == 1 })
	crashed.crash()
	c.run(3 * time.Second)
	require.Nil(t, late.layer.coordinator)
}
