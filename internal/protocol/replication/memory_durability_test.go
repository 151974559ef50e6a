package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

func newMemoryCluster(t *testing.T) (*testCluster, *testNode) {
	c := startSetCluster(t, DefaultConfig(), clustermap.Settings{MemoryDurability: true})
	return c, c.getNode("o")
}

func TestMemoryDurabilityCommitsOnThreeVotersWithoutSync(t *testing.T) {
	c, owner := newMemoryCluster(t)
	owner.client.Write("key", makeCopy(1, 1, "value"))
	c.deliver(matchNodes("oab"))
	require.Empty(t, owner.committed, "a crash of a and the loss of the disk of b would lose it")
	c.deliver(allPackets)
	require.Len(t, owner.committed, 1)
}

func TestMajorityOfFormat5SyncsDespiteMemoryDurability(t *testing.T) {
	c := newEmptyCluster(t, DefaultConfig(), clustermap.Settings{PartitionCount: 1, MemoryDurability: true}, "abco")
	c.reconfigure("abc")
	owner := c.getNode("o")
	owner.client.Write("key", makeCopy(1, 1, "value"))
	c.deliver(matchNodes("oab"))
	require.Empty(t, owner.committed, "a crash of a and the loss of the disk of b would lose it")
	c.runUntilIdle(matchNodes("oab"))
	require.Len(t, owner.committed, 1)
}

func TestMemoryDurabilitySyncsWritesOfRestore(t *testing.T) {
	c := startSetCluster(t, DefaultConfig(), clustermap.Settings{MemoryDurability: true, AwaitedBackup: "backup"})
	owner := c.getNode("o")
	owner.client.Write("key", makeCopy(1, 1, "value"))
	c.deliver(allPackets)
	require.Empty(t, owner.committed, "a crash of all nodes would lose it")
	c.runUntilIdle(allPackets)
	require.Len(t, owner.committed, 1)
}
