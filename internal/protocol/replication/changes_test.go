package replication

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

func makeTimedCopy(counter uint64, writeTime int64) versioned.Copy {
	copied := makeCopy(1, counter, "value")
	copied.Time = writeTime
	return copied
}

// scanChanges returns the first page of the keys that were written after the given time.
func (c *testCluster) scanChanges(sources string, after int64) (page ScanPage) {
	options := ScanOptions{WithValues: true, Changes: TimeWindow{After: after, Before: math.MaxInt64}}
	c.getNode("p").client.Scan(0, "", options, time.Second, func(result ScanPage, err error) {
		require.NoError(c.t, err)
		page = result
	})
	c.runFor(time.Second, matchNodes(sources+"p"))
	return page
}

func (c *testCluster) countCandidates(after int64) (count int) {
	c.getNode("a").voter.visitCandidates(&ScanRequest{Changes: TimeWindow{After: after, Before: math.MaxInt64}}, func(string, versioned.Header) bool {
		count++
		return true
	})
	return count
}

func TestScanOfChangesReturnsCopiesAndTombstonesAfterTime(t *testing.T) {
	c := newSetCluster(t)
	tombstone, changed := makeTombstone(1, 1), makeTimedCopy(1, 11)
	tombstone.Time, changed.Metadata = 12, "token"
	c.write("abc", "at the limit", makeTimedCopy(1, 10))
	c.write("abc", "changed", changed)
	c.write("abc", "deleted", tombstone)
	require.Equal(t, []Entry{{Key: "changed", Copy: changed}, {Key: "deleted", Copy: tombstone}}, c.scanChanges("abc", 10).Entries)
}

func TestWorkOfScanOfChangesFollowsWrites(t *testing.T) {
	const keyCount = 200
	c := newSetCluster(t)
	for index := range keyCount {
		c.write("abc", fmt.Sprint(index), makeTimedCopy(1, 1))
	}
	require.Zero(t, c.countCandidates(1))
	for counter := uint64(2); counter < 2*minRecentChanges; counter++ {
		c.write("abc", fmt.Sprint(counter), makeTimedCopy(counter, int64(counter)))
		require.Equal(t, 1, c.countCandidates(int64(counter)-1))
	}
	require.Equal(t, keyCount, c.countCandidates(1), "the list has dropped its first writes")
}

// The copies arrive in another order than that of their times.
func TestScanOfChangesReturnsCopyThatCameFromClosedSet(t *testing.T) {
	c := newSetCluster(t)
	c.write("abc", "key", makeTimedCopy(1, 10))
	c.switchSet("abd")
	c.changeSets((*clustermap.Partition).StartCopy)
	c.installEverywhere()
	copying := c.getNode("d").voter
	request, isFound := &ScanRequest{Changes: TimeWindow{After: 5, Before: 20}}, false
	copying.visitCandidates(request, func(string, versioned.Header) bool { return true })
	c.runUntilIdle(allPackets)
	copying.visitCandidates(request, func(key string, _ versioned.Header) bool {
		isFound = key == "key"
		return true
	})
	require.True(t, isFound)
}

// R16
func TestScanTrustsLateCopyOfWholeOpenSet(t *testing.T) {
	c := newSetCluster(t)
	c.crash("c")
	c.switchSet("abd")
	c.write("abd", "key", makeTimedCopy(1, 10))
	require.Len(t, c.scanChanges("abd", 5).Entries, 1)
}

// F3: the later write has a time before the window, since its owner's estimate is behind.
func TestScanOfChangesDoubtsClosedSetWithoutSoleSource(t *testing.T) {
	c := newSetCluster(t)
	c.write("abc", "key", makeTimedCopy(1, 10))
	c.switchSet("def")
	c.storeCopy("def", makeTimedCopy(2, 9))
	page := c.scanChanges("abcdef", 9)
	require.Empty(t, page.Entries)
	require.Len(t, page.Doubtful, 1)
}

// A poller of format 6 takes any one answer.
func TestOnlyVoterWithEveryWriteReportsPartitionAsUnchanged(t *testing.T) {
	c := newEmptyCluster(t, DefaultConfig(), clustermap.Settings{PartitionCount: 1, FormatVersion: 6}, "abcdop")
	c.openSet("abc")
	c.finishReconfiguration()
	c.write("abc", "key", makeTimedCopy(1, 10))
	c.switchSet("abd")
	isUnchanged := func(name string, after int64) bool {
		return c.getNode(name).voter.ListUnchangedPartitions(0, 1, after).Contains(0)
	}
	require.True(t, isUnchanged("a", 10))
	require.False(t, isUnchanged("a", 9))
	require.False(t, isUnchanged("c", 10), "it lacks the writes of the open set")
	require.False(t, isUnchanged("d", 9), "it lacks the writes of the closed set")
}

func TestPurgeStopsAtChangeFloor(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	tombstone := makeTombstone(1, 1)
	tombstone.Time = 10
	c.write("abc", "key", tombstone)
	for index, expected := range []versioned.Copy{tombstone, noCopy} {
		c.changePartitions(func(p *clustermap.Partition) { p.ChangeFloor = tombstone.Time - 1 + int64(index) })
		c.reconfigure("abc")
		c.requireHeld("abc", "key", expected)
	}
}
