package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/replication/replicationtest"
)

func TestWriteNeedsEveryMemberOfOpenSet(t *testing.T) {
	c := newSetCluster(t)
	owner := c.getNode("o")
	owner.client.Write("key", makeCopy(1, 1, "value"))
	c.runFor(time.Second, matchNodes("oab"))
	require.Empty(t, owner.committed)

	c.switchSet("abd")
	c.runUntilIdle(matchNodes("oabd"))
	require.Contains(t, owner.committed, "key", "the write waits neither for c nor for a copy")
}

func TestConfirmationNeedsEveryMemberOfOpenSet(t *testing.T) {
	c := newSetCluster(t)
	c.write("abc", "key", makeCopy(1, 1, "value"))
	c.expel("o")
	c.install("p")
	c.requireLoaded("c", "value")

	owner := c.getNode("o")
	owner.client.Confirm("key", 1, 7)
	c.deliver(matchNodes("oab"))
	require.Empty(t, owner.confirmed, "only c knows that the record has another owner")
}

func TestOneContinuousMemberSuffices(t *testing.T) {
	c := newSetCluster(t)
	c.write("abc", "key", makeCopy(1, 1, "value"))
	c.crash("ab")
	c.switchSet("cde")
	c.requireLoaded("c", "value")

	c.expel("c")
	c.rejoin("c")
	c.switchSet("cde")
	c.requireLoaded("c", "value")
	c.copySets()
	c.requireHeld("cde", "key", makeCopy(1, 1, "value"))
}

// restartWithOldDisk restarts a, b and c. Only a lacks the second of two writes.
func restartWithOldDisk(c *testCluster) {
	c.write("abc", "key", makeCopy(1, 1, "old"))
	oldDisk := c.getNode("a").store.Clone()
	c.write("abc", "key", makeCopy(1, 2, "new"))
	c.restartOn("a", oldDisk)
	c.restart("bc")
}

func TestOneRestartedDiskIsNoSource(t *testing.T) {
	c := newSetCluster(t)
	restartWithOldDisk(c)
	c.crash("c")
	c.switchSet("abd")
	c.requireLoadWaits("ad")
	c.requireLoaded("ab", "new")

	c.crash("b")
	c.switchSet("ade")
	c.changeSets((*clustermap.Partition).StartCopy)
	c.installEverywhere()
	c.runFor(time.Second, allPackets)
	c.requireLoadWaits("ade")
	require.False(t, c.canCommit())
}

// K5.
func TestRecentOldDiskBesideEmptyOneLosesNoWrite(t *testing.T) {
	c := newSetCluster(t)
	restartWithOldDisk(c)
	c.restartOn("b", replicationtest.NewStore())
	c.switchSet("abc")
	c.requireLoadWaits("ab")
	require.True(t, c.getNode("b").reports[0].blocked)
	require.False(t, c.getNode("a").reports[0].blocked)

	c.requireLoaded("abc", "new")
	c.copySets()
	c.requireHeld("abc", "key", makeCopy(1, 2, "new"))
}

func TestLastCurrentDiskSufficesOnceOthersHaveAnsweredOrAreLost(t *testing.T) {
	c := newSetCluster(t)
	c.write("abc", "key", makeCopy(1, 1, "value"))
	c.restart("a")
	c.restartOn("b", replicationtest.NewStore())
	c.crash("c")
	c.switchSet("abd")
	c.requireLoadWaits("abd")

	c.changeSets(func(p *clustermap.Partition) *clustermap.Partition {
		return c.getMap().MarkLostDisks(p, []string{"c"})
	})
	c.installEverywhere()
	c.requireLoadWaits("abd") // The map has yet to show that writes may be lost (R23).
	c.markEmptyDisks()
	c.requireLoadWaits("ad")
	c.requireLoaded("abd", "value")
}

func TestEmptyDiskOfMemberThatHasNotCopiedIsNotCurrent(t *testing.T) {
	c := newSetCluster(t)
	c.switchSet("def")
	c.write("abcdef", "key", makeCopy(1, 1, "value"))
	c.restartOn("d", replicationtest.NewStore())
	c.restartOn("e", replicationtest.NewStore())
	c.runUntilIdle(allPackets)
	c.restart("def")
	c.switchSet("abc")
	c.markEmptyDisks()
	c.requireLoadWaits("abcde")
	c.requireLoaded("adef", "value")
}

// A power loss can follow a change of the map before any member has installed it.
func TestSetThatNoMemberHasSeenIsReadable(t *testing.T) {
	c := newSetCluster(t)
	c.write("abc", "key", makeCopy(1, 1, "value"))
	c.openSet("def")
	c.restart("abde")
	c.crash("cf")
	c.switchSet("abd")
	c.requireLoaded("abde", "value")
}

func TestDiskFromBeforeLastCopyIsNotCurrent(t *testing.T) {
	c := newSetCluster(t)
	oldDisks := []*replicationtest.Store{c.getNode("a").store.Clone(), c.getNode("b").store.Clone()}
	c.write("abc", "key", makeCopy(1, 1, "value"))
	c.copySets()
	c.restartOn("a", oldDisks[0])
	c.restartOn("b", oldDisks[1])
	c.restart("c")
	c.switchSet("abc")
	c.markEmptyDisks()
	c.requireLoadWaits("ab")
	c.requireLoaded("abc", "value")
}

func TestRestartedDisksDoNotReplaceContinuousMember(t *testing.T) {
	config := DefaultConfig()
	config.HedgeTimeout = 0
	c := startSetCluster(t, config, clustermap.Settings{MemoryDurability: true})
	c.getNode("o").client.Write("key", makeCopy(1, 1, "value"))
	c.deliver(allPackets)
	require.Contains(t, c.getNode("o").committed, "key", "a full set acknowledges before its sync")
	c.restart("ab")
	c.switchSet("abc")
	c.requireLoadWaits("ab")
	c.requireLoaded("c", "value")
}

func TestMemoryDurabilitySyncsInSetOfTwo(t *testing.T) {
	c := startSetCluster(t, DefaultConfig(), clustermap.Settings{MemoryDurability: true})
	c.switchSet("ab")
	owner := c.getNode("o")
	owner.client.Write("key", makeCopy(1, 1, "value"))
	c.deliver(allPackets)
	require.Empty(t, owner.committed, "a crash of a and the loss of the disk of b would lose it")
	c.runUntilIdle(allPackets)
	require.Contains(t, owner.committed, "key")
}

func TestRaceWriteOfClosedSetArrivesAfterCopy(t *testing.T) {
	c := newSetCluster(t)
	owner := c.getNode("o")
	owner.client.Write("key", makeCopy(1, 1, "value"))
	delayed := c.takePackets()
	c.openSet("def")
	c.changeSets((*clustermap.Partition).StartCopy)
	c.install("def")
	c.runUntilIdle(matchNodes("adef"))
	require.True(t, c.canCommit())

	// The owner never hears of the new map.
	c.packets = delayed
	c.runUntilIdle(func(p packet) bool { return p.kind == KindWriteRequest })
	for _, reply := range c.takePackets() {
		if reply.kind == KindWriteReply {
			owner.client.Receive(reply.from.member.Incarnation, reply.decode())
		}
	}
	require.Empty(t, owner.committed, "the copy has missed the write")
}

func TestEverySetIsReadUntilItIsCopied(t *testing.T) {
	c := newSetCluster(t)
	c.switchSet("ade")
	c.write("ade", "key", makeCopy(1, 1, "value"))
	c.crash("a")
	c.switchSet("bcf")
	c.requireLoadWaits("bcf")
	c.requireLoaded("bd", "value")
}

func TestSetIsKeptAlthoughNextOneHasItsMember(t *testing.T) {
	c := newSetCluster(t)
	c.write("abc", "key", makeCopy(1, 1, "value"))
	c.switchSet("ade")
	c.requireLoadWaits("de")
	c.crash("a")
	c.switchSet("def")
	c.requireLoaded("bd", "value")
}

func TestRaceScanUnderEarlierNumberFollowsWriteOfDisjointSet(t *testing.T) {
	c := newSetCluster(t)
	c.write("abc", "key", makeCopy(1, 1, "old"))
	c.openSet("def")
	c.install("odef")
	owner := c.getNode("o")
	owner.client.Write("key", makeCopy(1, 2, "new"))
	c.runFor(time.Second, matchNodes("odef"))
	require.EqualValues(t, 1, owner.committed["key"].Counter, "a, b and c would answer a scan with the old value")

	c.runFor(time.Second, matchNodes("oadef"))
	require.EqualValues(t, 2, owner.committed["key"].Counter)
	clear(c.sentCounts)
	c.write("def", "other", makeCopy(1, 1, "value"))
	require.Zero(t, c.sentCounts[KindLoadRequest], "one fence serves the partition")
}

func TestReturningMemberCopiesOnlyDifferences(t *testing.T) {
	c := newSetCluster(t)
	for index := range 100 {
		c.write("abc", fmt.Sprint(index), makeCopy(1, 1, "value"))
	}
	c.switchSet("abd")
	c.write("abd", "key", makeCopy(1, 1, "missed"))
	c.copySets()
	c.switchSet("abc")
	c.copySets()
	c.requireHeld("c", "key", makeCopy(1, 1, "missed"))
	require.EqualValues(t, 1, c.getNode("c").voter.Stats().FetchedCopies)
	require.Zero(t, c.getNode("c").voter.Stats().DiscardedCopies)
}

// returnAfterPurge opens the set of a, b and c, of which c has a record that the others have deleted and purged.
func returnAfterPurge(t *testing.T) *testCluster {
	c := newSetCluster(t)
	c.write("abc", "key", makeCopy(1, 1, "deleted"))
	c.switchSet("abd")
	c.write("abd", "key", makeTombstone(1, 2))
	c.copySets()
	c.requireHeld("abd", "key", makeTombstone(1, 2))
	returning := c.getNode("c")
	returning.voter.store = fullStore{returning.store} // The backlog delays the discard of its stale data.
	c.copySets()
	c.requireHeld("abd", "key", noCopy)
	c.switchSet("abc")
	returning.voter.store = returning.store
	c.requireHeld("c", "key", makeCopy(1, 1, "deleted"))
	return c
}

func TestMemberThatHasMissedPurgeRevivesNoRecord(t *testing.T) {
	c := returnAfterPurge(t)
	owner := c.getNode("p")
	owner.client.Load("key", 2, nil)
	c.deliver(matchNodes("pc"))
	c.deliver(matchNodes("pa"))
	require.Equal(t, loadResult{}, owner.loaded["key"])
	page := c.scanSets("abcd")
	require.Empty(t, append(page.Entries, page.Doubtful...))

	c.copySets()
	c.requireHeld("abc", "key", noCopy)
}

func TestWriteAfterMissedPurgeSurvivesRestart(t *testing.T) {
	c := returnAfterPurge(t)
	c.write("abc", "other", makeCopy(1, 1, "value"))
	c.restart("c")
	c.switchSet("cef")
	c.write("abcef", "third", makeCopy(1, 1, "value"))
	require.Zero(t, c.getNode("c").voter.Stats().DiscardedCopies, "a copy from the other members would hide a second erasure")
	c.requireHeld("c", "other", makeCopy(1, 1, "value"))
	c.requireHeld("c", "key", noCopy)
}

func TestRepairSpreadsUncommittedCopy(t *testing.T) {
	c := newSetCluster(t)
	c.storeCopy("a", makeCopy(1, 1, "uncommitted"))
	c.copySets()
	c.requireHeld("abc", "key", makeCopy(1, 1, "uncommitted"))
}

func TestCopyResumesWhenSourceReturns(t *testing.T) {
	c := newSetCluster(t)
	c.write("abc", "key", makeCopy(1, 1, "value"))
	c.crash("abc")
	c.switchSet("def")
	c.changeSets((*clustermap.Partition).StartCopy)
	c.installEverywhere()
	owner := c.getNode("p")
	owner.client.Load("key", 2, nil)
	c.runFor(time.Second, allPackets)
	require.Zero(t, c.getNode("d").voter.Stats().CopyingPartitions, "a copy without sources takes no slot")

	c.join("a", "a", c.getNode("a").store)
	c.join("b", "b", c.getNode("b").store)
	c.installEverywhere()
	c.runUntilIdle(allPackets)
	require.Equal(t, "value", owner.loaded["key"].copied.Value)
	require.True(t, c.canCommit())
}

func TestConvertedVotersAreReadAsMajority(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.write("ab", "key", makeCopy(1, 1, "value"))
	c.changeSets(c.getMap().ConvertToSets)
	c.installEverywhere()
	c.requireLoadWaits("c")
	c.requireLoaded("bc", "value")

	c.restart("bc")
	c.switchSet("abc")
	c.requireLoadWaits("bc")
	c.copySets()
	c.requireHeld("abc", "key", makeCopy(1, 1, "value"))
}

func TestClosedSetHintsOnlyIfNoVoterHasItsKeys(t *testing.T) {
	for voters, expectedHinter := range map[string]string{"dab": "a", "def": "abc"} {
		c := newSetCluster(t)
		expiring := makeCopy(1, 1, "value")
		expiring.Deadline = (c.now + time.Second).Milliseconds()
		c.write("abc", "key", expiring)
		c.switchSet(voters)
		c.runFor(3*time.Second, allPackets)
		hinters := ""
		for _, node := range c.nodes {
			if len(node.hints) > 0 {
				hinters += node.member.Name
			}
		}
		require.Equal(t, expectedHinter, hinters)
	}
}

// K901.
func TestRejoinedProcessIsAwaitedBeforeRestartedDisks(t *testing.T) {
	c := newSetCluster(t)
	c.write("abc", "key", makeCopy(1, 1, "old"))
	firstDisk, secondDisk := c.getNode("a").store.Clone(), c.getNode("b").store.Clone()
	c.write("abc", "key", makeCopy(1, 2, "new"))
	c.restartOn("a", firstDisk)
	c.restartOn("b", secondDisk)
	c.expel("c")
	c.rejoin("c")
	c.switchSet("abc")

	c.requireLoadWaits("ab")
	c.requireLoaded("abc", "new")
}
