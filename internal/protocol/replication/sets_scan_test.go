package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

func TestScanNeedsEveryMemberOfOpenSet(t *testing.T) {
	c := newSetCluster(t)
	c.write("abc", "key", makeCopy(1, 1, "old"))
	c.openSet("cde")
	c.install("o")
	c.write("cde", "key", makeCopy(1, 2, "new"))
	require.Nil(t, c.scanSets("ab"), "only c knows of the later set")
}

func TestScanDoubtsCopyThatOneMemberLacks(t *testing.T) {
	c := newSetCluster(t)
	c.storeCopy("ab", makeCopy(1, 1, "uncommitted"))
	require.Len(t, c.scanSets("abc").Doubtful, 1)
}

func TestScanTrustsClosedSetWithoutExpelledMember(t *testing.T) {
	c := newSetCluster(t)
	c.storeCopy("ab", makeCopy(1, 1, "uncommitted"))
	c.expel("c")
	c.switchSet("abd")
	require.Len(t, c.scanSets("abd").Entries, 1)

	c.rejoin("c")
	c.crash("ab")
	c.switchSet("cde")
	c.requireLoadWaits("cde")
}

func TestScanDoubtsAllKeysWithoutContinuousMemberOfClosedSet(t *testing.T) {
	c := newSetCluster(t)
	c.storeCopy("ab", makeCopy(1, 1, "uncommitted"))
	c.switchSet("abd")
	require.Len(t, c.scanSets("abd").Doubtful, 1)
	c.requireLoaded("cd", "")
}

func TestRaceWriteReachesOnlyClosedMembersAfterCopy(t *testing.T) {
	c := newSetCluster(t)
	c.crash("c")
	c.switchSet("abd")
	c.changeSets((*clustermap.Partition).StartCopy)
	c.installEverywhere()
	c.runUntilIdle(allPackets)
	c.getNode("o").client.Write("key", makeCopy(1, 1, "uncommitted"))
	c.getNode("o").client.Cancel("key")
	c.runUntilIdle(matchNodes("oab"))
	c.takePackets()
	require.Len(t, c.scanSets("abd").Doubtful, 1)

	c.commit()
	c.installEverywhere()
	c.requireLoaded("d", "")
}

func TestRejoinedMemberReportsUnsyncedCopyOfItsEarlierIncarnation(t *testing.T) {
	c := newSetCluster(t)
	entries := []Entry{{Key: "key", Copy: makeCopy(1, 1, "value")}}
	c.getNode("o").client.Write("key", entries[0].Copy)
	c.deliver(allPackets)
	c.expel("c")
	c.rejoin("c")
	rejoined := c.getNode("c")
	unsettledKeys, _ := rejoined.voter.listUnsettledKeys(0, entries, false)
	require.Equal(t, []string{"key"}, unsettledKeys)

	rejoined.voter.OnSynced(rejoined.store.Position())
	unsettledKeys, lateKeys := rejoined.voter.listUnsettledKeys(0, entries, false)
	require.Empty(t, append(unsettledKeys, lateKeys...))
}

func TestScanWaitsForFirstPlacement(t *testing.T) {
	c := newEmptyCluster(t, DefaultConfig(), clustermap.Settings{PartitionCount: 1, FormatVersion: wire.Version}, "abcp")
	c.changeSets(c.getMap().ConvertToSets)
	c.installEverywhere()
	var err error
	c.getNode("p").client.Scan(0, "", ScanOptions{}, time.Second, func(_ ScanPage, scanErr error) { err = scanErr })
	c.runFor(2*time.Second, allPackets)
	require.ErrorIs(t, err, ErrScanTimeout)
}
