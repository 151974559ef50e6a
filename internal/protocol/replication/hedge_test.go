package replication

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// startLateWrite starts a write that only the named voters receive, and returns the keys that OnLateWrite gets.
func startLateWrite(t *testing.T, meanLatency time.Duration, voters string) (*testCluster, *[]string) {
	c := startSetCluster(t, DefaultConfig(), clustermap.Settings{})
	client, lateKeys := c.getNode("o").client, new([]string)
	client.meanLatency, client.OnLateWrite = meanLatency, func(key string) { *lateKeys = append(*lateKeys, key) }
	client.Write("key", makeCopy(1, 1, "value"))
	c.runUntilIdle(matchNodes("o" + voters))
	return c, lateKeys
}

func TestLateVoterIsReportedAndThenForgotten(t *testing.T) {
	c, lateKeys := startLateWrite(t, 0, "bc")
	client := c.getNode("o").client
	require.False(t, client.HasLateVoter("key"))

	c.runFor(5*DefaultConfig().HedgeTimeout, matchNodes("obc"))
	require.Equal(t, []string{"key"}, *lateKeys)
	require.True(t, client.HasLateVoter("other"))
	require.Equal(t, 3, c.sentCounts[KindWriteRequest])

	c.runFor(DefaultConfig().LateVoterPenalty, allPackets)
	require.False(t, client.HasLateVoter("other"))
}

func TestHedgeWaitsForMeanLatency(t *testing.T) {
	timeout := DefaultConfig().HedgeTimeout
	c, lateKeys := startLateWrite(t, 3*timeout, "bc")
	c.runFor((3*hedgeMargin-1)*timeout, matchNodes("obc"))
	require.Empty(t, *lateKeys)
	c.runFor(timeout, matchNodes("obc"))
	require.NotEmpty(t, *lateKeys)
}

func TestWriteWithoutAnyAnswerIsNotHedged(t *testing.T) {
	c, lateKeys := startLateWrite(t, 0, "")
	c.runFor(time.Second, matchNodes("o"))
	require.Empty(t, *lateKeys)
}

func (c *testCluster) storeCopy(names string, copied versioned.Copy) {
	for _, name := range strings.Split(names, "") {
		c.getNode(name).store.Put(0, "key", copied)
	}
}

func TestLoadAsksOneSourceAndSpreadsReads(t *testing.T) {
	c := startSetCluster(t, DefaultConfig(), clustermap.Settings{})
	c.write("abc", "key", makeCopy(1, 1, "value"))
	for index, source := range []string{"a", "b", "c"} {
		require.Equal(t, "value", c.load(source, uint64(3+index)).copied.Value)
	}
	require.Equal(t, 3, c.sentCounts[KindLoadRequest])
}

func TestLoadIsNotAnsweredByItsOwnNodeAlone(t *testing.T) {
	c := startSetCluster(t, DefaultConfig(), clustermap.Settings{})
	c.setHome("a")
	c.write("abc", "key", makeCopy(1, 1, "value"))
	owner := c.getNode("a")
	owner.client.Load("key", 3, nil)
	c.runFor(2*DefaultConfig().MaxRetransmitTimeout, matchNodes("a"))
	require.Empty(t, owner.loaded)

	c.runFor(2*DefaultConfig().MaxRetransmitTimeout, matchNodes("ab"))
	require.Equal(t, "value", owner.loaded["key"].copied.Value)
}

func (c *testCluster) setHome(name string) {
	c.changePartitions(func(p *clustermap.Partition) { p.Home = c.getNode(name).member.Incarnation })
	c.installEverywhere()
}

func TestLoadThatAnotherNodeHasGrantedUsesOwnCopy(t *testing.T) {
	c := startSetCluster(t, DefaultConfig(), clustermap.Settings{})
	c.setHome("b")
	c.write("abc", "key", makeCopy(1, 1, "value"))
	owner := c.getNode("a")
	for sequence := range uint64(3) {
		clear(owner.loaded)
		owner.client.Load("key", 3+sequence, nil)
		c.deliver(matchNodes("a"))
		require.Equal(t, "value", owner.loaded["key"].copied.Value)
	}
	require.Equal(t, 3, c.sentCounts[KindLoadRequest])
}

func TestLoadAvoidsNewDrainingAndDemotedMembers(t *testing.T) {
	for _, change := range []func(*clustermap.Member){
		func(member *clustermap.Member) { member.Draining = true },
		func(member *clustermap.Member) { member.Demotion = clustermap.Saturated },
	} {
		c := startSetCluster(t, DefaultConfig(), clustermap.Settings{})
		c.write("abc", "key", makeCopy(1, 1, "value"))
		avoided := *c.getMap().FindMemberByName("a")
		change(&avoided)
		c.applyDelta(clustermap.Delta{Members: []clustermap.Member{avoided}})
		c.switchSet("abd")
		for range 3 {
			c.requireLoaded("b", "value")
		}
		require.Equal(t, 3, c.sentCounts[KindLoadRequest])
	}
}

func TestLoadWithLateSourceAsksAnotherAndThenAvoidsIt(t *testing.T) {
	c := startSetCluster(t, DefaultConfig(), clustermap.Settings{})
	c.write("abc", "key", makeCopy(1, 1, "value"))
	owner := c.getNode("p")
	owner.client.Load("key", 3, nil)
	c.deliver(matchNodes("pbc"))
	require.Empty(t, owner.loaded)

	c.runFor(DefaultConfig().HedgeTimeout, matchNodes("pbc"))
	require.Equal(t, "value", owner.loaded["key"].copied.Value)
	require.Equal(t, 2, c.sentCounts[KindLoadRequest])
	require.Equal(t, "value", c.load("bc", 6).copied.Value)
}

func TestRaceReloadReplyArrivesDuringLoad(t *testing.T) {
	c := newSetCluster(t)
	c.write("abc", "key", makeCopy(1, 1, "value"))
	owner := c.getNode("p")
	owner.client.Load("key", 2, nil)
	claim := owner.client.writesAndLoads["key"].makeClaim()
	owner.client.Receive(c.getNode("a").member.Incarnation, &LoadReply{LoadRequest: LoadRequest{Claim: claim, OmitsValue: true}, Found: true, Copy: makeCopy(1, 1, "")})
	c.deliver(allPackets)
	require.Equal(t, "value", owner.loaded["key"].copied.Value)
}
