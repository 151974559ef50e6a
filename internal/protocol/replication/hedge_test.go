package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

func TestWriteReachesThreeVotersAndTwoAcknowledge(t *testing.T) {
	c := newHedgingCluster(t, DefaultConfig())
	written := makeCopy(1, 1, "value")
	c.getNode("o").client.Write("key", written)
	c.runUntilIdle(allPackets)

	require.Equal(t, written.Version, c.getNode("o").committed["key"])
	require.Equal(t, 2, c.sentCounts[KindWriteReply])
	c.requireHeld("abc", "key", written)
}

func TestLateVoterIsHedgedAndThenAvoided(t *testing.T) {
	c := newHedgingCluster(t, DefaultConfig())
	owner := c.getNode("o")
	owner.client.Write("first", makeCopy(1, 1, "value"))
	c.runUntilIdle(matchNodes("obc"))
	require.Empty(t, owner.committed)

	c.runFor(DefaultConfig().HedgeTimeout, matchNodes("obc"))
	require.Contains(t, owner.committed, "first")

	owner.client.Write("second", makeCopy(1, 1, "value"))
	c.runUntilIdle(matchNodes("obc"))
	require.Contains(t, owner.committed, "second")
	require.Equal(t, uint64(1), owner.client.Stats().Hedges)
}

func TestHedgeWaitsForMeanLatency(t *testing.T) {
	c := newHedgingCluster(t, DefaultConfig())
	owner, timeout := c.getNode("o"), DefaultConfig().HedgeTimeout
	owner.client.meanLatency = 5 * timeout
	owner.client.Write("key", makeCopy(1, 1, "value"))
	c.runUntilIdle(matchNodes("obc"))

	c.runFor(4*timeout, matchNodes("obc"))
	require.Zero(t, owner.client.Stats().Hedges)
	c.runFor(timeout, matchNodes("obc"))
	require.Contains(t, owner.committed, "key")
}

func TestWriteWithoutAnyAnswerIsNotHedged(t *testing.T) {
	c := newHedgingCluster(t, DefaultConfig())
	owner := c.getNode("o")
	owner.client.Write("key", makeCopy(1, 1, "value"))
	c.runFor(DefaultConfig().RetransmitTimeout-10*time.Millisecond, matchNodes("o"))
	require.Equal(t, 3, c.sentCounts[KindWriteRequest])

	c.runFor(10*time.Millisecond, matchNodes("obc"))
	require.Contains(t, owner.committed, "key")
	require.Zero(t, owner.client.Stats().Hedges)
}

func TestSpareGetsItsOwnWriteIfNoOtherVoterIsMember(t *testing.T) {
	c := newHedgingCluster(t, DefaultConfig())
	owner, written := c.getNode("o"), makeCopy(1, 1, "value")
	owner.client.Write("first", written)
	c.runUntilIdle(allPackets)
	demoted := *c.getMap().FindMemberByName("c")
	demoted.Demotion = clustermap.Slow
	c.applyDelta(clustermap.Delta{Members: []clustermap.Member{demoted}})
	c.expel("a")
	c.expel("b")
	c.install("oc")

	owner.client.Write("second", written)
	c.runUntilIdle(allPackets)
	c.requireHeld("c", "second", written)
}

func (c *testCluster) markSaturated(name string) {
	saturated := *c.getMap().FindMemberByName(name)
	saturated.Demotion = clustermap.Saturated
	c.applyDelta(clustermap.Delta{Members: []clustermap.Member{saturated}})
	c.installEverywhere()
}

func TestSaturatedVoterBecomesSpare(t *testing.T) {
	c := newHedgingCluster(t, DefaultConfig())
	c.markSaturated("a")

	c.getNode("o").client.Write("key", makeCopy(1, 1, "value"))
	c.runUntilIdle(matchNodes("obc"))

	require.Contains(t, c.getNode("o").committed, "key")
}

func TestSaturatedVoterGetsOnlyUrgentThirdCopies(t *testing.T) {
	for isLazy, expectedCount := range map[bool]uint64{false: 1, true: 0} {
		c := newHedgingCluster(t, DefaultConfig())
		c.markSaturated("a")

		c.getNode("o").client.Overwrite("key", versioned.Copy{}, makeCopy(1, 1, "value"), WriteOptions{IsLazy: isLazy})
		c.runUntilIdle(allPackets)

		require.Contains(t, c.getNode("o").committed, "key")
		require.Equal(t, expectedCount, c.getNode("a").voter.Stats().AcceptedWrites)
	}
}
