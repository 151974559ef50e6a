package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/health"
)

// Of its renewals, only those through one of several relays may arrive.
func TestMemberThatReceivesNothingIsExpelledAlthoughFewRenewalsArrive(t *testing.T) {
	c := startCluster(t, 6)
	node, arrivedAt := c.listPlainMembers()[0], c.now
	c.shouldDrop = func(sent *packet) bool {
		if sent.from != node || sent.to != c.findLeader() {
			return sent.to == node || sent.from == node
		}
		if c.now < arrivedAt+DefaultConfig().LeaseDuration*11/20 {
			return true
		}
		arrivedAt = c.now
		return false
	}
	require.Less(t, node.runWithHeartbeats(time.Minute), 3*time.Second)
}

func TestResignationWaitsForTestsOfAllLinks(t *testing.T) {
	c := startCluster(t, 6)
	resigning, other := c.listPlainMembers()[0], c.listPlainMembers()[1]
	other.layer.SetHealth(health.Report{HasUntestedLinks: true})
	resigning.layer.SetHealth(health.Report{IsInMinority: true, FailingLinkCount: 5})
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
	}
}
