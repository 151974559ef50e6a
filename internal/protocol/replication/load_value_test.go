package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// startRestartedCluster returns a cluster whose voters a, b and c have restarted with "old" in key, and hold their reads.
func startRestartedCluster(t *testing.T) (c *testCluster, owner *testNode) {
	c = startSetCluster(t, DefaultConfig(), clustermap.Settings{})
	c.write("abc", "key", makeCopy(1, 1, "old"))
	c.restart("abc")
	c.switchSet("abc")
	for _, name := range []string{"a", "b", "c"} {
		c.getNode(name).holdsReads = true
	}
	return c, c.getNode("p")
}

// listReaders returns the names of the running voters that have a queued read.
func (c *testCluster) listReaders() (names string) {
	for _, name := range []string{"a", "b", "c"} {
		if c.getNode(name).voter.HasQueuedRead() {
			names += name
		}
	}
	return names
}

func (c *testCluster) finishReadsOf(name string) {
	c.getNode(name).finishReads()
	c.deliver(allPackets)
}

// K1310
func TestLoadAfterRestartReadsOneValue(t *testing.T) {
	c, owner := startRestartedCluster(t)
	owner.client.Load("key", 5, nil)
	c.deliver(allPackets)
	reader := c.listReaders()
	require.Len(t, reader, 1)
	require.Empty(t, owner.loaded)
	c.finishReadsOf(reader)
	require.Equal(t, "old", owner.loaded["key"].copied.Value)
	require.Empty(t, owner.client.valueReadCounts)
}

func TestLoadReadsValueOfHighestHeaderInReadQuorum(t *testing.T) {
	for _, holder := range []string{"a", "b"} {
		for sequence := range uint64(2) {
			c, owner := startRestartedCluster(t)
			c.storeCopy(holder, makeCopy(1, 2, "new"))
			owner.client.Load("key", 5+sequence, nil)
			c.deliver(matchNodes("pa"))
			require.Empty(t, c.listReaders(), "one restarted disk is no read quorum")
			c.deliver(matchNodes("pab"))
			c.deliver(allPackets)
			require.Equal(t, holder, c.listReaders())
			c.finishReadsOf(holder)
			require.Equal(t, "new", owner.loaded["key"].copied.Value)
		}
	}
}

func TestLoadOfAbsentKeyOrKeptVersionReadsNoValue(t *testing.T) {
	c, owner := startRestartedCluster(t)
	kept, older := makeCopy(1, 1, "old"), makeCopy(1, 0, "older")
	owner.client.Load("absent", 5, nil)
	owner.client.Load("key", 5, &kept)
	c.deliver(allPackets)
	require.Equal(t, map[string]loadResult{"absent": {}, "key": {kept, true}}, owner.loaded)

	owner.client.Load("key", 6, &older)
	c.deliver(allPackets)
	require.Len(t, c.listReaders(), 1)
}

func TestRaceLowerValueArrivesAfterHeaders(t *testing.T) {
	c, owner := startRestartedCluster(t)
	c.storeCopy("abc", makeCopy(1, 2, "new"))
	owner.client.Load("key", 5, nil)
	c.deliver(allPackets)
	holder, claim := c.getNode(c.listReaders()).member.Incarnation, owner.client.writesAndLoads["key"].makeClaim()
	owner.client.Receive(holder, &LoadReply{LoadRequest: LoadRequest{Claim: claim}, Found: true, Copy: makeCopy(1, 1, "old")})
	require.Empty(t, owner.loaded)

	c.deliver(allPackets)
	c.finishReadsOf("a")
	c.finishReadsOf("b")
	require.Equal(t, "new", owner.loaded["key"].copied.Value)
}

func TestRaceValueOfEarlierNumberArrivesAfterHeaders(t *testing.T) {
	c, owner := startRestartedCluster(t)
	owner.client.Load("key", 5, nil)
	c.deliver(allPackets)
	holder, claim := c.getNode(c.listReaders()).member.Incarnation, owner.client.writesAndLoads["key"].makeClaim()
	claim.ConfigNumber--
	owner.client.Receive(holder, &LoadReply{LoadRequest: LoadRequest{Claim: claim}, Found: true, Copy: makeCopy(1, 2, "new")})
	require.Empty(t, owner.loaded)
}

func TestLoadCompletesWithoutOnlyHolderThatCannotRead(t *testing.T) {
	c, owner := startRestartedCluster(t)
	c.storeCopy("a", makeCopy(1, 2, "uncommitted"))
	c.getNode("b").holdsReads, c.getNode("c").holdsReads = false, false
	owner.client.Load("key", 5, nil)
	for end := c.now + 2*DefaultConfig().MaxRetransmitTimeout; c.now < end; c.tick() {
		c.deliver(matchNodes("pab")) // So each read quorum of headers has that of a.
		c.deliver(allPackets)
	}
	require.Equal(t, "old", owner.loaded["key"].copied.Value)
}

func TestLoadsAvoidHolderWithUnansweredReads(t *testing.T) {
	c, owner := startRestartedCluster(t)
	c.getNode("b").holdsReads = false
	c.getNode("a").store.Put(0, "stalled", makeCopy(1, 1, "value"))
	owner.client.Load("stalled", 5, nil)
	for sequence := range uint64(4) {
		clear(owner.loaded)
		owner.client.Load("key", 5+sequence, nil)
		c.deliver(matchNodes("pab"))
		require.Equal(t, "old", owner.loaded["key"].copied.Value)
	}
}
