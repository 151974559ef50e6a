package replication

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// In these tests c is the spare. An even sequence makes a the witness.
const witnessedSequence = 10

func (c *testCluster) storeCopy(names string, copied versioned.Copy) {
	for _, name := range strings.Split(names, "") {
		c.getNode(name).store.Put(0, "key", copied)
	}
}

func TestLoadAsksTwoVotersAndTransfersOneValue(t *testing.T) {
	c := newHedgingCluster(t, DefaultConfig())
	stored := makeCopy(1, 1, strings.Repeat("v", 1000))
	c.storeCopy("abc", stored)
	for _, sequence := range []uint64{witnessedSequence, witnessedSequence + 1} {
		c.sentBytes, c.sentCounts[KindLoadRequest] = 0, 0
		require.Equal(t, loadResult{stored, true}, c.load("abc", sequence))
		require.Equal(t, 2, c.sentCounts[KindLoadRequest])
		require.Less(t, c.sentBytes, 2*len(stored.Value))
	}
}

func TestLoadAvoidsDrainingVoterDuringReconfiguration(t *testing.T) {
	c := newHedgingCluster(t, DefaultConfig())
	stored := makeCopy(1, 1, "value")
	c.storeCopy("abc", stored)
	draining := *c.getMap().FindMemberByName("a")
	draining.Draining = true
	c.applyDelta(clustermap.Delta{Members: []clustermap.Member{draining}})
	c.setNext("bc")
	c.installEverywhere()

	require.Equal(t, loadResult{stored, true}, c.load("bc", witnessedSequence))
	require.Equal(t, 2, c.sentCounts[KindLoadRequest])
}

func TestLoadAsksOneOfTwoVoters(t *testing.T) {
	c := newHedgingCluster(t, DefaultConfig())
	c.reconfigure("ab")
	stored, owner := makeCopy(1, 1, "value"), c.getNode("p")
	c.storeCopy("ab", stored)
	owner.client.Load("key", witnessedSequence)
	require.Equal(t, 1, c.sentCounts[KindLoadRequest])

	c.runFor(DefaultConfig().RetransmitTimeout, matchNodes("ap"))
	require.Equal(t, loadResult{stored, true}, owner.loaded["key"])
}

func TestLoadAvoidsSaturatedOneOfTwoVoters(t *testing.T) {
	for saturated, other := range map[string]string{"a": "b", "b": "a"} {
		c := newHedgingCluster(t, DefaultConfig())
		c.reconfigure("ab")
		stored, owner := makeCopy(1, 1, "value"), c.getNode("p")
		c.storeCopy("ab", stored)
		c.markSaturated(saturated)

		owner.client.Load("key", witnessedSequence)
		c.runUntilIdle(matchNodes("p" + other))

		require.Equal(t, loadResult{stored, true}, owner.loaded["key"])
	}
}

func TestLoadIsRepeatedIfWitnessHoldsHighestVersion(t *testing.T) {
	for name, lagging := range map[string]versioned.Copy{"older copy": makeCopy(1, 1, "old"), "no copy": noCopy} {
		t.Run(name, func(t *testing.T) {
			c := newHedgingCluster(t, DefaultConfig())
			committed := makeCopy(1, 2, "new")
			c.storeCopy("ac", committed)
			if lagging != noCopy {
				c.storeCopy("b", lagging)
			}
			require.Equal(t, loadResult{committed, true}, c.load("abc", witnessedSequence))
			require.EqualValues(t, 1, c.getNode("p").client.Stats().RepeatedLoads)
		})
	}
}

func TestRaceWitnessReplyIsDuplicatedAfterLoadIsRepeated(t *testing.T) {
	c := newHedgingCluster(t, DefaultConfig())
	committed, owner := makeCopy(1, 2, "new"), c.getNode("p")
	c.storeCopy("ac", committed)
	owner.client.Load("key", witnessedSequence)
	c.deliver(excludeKind(KindLoadReply))
	replies := c.takePackets()
	for range 2 {
		for _, reply := range replies {
			reply.deliver()
		}
	}
	c.deliver(allPackets)
	require.Equal(t, loadResult{committed, true}, owner.loaded["key"])
	require.EqualValues(t, 1, owner.client.Stats().RepeatedLoads)
}

func TestLoadWithLateVoterIsHedged(t *testing.T) {
	for _, reachable := range []string{"acp", "bcp"} {
		c := newHedgingCluster(t, DefaultConfig())
		stored, owner := makeCopy(1, 1, "value"), c.getNode("p")
		c.storeCopy("abc", stored)
		owner.client.Load("key", witnessedSequence)
		c.deliver(matchNodes(reachable))
		require.Empty(t, owner.loaded)

		c.runFor(DefaultConfig().HedgeTimeout, matchNodes(reachable))
		require.Equal(t, loadResult{stored, true}, owner.loaded["key"])
	}
}
