package replication

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// K1548
func TestCopyOfFurtherPartitionWaitsForRoom(t *testing.T) {
	c := newSetCluster(t)
	c.fillVoters(50)
	substitute := c.getNode("d")
	substitute.store.DiskSpace = clustermap.SpaceLow
	c.switchSet("abd")
	c.changeSets((*clustermap.Partition).StartCopy)
	c.installEverywhere()
	c.runFor(time.Second, allPackets)
	require.Zero(t, substitute.store.GetSummary(0).KeyCount)

	substitute.store.DiskSpace = clustermap.SpaceAmple
	c.runFor(time.Second, allPackets)

	require.EqualValues(t, 50, substitute.store.GetSummary(0).KeyCount)
}

func TestFormerVoterNearReserveDiscardsAtOnce(t *testing.T) {
	c := newSetCluster(t)
	c.fillVoters(50)
	former := c.getNode("c")
	former.store.DiskSpace = clustermap.SpaceLow
	c.switchSet("abd")
	c.tick()
	require.EqualValues(t, 50, former.store.GetSummary(0).KeyCount, "a closed set names it")

	c.copySets()
	c.tick()

	require.Zero(t, former.store.GetSummary(0).KeyCount)
	require.Zero(t, former.store.GetSyncMark(0))
}

func TestVoterWithoutRoomStoresOnlyTombstones(t *testing.T) {
	c := newSetCluster(t)
	c.getNode("a").store.IsWithoutRoom = true
	c.getNode("o").client.Write("large", makeCopy(1, 1, strings.Repeat("v", 2000)))
	c.write("abc", "deleted", makeTombstone(1, 1))

	c.requireHeld("a", "large", noCopy)
	c.requireHeld("a", "deleted", makeTombstone(1, 1))
	c.getNode("a").store.IsWithoutRoom = false
	c.runFor(time.Second, allPackets)
	require.Contains(t, c.getNode("o").committed, "large")
}

// K1552: a restart begins the delay again, but not beyond the partition's next repair.
func TestStaleDataOfFormerVoterIsDiscardedAtOnce(t *testing.T) {
	c := newSetCluster(t)
	c.fillVoters(50)
	c.switchSet("abd")
	c.copySets()
	c.tick()
	require.EqualValues(t, 50, c.getNode("c").store.GetSummary(0).KeyCount)

	c.copySets()
	c.restart("c")
	c.installEverywhere()
	c.tick()

	require.Zero(t, c.getNode("c").store.GetSummary(0).KeyCount)
}
