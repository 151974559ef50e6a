package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScanPagesThroughHighestVersionsAndDoubtsThoseOfOneVoter(t *testing.T) {
	config := DefaultConfig()
	config.MaxPageKeys, config.MaxPageBytes = 5, 12
	c := newCluster(t, config)
	expected := []Entry{{Key: "", Copy: makeCopy(1, 1, "value of the empty key")}}
	c.write("abc", "", expected[0].Copy)
	var expectedDoubtful []Entry
	for index := range 60 {
		key, latest := fmt.Sprintf("%02d", index), makeCopy(1, 2, "new")
		if index%2 == 0 {
			c.write("abc", key, makeCopy(1, 1, "old"))
		}
		if index%5 == 0 {
			latest = makeTombstone(1, 2)
		}
		if index%3 != 0 {
			expectedDoubtful = append(expectedDoubtful, Entry{Key: key, Copy: latest})
		} else if !latest.Tombstone {
			expected = append(expected, Entry{Key: key, Copy: latest})
		}
		c.write([]string{"ab", "bc", "ac"}[index%3], key, latest)
	}
	for _, withValues := range []bool{true, false} {
		var entries, doubtful []Entry
		for page, pageCount := (ScanPage{}), 0; !page.Done; pageCount++ {
			require.Less(t, pageCount, 100)
			c.getNode("p").client.Scan(0, page.NextKey, ScanOptions{WithValues: withValues}, time.Second, func(result ScanPage, err error) {
				require.NoError(t, err)
				page, entries, doubtful = result, append(entries, result.Entries...), append(doubtful, result.Doubtful...)
			})
			c.deliver(matchNodes("pab"))
		}
		require.Equal(t, expected, entries)
		require.Equal(t, expectedDoubtful, doubtful)
		for _, list := range [][]Entry{expected, expectedDoubtful} {
			for index := range list {
				list[index].Copy.Value = ""
			}
		}
	}
}

func TestScanReturnsTombstonesWithDeadlineSeparately(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	retained := makeTombstone(1, 1)
	retained.Deadline, retained.Value = 1, "locks"
	c.write("abc", "deleted", makeTombstone(1, 1))
	c.write("abc", "locked", retained)

	page := c.scan("ab")
	require.Empty(t, page.Entries)
	require.Equal(t, []Entry{{Key: "locked", Copy: retained}}, page.Retained)
}

// scan returns the first page that owner p reads from the named replicas.
func (c *testCluster) scan(replicas string) (page ScanPage) {
	c.getNode("p").client.Scan(0, "", ScanOptions{WithValues: true}, time.Second, func(result ScanPage, err error) {
		require.NoError(c.t, err)
		page = result
	})
	c.deliver(matchNodes(replicas + "p"))
	require.True(c.t, page.Done)
	return page
}

func TestScanDoubtsUnsyncedCopyOfMajority(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	written := []Entry{{Key: "key", Copy: makeCopy(1, 1, "value")}}
	c.getNode("o").client.Write("key", written[0].Copy)
	c.deliver(allPackets)
	require.Equal(t, written, c.scan("ab").Doubtful)

	c.runUntilIdle(allPackets)
	require.Equal(t, written, c.scan("ab").Entries)
}

func TestRaceAbandonedWriteReachesMajorityAfterLoad(t *testing.T) {
	for _, isNewKey := range []bool{false, true} {
		c := newCluster(t, DefaultConfig())
		if !isNewKey {
			c.write("abc", "key", makeCopy(1, 1, "committed"))
		}
		c.load("bc", 2)
		c.write("abc", "key", makeCopy(1, 2, "abandoned"))
		require.Len(t, c.scan("ab").Doubtful, 1)

		c.write("abc", "key", makeCopy(2, 1, "committed"))
		require.Equal(t, []Entry{{Key: "key", Copy: makeCopy(2, 1, "committed")}}, c.scan("ab").Entries)
		require.Empty(t, c.getNode("b").voter.unsettled.loadSequences)
	}
}

func TestRaceWriteReachesOnlyFormerVotersAfterTheirCopy(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.write("abc", "key", makeCopy(1, 1, "committed"))
	c.write("abc", "other", makeCopy(1, 1, "committed"))
	c.setNext("def")
	c.installEverywhere()
	c.runUntilIdle(allPackets)
	c.getNode("o").client.Write("key", makeTombstone(1, 2))
	c.runUntilIdle(matchNodes("oabc"))

	page := c.scan("abde")
	require.Equal(t, []Entry{{Key: "key", Copy: makeTombstone(1, 2)}}, page.Doubtful)
	require.Len(t, page.Entries, 1)
}

func TestVoterTracksBoundedNumberOfMisses(t *testing.T) {
	config := DefaultConfig()
	config.MaxTrackedMisses = 3
	c := newCluster(t, config)
	for index := range 10 {
		c.getNode("p").client.Load(fmt.Sprint(index), 1)
	}
	c.deliver(allPackets)
	require.Len(t, c.getNode("a").voter.unsettled.loadSequences, config.MaxTrackedMisses)
}

func TestScanErrors(t *testing.T) {
	config := DefaultConfig()
	config.MaxScans = 1
	c := newCluster(t, config)
	client := c.getNode("p").client
	var errs []error
	done := func(_ ScanPage, err error) { errs = append(errs, err) }

	client.Scan(7, "", ScanOptions{}, time.Second, done)
	require.EqualError(t, errs[0], "partition is 7, expected less than 1")
	client.Scan(0, "", ScanOptions{}, time.Second, done)
	client.Scan(0, "", ScanOptions{}, time.Second, done)
	require.ErrorIs(t, errs[1], ErrTooManyScans)
	c.runFor(time.Second, matchNodes("pa"))
	require.ErrorIs(t, errs[2], ErrScanTimeout)

	client.Scan(0, "", ScanOptions{}, time.Second, done)
	client.Close()
	client.Scan(0, "", ScanOptions{}, time.Second, done)
	c.runFor(2*time.Second, allPackets)
	require.Equal(t, []error{ErrClosed, ErrClosed}, errs[3:])
}

func TestRaceLaggingFormerVotersAnswerScan(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.write("abc", "key", makeCopy(1, 1, "old"))
	c.setNext("def")
	c.installEverywhere()
	c.runUntilIdle(allPackets)
	c.commit()
	c.install("defo")
	c.write("def", "key", makeCopy(1, 2, "new"))

	var entries []Entry
	c.getNode("p").client.Scan(0, "", ScanOptions{WithValues: true}, time.Second, func(page ScanPage, err error) {
		require.NoError(t, err)
		entries = page.Entries
	})
	c.deliver(matchNodes("pabc"))
	require.Empty(t, entries)
	c.install("p")
	c.deliver(allPackets)
	require.Equal(t, []Entry{{Key: "key", Copy: makeCopy(1, 2, "new")}}, entries)
}

func TestVoterServesScansWithinItsBudget(t *testing.T) {
	const keyCount, scanCount = 50, 10
	config := DefaultConfig()
	config.WorkPerTick = keyCount
	c := newCluster(t, config)
	for index := range keyCount {
		c.write("abc", fmt.Sprint(index), makeCopy(1, 1, "value"))
	}
	pageCount := 0
	for range scanCount {
		c.getNode("p").client.Scan(0, "", ScanOptions{}, time.Minute, func(page ScanPage, err error) {
			require.NoError(t, err)
			require.Len(t, page.Entries, keyCount)
			pageCount++
		})
	}

	c.deliver(allPackets)
	require.Equal(t, 1, pageCount)

	c.runFor(5*time.Second, allPackets)
	require.Equal(t, scanCount, pageCount)
}
