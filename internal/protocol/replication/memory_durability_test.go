package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

func newMemoryCluster(t *testing.T, voters string) (*testCluster, *testNode) {
	c := newEmptyCluster(t, DefaultConfig(), clustermap.Settings{PartitionCount: 1, MemoryDurability: true}, "abco")
	c.reconfigure(voters)
	return c, c.getNode("o")
}

func TestMemoryDurabilityCommitsOnThreeVotersWithoutSync(t *testing.T) {
	c, owner := newMemoryCluster(t, "abc")
	owner.client.Write("key", makeCopy(1, 1, "value"))
	c.deliver(matchNodes("oab"))
	require.Empty(t, owner.committed, "a crash of a and the loss of the disk of b would lose it")
	c.deliver(allPackets)
	require.Len(t, owner.committed, 1)
}

func TestMemoryDurabilityNeedsSyncsWithoutThirdVoter(t *testing.T) {
	for _, voters := range []string{"abc", "ab"} {
		c, owner := newMemoryCluster(t, voters)
		owner.client.Write("key", makeCopy(1, 1, "value"))
		c.deliver(matchNodes("oab"))
		c.now += DefaultConfig().HedgeTimeout
		owner.client.Tick()
		c.deliver(matchNodes("oab"))
		// These are duplicates from before the request for syncs.
		for _, name := range []string{"a", "b"} {
			owner.client.Receive(c.getMap().FindMemberByName(name).Incarnation, &WriteReply{Acknowledgements: []Acknowledgement{{
				ConfigNumber: c.getMap().Partitions[0].ConfigNumber, KeyVersion: KeyVersion{Key: "key", Version: makeCopy(1, 1, "").Version},
			}}})
		}
		require.Empty(t, owner.committed, voters)
		c.runUntilIdle(matchNodes("oab"))
		require.Len(t, owner.committed, 1, voters)
	}
}

func TestMemoryDurabilitySyncsWritesOfRestore(t *testing.T) {
	c := newEmptyCluster(t, DefaultConfig(), clustermap.Settings{PartitionCount: 1, MemoryDurability: true, AwaitedBackup: "backup"}, "abco")
	c.reconfigure("abc")
	owner := c.getNode("o")
	owner.client.Write("key", makeCopy(1, 1, "value"))
	c.deliver(allPackets)
	require.Empty(t, owner.committed, "a crash of all nodes would lose it")
	c.runUntilIdle(allPackets)
	require.Len(t, owner.committed, 1)
}
