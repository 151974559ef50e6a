package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// installLaterMaps applies count changes that leave the sets as they are, and syncs every disk.
func (c *testCluster) installLaterMaps(count int) {
	for range count {
		c.applyDelta(clustermap.Delta{})
		c.installEverywhere()
	}
	c.runUntilIdle(allPackets)
}

// K970: the members of the open set have no sync mark that would show the age of their disks.
func TestOldDiskOfMemberThatHasNotCopiedIsNotCurrent(t *testing.T) {
	c := newSetCluster(t)
	c.installLaterMaps(1)
	oldDisk := c.getNode("d").store.Clone()
	c.installLaterMaps(6 * clustermap.DiskEpochInterval)
	recentDisk := c.getNode("e").store.Clone()
	c.switchSet("def")
	c.write("abcdef", "key", makeCopy(1, 1, "value"))
	c.restartOn("d", oldDisk)
	c.restartOn("e", recentDisk)
	c.runUntilIdle(allPackets)
	c.restart("def")
	c.switchSet("abc")
	c.requireLoadWaits("abcde")
	c.requireLoaded("adef", "value")
}

func TestSetIsReadableAfterPowerLossThatDropsLatestDiskEpochs(t *testing.T) {
	c := newSetCluster(t)
	c.write("abc", "key", makeCopy(1, 1, "value"))
	c.installLaterMaps(6*clustermap.DiskEpochInterval - 1)
	for range 2 * clustermap.DiskEpochInterval {
		c.applyDelta(clustermap.Delta{})
	}
	c.openSet("def")
	require.NotZero(t, c.getMap().Partitions[0].Voters[0].SyncMark)
	c.restart("abde")
	c.crash("cf")
	c.switchSet("abd")
	c.requireLoaded("abde", "value")
}
