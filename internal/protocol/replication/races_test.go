package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/replication/replicationtest"
)

// R1: a load sees a write that still awaits its sync, and may yet commit.
func TestRaceLoadWhileExpelledOwnersWriteAwaitsSync(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.write("abc", "key", makeCopy(1, 1, "old"))
	c.getNode("o").client.Write("key", makeCopy(1, 2, "new"))
	c.deliver(matchNodes("oab"))
	c.getNode("a").sync()
	c.deliver(matchNodes("oa"))

	c.expel("o")
	c.install("p")
	require.True(t, c.getNode("b").store.IsDirty())
	require.Equal(t, "new", c.load("bc", 2).copied.Value)
}

// R1: the voters that answered a load refuse the expelled owner's later write.
func TestRaceExpelledOwnersWriteArrivesAfterLoad(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.write("abc", "key", makeCopy(1, 1, "old"))
	c.getNode("o").client.Write("key", makeCopy(1, 2, "fenced"))
	delayed := c.takePackets()
	c.expel("o")
	c.install("p")
	require.Equal(t, "old", c.load("bc", 2).copied.Value)

	c.packets = delayed
	c.runUntilIdle(allPackets)
	c.requireHeld("bc", "key", makeCopy(1, 1, "old"))
	require.Equal(t, uint64(1), c.getNode("o").committed["key"].Counter)
}

// R2: replies from an earlier reconfiguration must not restore a purged key.
func TestRaceCopyDataDelayedPastCommitAndPurge(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.write("abc", "key", makeCopy(1, 1, "deleted later"))
	c.setNext("abd")
	c.installEverywhere()
	c.runUntilIdle(excludeKind(KindCompareReply))
	duplicates := slices.Clone(c.packets)
	c.runUntilIdle(excludeKind(KindFetchReply))
	duplicates = append(duplicates, c.packets...)
	c.finishReconfiguration()

	c.write("abd", "key", makeTombstone(1, 2))
	c.reconfigure("abd")
	c.requireHeld("abd", "key", noCopy)
	c.setNext("abd")
	c.install("d")
	for _, p := range duplicates {
		p.deliver()
	}
	c.requireHeld("d", "key", noCopy)
	c.finishReconfiguration()
	c.requireHeld("abd", "key", noCopy)
}

// R2: a write under an old number must not restore a purged key.
func TestRaceWriteDelayedPastPurge(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.getNode("o").client.Write("key", makeCopy(1, 1, "deleted later"))
	delayed := c.takePackets()
	c.write("abc", "key", makeTombstone(1, 2))
	c.reconfigure("abc")

	c.packets = delayed
	c.runUntilIdle(allPackets)
	c.requireHeld("abc", "key", noCopy)
}

// R2: acknowledgements under two numbers do not form a quorum.
func TestRaceAcknowledgementsUnderDifferentNumbers(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	owner := c.getNode("o")
	owner.client.Write("key", makeCopy(1, 1, "value"))
	c.runUntilIdle(matchNodes("oa"))
	c.deliver(matchNodes("ob"))
	c.getNode("b").sync()
	delayed := c.takePackets()

	c.setNext("") // Without next voters, whose majority would be missing too.
	c.install("o")
	c.runUntilIdle(matchNodes("oc"))
	for _, p := range delayed {
		p.deliver()
	}
	require.Empty(t, owner.committed)
	c.runUntilIdle(allPackets)
	require.Contains(t, owner.committed, "key")
}

// R6: a key that no source holds is removed.
func TestRaceAbandonedMemberReturnsAfterDeleteAndPurge(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.write("abc", "key", makeCopy(1, 1, "deleted later"))
	c.setNext("abd")
	c.installEverywhere()
	c.runUntilIdle(allPackets)
	c.setNext("")
	c.installEverywhere()

	c.write("abc", "key", makeTombstone(1, 2))
	c.reconfigure("abc")
	c.requireHeld("abc", "key", noCopy)
	c.requireHeld("d", "key", makeCopy(1, 1, "deleted later"))
	c.reconfigure("abd")
	c.requireHeld("abd", "key", noCopy)
}

// R6: a member of Next keeps its disk until the sources have answered.
func TestRacePowerLossDuringCopyWithOneOldDisk(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	oldDisk := c.getNode("b").store.Clone()
	c.write("ab", "key", makeCopy(1, 1, "saved"))
	c.restart("a")
	c.setNext("abc")
	c.installEverywhere()
	c.runFor(time.Second, matchNodes("ac"))

	c.restart("ac")
	c.restartOn("b", oldDisk)
	c.beginRecovery("abc")
	c.finishReconfiguration()
	c.requireHeld("abc", "key", makeCopy(1, 1, "saved"))
}

// R6: neither a removal nor a fetched copy undoes a write accepted under this number.
func TestRaceWriteAcceptedDuringCopy(t *testing.T) {
	for _, delayedKind := range []struct {
		name       string
		isSelected func(packet) bool
	}{{"compare", excludeKind(KindCompareReply)}, {"fetch", excludeKind(KindFetchReply)}} {
		t.Run(delayedKind.name, func(t *testing.T) {
			c := newCluster(t, DefaultConfig())
			c.write("abc", "updated", makeCopy(1, 1, "old"))
			c.getNode("d").store.Put(0, "equal", makeCopy(3, 1, "value"))
			c.setNext("def")
			c.installEverywhere()
			c.runUntilIdle(delayedKind.isSelected)
			delayed := c.takePackets()

			c.write("abde", "updated", makeCopy(1, 2, "new"))
			c.write("abde", "created", makeCopy(2, 1, "value"))
			c.write("abde", "equal", makeCopy(3, 1, "value"))
			c.packets = delayed
			c.finishReconfiguration()
			c.requireHeld("de", "updated", makeCopy(1, 2, "new"))
			c.requireHeld("de", "created", makeCopy(2, 1, "value"))
			c.requireHeld("de", "equal", makeCopy(3, 1, "value"))
		})
	}
}

// R8: the first voters have sync marks, so their disks qualify.
func TestRaceFirstFullRestartBeforeAnyReconfiguration(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.write("ab", "key", makeCopy(1, 1, "saved"))
	c.restart("bc")
	c.restartOn("a", replicationtest.NewStore())
	c.beginRecovery("abc")
	c.finishReconfiguration()
	c.requireHeld("abc", "key", makeCopy(1, 1, "saved"))
}

// R8: a disk from before the last reconfiguration is not a source.
func TestRaceRecoveryWithDiskFromBeforePurge(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.write("abc", "key", makeCopy(1, 1, "deleted later"))
	oldDisk := c.getNode("a").store.Clone()
	c.write("abc", "key", makeTombstone(1, 2))
	c.reconfigure("abc")

	c.restart("bc")
	c.restartOn("a", oldDisk)
	c.beginRecovery("abc")
	c.finishReconfiguration()
	c.requireHeld("abc", "key", noCopy)
}

// R8: two disks are not enough, because one of them may be old.
func TestRaceRecoveryWhileOnlyGoodCopyIsSlow(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	oldDisk := c.getNode("b").store.Clone()
	c.write("ab", "key", makeCopy(1, 1, "saved"))
	c.restart("ac")
	c.restartOn("b", oldDisk)
	c.beginRecovery("bc")
	c.installEverywhere()
	c.runFor(time.Second, matchNodes("bc"))
	require.False(t, c.canCommit())

	c.finishReconfiguration()
	c.requireHeld("bc", "key", makeCopy(1, 1, "saved"))
}

// O7: a confirmation needs a majority of Next, because the voters that did not
// serve as sources may never learn that they were replaced.
func TestRaceLaggingFormerVotersConfirmExpelledOwnersRead(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.write("abc", "key", makeCopy(1, 1, "stale"))
	c.setNext("def")
	c.installEverywhere()
	c.runUntilIdle(allPackets)
	c.commit()
	c.expel("o")
	c.install("p")
	c.getNode("p").client.Write("key", makeCopy(2, 1, "current"))
	c.runUntilIdle(matchNodes("pdef"))
	require.Contains(t, c.getNode("p").committed, "key")

	c.getNode("o").client.Confirm("key", 1, 1)
	c.runFor(time.Second, allPackets)
	require.Equal(t, 3, c.sentCounts[KindConfirmReply], "the former voters accept")
	require.Empty(t, c.getNode("o").confirmed)
}

// R1: a sync that began before a write arrived does not cover it.
func TestAcknowledgementWaitsForItsOwnSync(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	owner := c.getNode("o")
	for _, key := range []string{"synced", "unsynced"} {
		owner.client.Write(key, makeCopy(1, 1, "value"))
		c.deliver(allPackets)
	}
	for _, node := range c.nodes[:3] {
		node.voter.OnSynced(node.store.Position() - 1)
	}
	c.deliver(allPackets)
	require.Contains(t, owner.committed, "synced")
	require.NotContains(t, owner.committed, "unsynced")
}

// R5: the first source to answer missed a write, and its answer is duplicated.
func TestCopyNeedsReadQuorumOfDistinctSources(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.write("ab", "key", makeCopy(1, 1, "saved"))
	c.setNext("d")
	c.installEverywhere()
	c.packets = append(c.packets, c.packets...)
	c.runUntilIdle(matchNodes("cd"))
	require.False(t, c.canCommit())

	c.finishReconfiguration()
	c.requireHeld("d", "key", makeCopy(1, 1, "saved"))
}
