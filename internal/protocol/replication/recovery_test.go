package replication

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/replication/replicationtest"
)

// startRecoveryFromLaggingDisk restarts a and b, which alone have the last write,
// on bad disks. It returns the good disk of a.
func startRecoveryFromLaggingDisk(t *testing.T) (*testCluster, *replicationtest.Store) {
	c := newCluster(t, DefaultConfig())
	c.write("abc", "key", makeCopy(1, 1, "old"))
	oldDisk := c.getNode("b").store.Clone()
	c.reconfigure("abc")
	c.write("ab", "key", makeCopy(1, 2, "new"))
	goodDisk := c.getNode("a").store
	c.restartOn("a", replicationtest.NewStore())
	c.restartOn("b", oldDisk)
	c.restart("c")
	c.beginRecovery("abc")
	c.requireBlockedRecovery()
	return c, goodDisk
}

func (c *testCluster) requireBlockedRecovery() {
	c.installEverywhere()
	c.runUntilIdle(allPackets)
	number := c.getMap().Partitions[0].ConfigNumber
	require.Equal(c.t, syncReport{number: number, blocked: true}, c.getNode("a").reports[0])
	require.Equal(c.t, syncReport{number: number, blocked: true}, c.getNode("b").reports[0])
	require.Empty(c.t, c.getNode("c").reports)
}

func (c *testCluster) declareDiskLost(voterIndex int) {
	c.changePartitions(func(partition *clustermap.Partition) {
		partition.Voters = slices.Clone(partition.Voters)
		partition.Voters[voterIndex].DiskLost = true
	})
}

func TestRecoveryFromTooFewDisksWaitsForReturningDisk(t *testing.T) {
	c, goodDisk := startRecoveryFromLaggingDisk(t)
	c.restartOn("a", goodDisk)
	c.beginRecovery("abc")
	c.finishReconfiguration()
	c.requireHeld("abc", "key", makeCopy(1, 2, "new"))
}

func TestRecoveryFromTooFewDisksNeedsEveryDeclaration(t *testing.T) {
	c, _ := startRecoveryFromLaggingDisk(t)
	c.declareDiskLost(0)
	c.requireBlockedRecovery()
	c.declareDiskLost(1)
	c.finishReconfiguration()
	c.requireHeld("abc", "key", makeCopy(1, 1, "old"))
}
