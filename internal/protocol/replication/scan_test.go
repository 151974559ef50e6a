package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/versioned"
)

func TestScanPagesThroughHighestVersionsAndDoubtsThoseThatOneVoterLacks(t *testing.T) {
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
		c.getNode("o").client.Write(key, latest)
		c.runUntilIdle(matchNodes("o" + []string{"abc", "ab", "c"}[index%3]))
		c.takePackets()
	}
	for _, withValues := range []bool{true, false} {
		var entries, doubtful []Entry
		for page, pageCount := (ScanPage{}), 0; !page.Done; pageCount++ {
			require.Less(t, pageCount, 100)
			c.getNode("p").client.Scan(0, page.NextKey, ScanOptions{WithValues: withValues}, time.Second, func(result ScanPage, err error) {
				require.NoError(t, err)
				page, entries, doubtful = result, append(entries, result.Entries...), append(doubtful, result.Doubtful...)
			})
			c.deliver(matchNodes("pabc"))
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

// scan returns the first page that owner p reads. The named replicas answer first.
func (c *testCluster) scan(replicas string) (page ScanPage) {
	c.startScan(&page)
	c.deliver(matchNodes(replicas + "p"))
	c.deliver(func(p packet) bool { return p.kind == KindScanRequest || p.kind == KindScanReply })
	require.True(c.t, page.Done)
	return page
}

func (c *testCluster) startScan(page *ScanPage) {
	c.getNode("p").client.Scan(0, "", ScanOptions{WithValues: true}, time.Second, func(result ScanPage, err error) {
		require.NoError(c.t, err)
		*page = result
	})
}

// writeUncommitted stores copied from owner on one replica, and loses the other messages.
func (c *testCluster) writeUncommitted(owner, replica string, copied versioned.Copy) {
	c.getNode(owner).client.Write("key", copied)
	c.runUntilIdle(matchNodes(owner + replica))
	c.takePackets()
}

// missAbandonedWrite returns a write that only voter a has, and that the load of owner p has missed.
func (c *testCluster) missAbandonedWrite() (abandoned versioned.Copy) {
	abandoned = makeCopy(1, 2, "abandoned")
	c.write("abc", "key", makeCopy(1, 1, "committed"))
	c.writeUncommitted("o", "a", abandoned)
	c.getNode("o").client.Cancel("key")
	require.Equal(c.t, "committed", c.load("bc", 2).copied.Value)
	c.takePackets()
	return abandoned
}

// The new voter d copies the abandoned write, and knows nothing of the load. Any later
// load that reaches c undoes that write.
func TestRaceCopySpreadsWriteThatLoadHasMissed(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	abandoned := c.missAbandonedWrite()
	c.writeUncommitted("p", "c", makeCopy(2, 1, "committed"))
	c.getNode("p").client.Cancel("key")
	c.setNext("adc")
	c.installEverywhere()
	c.runFor(3*tickInterval, matchNodes("abd"))
	c.finishReconfiguration()
	c.requireHeld("ad", "key", abandoned)

	require.Empty(t, c.scan("ad").Entries)
}

// The voters lose their memory of the load, and their recovery spreads the abandoned write.
func TestRaceWriteBackOutlastsConfigurationOfItsLoad(t *testing.T) {
	for _, isSentEarlier := range []bool{false, true} {
		c := newCluster(t, DefaultConfig())
		abandoned, owner := c.missAbandonedWrite(), c.getNode("p")
		if isSentEarlier {
			c.writeUncommitted("p", "", makeCopy(2, 1, "committed"))
		}
		c.restart("abc")
		c.beginRecovery("abc")
		c.installEverywhere()
		c.runFor(time.Second, matchNodes("abc"))
		c.commit()
		c.installEverywhere()
		delayed := c.takePackets()
		require.Equal(t, []Entry{{Key: "key", Copy: abandoned}}, c.scan("").Entries)

		if c.packets = delayed; !isSentEarlier {
			require.False(t, owner.client.ReleaseLoad("key"), "the write-back must not be logged")
			owner.client.Write("key", makeCopy(2, 1, "committed"))
		}
		c.runFor(time.Second, allPackets)
		c.requireHeld("abc", "key", abandoned)
		require.EqualValues(t, 2, owner.superseded["key"])
	}
}

func TestWriteBackContinuesUnderNewConfiguration(t *testing.T) {
	for name, prepare := range map[string]func(c *testCluster){
		"stored key": func(c *testCluster) { c.write("ab", "key", makeCopy(1, 1, "committed")) },
		"new key":    func(*testCluster) {},
		"purged key": func(c *testCluster) { c.write("abc", "key", makeTombstone(1, 1)) },
	} {
		for _, storingVoter := range []string{"", "a"} {
			c := newCluster(t, DefaultConfig())
			prepare(c)
			owner, written := c.getNode("p"), makeCopy(2, 1, "written")
			c.load("bc", 2)
			c.writeUncommitted("p", storingVoter, written)
			c.setNext("abc")
			c.install("abc")
			c.runFor(3*tickInterval, matchNodes("abc"))
			c.commit()
			c.install("abc")
			c.runFor(3*tickInterval, matchNodes("abc"))

			c.runFor(time.Second, allPackets)
			require.Equal(t, written.Version, owner.committed["key"], name)
		}
	}
}

func TestRaceAbandonedCreationFollowsForgottenMiss(t *testing.T) {
	config := DefaultConfig()
	config.MaxTrackedMisses = 3
	c := newCluster(t, config)
	c.load("bc", 2)
	for index := range config.MaxTrackedMisses {
		c.getNode("p").client.Load(fmt.Sprint(index), uint64(3+index), nil)
	}
	c.deliver(matchNodes("bcp"))
	c.takePackets()
	c.write("abc", "key", makeCopy(1, 1, "abandoned"))
	c.write("abc", "later", makeCopy(9, 1, "committed"))

	require.Equal(t, []Entry{{Key: "later", Copy: makeCopy(9, 1, "committed")}}, c.scan("ab").Entries)
}

func TestScanDoubtsAllKeysWithoutThirdVoter(t *testing.T) {
	for name, test := range map[string]struct {
		disable func(c *testCluster)
		maxWait time.Duration
	}{
		"silent":    {func(*testCluster) {}, 300 * time.Millisecond},
		"congested": {func(c *testCluster) { c.getNode("c").isCongested = true }, tickInterval},
		"expelled":  {func(c *testCluster) { c.expel("c"); c.install("p") }, tickInterval},
	} {
		c := newCluster(t, DefaultConfig())
		written := []Entry{{Key: "key", Copy: makeCopy(1, 1, "value")}}
		c.write("abc", "key", written[0].Copy)
		test.disable(c)
		var page ScanPage
		c.startScan(&page)
		c.runFor(test.maxWait, matchNodes("abp"))
		require.Equal(t, written, page.Doubtful, name)
	}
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
		require.Empty(t, c.getNode("b").voter.unsettled.loads[0].sequences)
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
		c.getNode("p").client.Load(fmt.Sprint(index), 1, nil)
	}
	c.deliver(allPackets)
	require.Len(t, c.getNode("a").voter.unsettled.loads[0].sequences, config.MaxTrackedMisses)
}

func TestScanErrors(t *testing.T) {
	config := DefaultConfig()
	config.MaxScans, config.MaxQueuedScans = 1, 0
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

func TestScansBeyondLimitWaitForTheirTurn(t *testing.T) {
	config := DefaultConfig()
	config.MaxScans = 1
	c := newCluster(t, config)
	client := c.getNode("p").client
	var errs []error
	startScans := func(timeouts ...time.Duration) {
		errs = nil
		for _, timeout := range timeouts {
			client.Scan(0, "", ScanOptions{}, timeout, func(_ ScanPage, err error) { errs = append(errs, err) })
		}
		require.Len(t, client.scans, config.MaxScans)
	}

	startScans(time.Second, time.Second, time.Second)
	c.runFor(time.Second/2, allPackets)
	require.Equal(t, []error{nil, nil, nil}, errs)

	startScans(time.Minute, time.Minute, time.Second)
	c.runFor(time.Second, matchNodes("pa"))
	client.Close()
	require.Equal(t, []error{ErrScanTimeout, ErrClosed, ErrClosed}, errs)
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
