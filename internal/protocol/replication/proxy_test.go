package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
)

var proxiedCopy = makeCopy(1, 1, "value")

// newProxyingCluster returns a cluster in which owner o has sent proxiedCopy as the previous
// release does, with the proxy a, the partner b and the spare c.
func newProxyingCluster(t *testing.T) *testCluster {
	c := newHedgingCluster(t, DefaultConfig())
	c.getNode("o").Send(c.getNode("a").member.Incarnation, wire.DataLane, &ProxyRequest{
		Partner:      c.getNode("b").member.Incarnation,
		WriteRequest: WriteRequest{ConfigNumber: c.getMap().Partitions[0].ConfigNumber, Entry: Entry{Key: "key", Copy: proxiedCopy}},
	})
	return c
}

func excludeRepliesToOwner(p packet) bool { return p.kind != KindWriteReply || p.to.member.Name != "o" }

// listAcknowledgers returns the voters that the undelivered replies to owner o stand for.
func (c *testCluster) listAcknowledgers() (names string) {
	for _, p := range c.packets {
		if excludeRepliesToOwner(p) {
			continue
		}
		var reply WriteReply
		_, body, err := wire.SplitFrame(p.frame)
		require.NoError(c.t, err)
		require.NoError(c.t, wire.Decode(body, &reply))
		for _, acknowledgement := range reply.Acknowledgements {
			require.Equal(c.t, KeyVersion{Key: "key", Version: proxiedCopy.Version}, acknowledgement.KeyVersion)
			names += p.from.member.Name + c.getMap().FindMember(acknowledgement.Partner).Name
		}
	}
	return names
}

func TestProxiedWriteAwaitsBothSyncs(t *testing.T) {
	for _, order := range [][]string{{"a", "b"}, {"b", "a"}} {
		c := newProxyingCluster(t)
		for _, name := range order {
			c.deliver(excludeRepliesToOwner)
			require.Empty(t, c.listAcknowledgers())
			require.True(t, c.getNode(name).voter.AwaitsSync())
			c.getNode(name).sync()
		}
		c.deliver(excludeRepliesToOwner)
		require.Equal(t, "ab", c.listAcknowledgers())
		require.False(t, c.getNode("c").voter.AwaitsSync())
		c.requireHeld("abc", "key", proxiedCopy)
	}
}

func TestProxyDoesNotAwaitSyncOfLaterWrite(t *testing.T) {
	c := newProxyingCluster(t)
	c.deliver(excludeRepliesToOwner)
	position := c.getNode("a").store.Sync()
	c.getNode("b").client.Write("second", makeCopy(1, 1, "value"))
	c.getNode("b").sync()
	c.deliver(excludeRepliesToOwner)

	c.getNode("a").voter.OnSynced(position)
	require.Equal(t, "ab", c.listAcknowledgers())
}

func TestRaceProxyPassesOnWriteOfExpelledOwner(t *testing.T) {
	c := newProxyingCluster(t)
	c.expel("o")
	c.install("bc")
	c.runUntilIdle(excludeRepliesToOwner)

	c.requireHeld("a", "key", proxiedCopy)
	c.requireHeld("bc", "key", noCopy)
	require.Empty(t, c.listAcknowledgers())
}

func TestRaceProxiedWriteMeetsNewerNumber(t *testing.T) {
	c := newProxyingCluster(t)
	c.deliver(matchNodes("oa"))
	c.setNext("def")
	c.install("bc")
	c.runUntilIdle(matchNodes("abc"))

	c.requireHeld("bc", "key", noCopy)
	require.Empty(t, c.listAcknowledgers())
}

func TestRaceProxyRefusesWriteThatPartnerWouldAccept(t *testing.T) {
	c := newProxyingCluster(t)
	c.getNode("a").store.Put(0, "key", makeCopy(2, 1, "newer"))
	c.runUntilIdle(excludeRepliesToOwner)

	require.Empty(t, c.listAcknowledgers())
	require.Equal(t, 1, c.sentCounts[KindSuperseded])
}

func TestProxySkipsCongestedVoter(t *testing.T) {
	for _, name := range []string{"b", "c"} {
		c := newProxyingCluster(t)
		c.getNode(name).isCongested = true
		c.runUntilIdle(allPackets)

		c.requireHeld(name, "key", noCopy)
		require.EqualValues(t, 1, c.getNode("a").voter.Stats().SkippedCopies)
	}
}
