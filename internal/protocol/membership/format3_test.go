package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/health"
)

func startFormat3Cluster(t *testing.T) *cluster {
	c := newCluster(t, 1, 7, func(config *Config) { config.MaxFormatVersion = 3 })
	c.startAll()
	c.waitUntilStable()
	return c
}

func reportUnreachable(senders []*testNode, targets ...*testNode) {
	var report health.Report
	for _, target := range targets {
		report.Unreachable = append(report.Unreachable, target.self)
	}
	for _, sender := range senders {
		sender.layer.SetHealth(report)
	}
}

func TestFormat3ExpelsOnlyForLastingReports(t *testing.T) {
	c := startFormat3Cluster(t)
	members, config := c.listPlainMembers(), DefaultConfig().Health
	reportUnreachable(c.listFollowers(), members[0])
	reportUnreachable(members[1:], members[0])
	c.requireNoChange(config.PeerTimeout / 2)
	reportUnreachable(c.nodes)
	c.requireNoChange(config.PeerTimeout)

	// One report may come from a queue, so it must last longer.
	reportUnreachable(members[1:2], members[0])
	c.requireNoChange(config.ConnectionTimeout - time.Second)
	c.run(2 * time.Second)
	require.EqualValues(t, 1, members[2].layer.Stats().Expulsions)
}

func TestFormat3ExpelsMemberInMostReports(t *testing.T) {
	for _, isSender := range []bool{false, true} {
		c := startFormat3Cluster(t)
		members := c.listPlainMembers()
		faulty, peers := members[0], members[1:3]
		if isSender {
			reportUnreachable(members[:1], peers...)
		} else {
			// The first report alone does not tell which end has failed.
			reportUnreachable(peers[:1], faulty)
			c.run(DefaultConfig().LeaseDuration / 2)
			reportUnreachable(peers, faulty)
		}

		c.waitUntil("a member is expelled", func() bool { return peers[0].layer.Stats().Expulsions > 0 })

		require.Equal(t, faulty.name, getLastExpulsion(t, peers[0]).Name)
		require.Equal(t, clustermap.ReasonUnreachable, getLastExpulsion(t, peers[0]).Reason)
	}
}

// The first report of a member that receives nothing can name a single, healthy peer.
func TestFormat3KeepsPeerOfMemberThatReceivesNothing(t *testing.T) {
	c := startFormat3Cluster(t)
	members := c.listPlainMembers()
	c.shouldDrop = func(sent *packet) bool { return sent.to == members[0] }
	reportUnreachable(members[:1], members[1])

	c.run(2 * DefaultConfig().Health.ConnectionTimeout)

	require.EqualValues(t, 1, members[2].layer.Stats().Expulsions)
	require.Equal(t, members[0].name, getLastExpulsion(t, members[2]).Name)
}
