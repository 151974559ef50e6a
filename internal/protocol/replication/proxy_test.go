package replication

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// newProxyingCluster returns a cluster in which the writes of owner o have the
// proxy a, the partner b and the spare c.
func newProxyingCluster(t *testing.T) (*testCluster, *testNode) {
	config := DefaultConfig()
	config.MinProxyMemberCount, config.MinProxyRequestCount = 0, 0
	c := newHedgingCluster(t, config)
	return c, c.getNode("o")
}

func TestProxiedWriteUsesOneLinkOfOwner(t *testing.T) {
	c, owner := newProxyingCluster(t)
	written := makeCopy(1, 1, "value")
	owner.client.Write("key", written)
	c.runUntilIdle(func(p packet) bool { return matchNodes("oa")(p) || matchNodes("abc")(p) })

	require.Equal(t, written.Version, owner.committed["key"])
	require.Empty(t, c.packets)
	require.Equal(t, 1, c.sentCounts[KindWriteReply])
	require.Equal(t, 1, c.sentCounts[KindProxiedReply])
	c.requireHeld("abc", "key", written)
}

func TestOnlyConcurrentWritesOfLargeClusterAreProxied(t *testing.T) {
	countProxiedWrites := func(ownerName string, minMemberCount int) int {
		config := DefaultConfig()
		config.MinProxyMemberCount = minMemberCount
		c := newHedgingCluster(t, config)
		for _, key := range []string{"first", "second", "third"} {
			c.getNode(ownerName).client.Write(key, makeCopy(1, 1, "value"))
		}
		return c.sentCounts[KindProxyRequest]
	}
	require.Equal(t, 2, countProxiedWrites("o", 8))
	require.Zero(t, countProxiedWrites("o", 9))
	require.Zero(t, countProxiedWrites("a", 8))
}

func TestProxiedWriteAwaitsBothSyncs(t *testing.T) {
	for _, order := range [][]string{{"a", "b"}, {"b", "a"}} {
		c, owner := newProxyingCluster(t)
		owner.client.Write("key", makeCopy(1, 1, "value"))
		for _, name := range order {
			c.deliver(allPackets)
			require.Empty(t, owner.committed)
			require.True(t, c.getNode(name).voter.AwaitsSync())
			c.getNode(name).sync()
		}
		c.deliver(allPackets)
		require.Contains(t, owner.committed, "key")
		require.False(t, c.getNode("c").voter.AwaitsSync())
	}
}

func TestProxyDoesNotAwaitSyncOfLaterWrite(t *testing.T) {
	c, owner := newProxyingCluster(t)
	owner.client.Write("first", makeCopy(1, 1, "value"))
	c.deliver(allPackets)
	position := c.getNode("a").store.Sync()
	c.getNode("b").client.Write("second", makeCopy(1, 1, "value"))
	c.getNode("b").sync()
	c.deliver(allPackets)

	c.getNode("a").voter.OnSynced(position)
	c.deliver(allPackets)
	require.Contains(t, owner.committed, "first")
}

func TestProxiedWriteNeedsTwoZones(t *testing.T) {
	c, owner := newProxyingCluster(t)
	c.changePartitions(func(p *clustermap.Partition) {
		p.Voters = c.makeReplicas("abc")
		p.Voters[1].Zone = p.Voters[0].Zone
	})
	c.installEverywhere()
	owner.client.Write("key", makeCopy(1, 1, "value"))
	c.runUntilIdle(matchNodes("oab"))
	require.Empty(t, owner.committed)
	c.runUntilIdle(allPackets)
	require.Contains(t, owner.committed, "key")
}

func TestRaceProxyPassesOnWriteOfExpelledOwner(t *testing.T) {
	c, owner := newProxyingCluster(t)
	owner.client.Write("key", makeCopy(1, 1, "value"))
	c.expel("o")
	c.install("bc")
	c.runUntilIdle(allPackets)

	c.requireHeld("a", "key", makeCopy(1, 1, "value"))
	c.requireHeld("bc", "key", noCopy)
	require.Empty(t, owner.committed)
}

func TestRaceProxiedWriteMeetsNewerNumber(t *testing.T) {
	c, owner := newProxyingCluster(t)
	owner.client.Write("key", makeCopy(1, 1, "value"))
	c.deliver(matchNodes("oa"))
	c.setNext("def")
	c.install("bc")
	c.runUntilIdle(matchNodes("abc"))
	c.requireHeld("bc", "key", noCopy)

	c.runUntilIdle(matchNodes("oabc"))
	require.Empty(t, owner.committed)
	c.runUntilIdle(allPackets)
	require.Contains(t, owner.committed, "key")
}

func TestRaceProxyRefusesWriteThatPartnerWouldAccept(t *testing.T) {
	c, owner := newProxyingCluster(t)
	c.getNode("a").store.Put(0, "key", makeCopy(2, 1, "newer"))
	owner.client.Write("key", makeCopy(1, 1, "value"))
	c.runUntilIdle(excludeKind(KindSuperseded))
	require.Empty(t, owner.committed)
	c.runUntilIdle(allPackets)
	require.Contains(t, owner.superseded, "key")
}

func TestLateRouteIsHedgedAndThenAvoided(t *testing.T) {
	for name, isDelivered := range map[string]func(packet) bool{
		"proxy":   matchNodes("obc"),
		"partner": matchNodes("oac"),
		"link":    func(p packet) bool { return !matchNodes("ab")(p) },
	} {
		t.Run(name, func(t *testing.T) {
			c, owner := newProxyingCluster(t)
			owner.client.Write("first", makeCopy(1, 1, "value"))
			c.runUntilIdle(isDelivered)
			require.Empty(t, owner.committed)
			c.runFor(c.config.HedgeTimeout, isDelivered)
			require.Contains(t, owner.committed, "first")

			owner.client.Write("second", makeCopy(1, 1, "value"))
			c.runUntilIdle(isDelivered)
			require.Contains(t, owner.committed, "second")
			require.EqualValues(t, 2, owner.client.Stats().ProxiedWrites)
		})
	}
}

func TestProxiedWriteIsNotDuplicatedInOverload(t *testing.T) {
	c, owner := newProxyingCluster(t)
	owner.client.Write("key", makeCopy(1, 1, "value"))
	c.getNode("a").isCongested, c.getNode("b").isCongested = true, true
	c.runFor(5*time.Second, matchNodes("oc"))
	require.Zero(t, c.sentCounts[KindWriteRequest])

	c.getNode("b").isCongested = false
	c.runFor(time.Second, matchNodes("obc"))
	require.Contains(t, owner.committed, "key")
	require.Equal(t, 1, c.sentCounts[KindProxyRequest])
	require.Equal(t, 2, c.sentCounts[KindWriteRequest])
}

func TestProxiedWriteIsHedgedLaterWhileLatencyIsHigh(t *testing.T) {
	for meanLatency, expectedDelay := range map[time.Duration]time.Duration{
		10 * time.Millisecond:  30 * time.Millisecond,
		100 * time.Millisecond: 400 * time.Millisecond,
	} {
		c, owner := newProxyingCluster(t)
		owner.client.meanLatency = meanLatency
		owner.client.Write("key", makeCopy(1, 1, "value"))
		c.runFor(expectedDelay-tickInterval, matchNodes("obc"))
		require.Zero(t, c.sentCounts[KindWriteRequest])
		c.runFor(tickInterval, matchNodes("obc"))
		require.Contains(t, owner.committed, "key")
	}
}

func TestProxySkipsCongestedVoter(t *testing.T) {
	for _, name := range []string{"b", "c"} {
		c, owner := newProxyingCluster(t)
		owner.client.Write("key", makeCopy(1, 1, "value"))
		c.getNode(name).isCongested = true
		c.runFor(c.config.HedgeTimeout, allPackets)

		require.Contains(t, owner.committed, "key")
		c.requireHeld(name, "key", noCopy)
		require.EqualValues(t, 1, c.getNode("a").voter.Stats().SkippedCopies)
	}
}

func TestProxiedPatchWithoutBaseNeedsNoTimeout(t *testing.T) {
	for _, namesWithBase := range []string{"abc", "ab", "ac", "bc", "a", "b", "c", ""} {
		c, owner := newProxyingCluster(t)
		base, written := makeLargeCopy(1, 1), makeLargeCopy(2, 1)
		for _, name := range strings.Split(namesWithBase, "") {
			c.getNode(name).store.Put(0, "key", base)
		}
		owner.overwrite("key", base, written)
		c.runUntilIdle(allPackets)

		require.Equal(t, written.Version, owner.committed["key"], "voters with the base: %q", namesWithBase)
		require.EqualValues(t, 1, owner.client.Stats().Patches)
		c.requireHeld("abc", "key", written)
	}
}

func TestWritesForSlowProxyLeaveTogether(t *testing.T) {
	c, owner := newProxyingCluster(t)
	for range 4 * proxyLatencySmoothing {
		owner.client.proxyBatches.recordLatency(c.getNode("a").member.Incarnation, time.Second)
	}

	owner.client.Write("first", makeCopy(1, 1, "value"))
	c.runFor(maxBatchingDelay/2, allPackets)
	owner.client.Write("second", makeCopy(1, 1, "value"))
	require.Zero(t, c.sentCounts[KindProxyRequest])

	c.runFor(maxBatchingDelay/2, allPackets)
	require.Equal(t, 2, c.sentCounts[KindProxyRequest])
	c.runUntilIdle(allPackets)
	require.Len(t, owner.committed, 2)
}

func TestOverloadedProxyBecomesSpare(t *testing.T) {
	c, owner := newProxyingCluster(t)
	proxy := c.getNode("a")
	proxy.voter.SetOverloaded(true)
	owner.client.Write("first", makeCopy(1, 1, "value"))
	require.Same(t, proxy, c.packets[0].to)
	c.runUntilIdle(allPackets)

	owner.client.Write("second", makeCopy(1, 1, "value"))

	require.Len(t, c.packets, 1)
	require.NotSame(t, proxy, c.packets[0].to)
}
