package replication

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/replication/replicationtest"
)

var kilobyteValue = strings.Repeat("x", 1024)

// fillVoters stores keyCount records directly on a, b and c.
func (c *testCluster) fillVoters(keyCount int) {
	for index := range keyCount {
		key := fmt.Sprint("device:", index)
		for _, node := range c.nodes[:3] {
			node.store.Put(uint32(c.getMap().HashKey(key)), key, makeCopy(uint64(index+1), 1, kilobyteValue))
		}
	}
	c.runUntilIdle(allPackets)
}

func TestCopyCostFollowsDifferences(t *testing.T) {
	const keyCount = 5000
	c := newCluster(t, DefaultConfig())
	c.fillVoters(keyCount)
	c.restart("a")
	c.reconfigure("bc")
	for index := range 10 {
		c.write("bc", fmt.Sprint("device:", index), makeCopy(keyCount+1, 1, "changed"))
	}
	c.reconfigure("abc")
	require.Equal(t, uint64(10), c.getNode("a").voter.Stats().FetchedCopies)
	require.Less(t, c.sentBytes, 8*keyCount)
	c.requireHeld("a", "device:9", makeCopy(keyCount+1, 1, "changed"))

	c.reconfigure("abd")
	require.Equal(t, uint64(keyCount), c.getNode("d").voter.Stats().FetchedCopies)
	require.Less(t, c.sentBytes, 1200*keyCount, "each value is sent once")
}

func TestCopyRepairsLaggingVoterAndLowersUncommittedCopy(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.write("ab", "key", makeCopy(1, 1, "committed"))
	c.getNode("d").store.Put(0, "key", makeCopy(1, 2, "uncommitted"))
	c.reconfigure("acd")
	c.requireHeld("acd", "key", makeCopy(1, 1, "committed"))
}

func TestSyncIsReportedOnlyWhenDurableAndCurrent(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.write("abc", "key", makeCopy(1, 1, "value"))
	joiner := c.getNode("d")
	c.setNext("abd")
	c.installEverywhere()
	c.deliver(allPackets)
	require.Equal(t, 2, joiner.store.CountUnsynced())
	joiner.voter.OnSynced(joiner.store.Position() - 1)
	require.Empty(t, joiner.reports)
	crashed := joiner.store.Clone()
	crashed.Crash(1)
	require.Zero(t, crashed.GetSyncMark(0), "the mark follows the data")

	c.setNext("")
	c.installEverywhere()
	c.runUntilIdle(allPackets)
	require.Empty(t, joiner.reports)
}

func TestFirstPlacementNeedsNoMessagesOrTicks(t *testing.T) {
	c := newEmptyCluster(t, DefaultConfig(), clustermap.Settings{PartitionCount: 4096}, "abc")
	c.setNext("abc")
	c.installEverywhere()
	require.Empty(t, c.packets)
	c.runUntilIdle(allPackets)
	require.True(t, c.canCommit())
}

func TestCopiesAreThrottled(t *testing.T) {
	config := DefaultConfig()
	c := newEmptyCluster(t, config, clustermap.Settings{PartitionCount: 64}, "abcd")
	c.reconfigure("abc")
	c.fillVoters(8000)
	c.setNext("d")
	c.install("d")
	require.Len(t, c.packets, 3*config.CopyWindow)
	c.runUntilIdle(allPackets)
	joiner := c.getNode("d").voter
	require.Less(t, joiner.Stats().FetchedCopies, uint64(4000), "the budget lasts until the next tick")

	c.runFor(time.Second, allPackets)
	require.True(t, c.canCommit())
	require.Equal(t, uint64(8000), joiner.Stats().FetchedCopies)
}

func TestCopyContinuesFromAnotherSource(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.fillVoters(10)
	c.setNext("d")
	c.installEverywhere()
	c.runUntilIdle(excludeKind(KindFetchRequest))
	c.takePackets()[0].to.crashed = true
	c.finishReconfiguration()
	c.requireHeld("d", "device:0", makeCopy(1, 1, kilobyteValue))
}

func TestRecoveryIsBlockedWithoutQualifiedDisk(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.write("abc", "key", makeCopy(1, 1, "value"))
	oldDisk := c.getNode("a").store.Clone()
	c.reconfigure("ab")
	c.restartOn("a", oldDisk)
	c.restartOn("b", replicationtest.NewStore())
	c.beginRecovery("ab")
	c.installEverywhere()
	c.runUntilIdle(allPackets)
	require.Equal(t, syncReport{number: c.getMap().Partitions[0].ConfigNumber, blocked: true}, c.getNode("a").reports[0])
	require.True(t, c.getNode("b").reports[0].blocked)
	c.requireHeld("a", "key", makeCopy(1, 1, "value"))
}

// BenchmarkCopyLostNode reports the simulated time and the traffic with which
// one node takes over 75,000 records of 1 KB.
func BenchmarkCopyLostNode(b *testing.B) {
	for _, scenario := range []struct{ name, next string }{{"survivors", "bc"}, {"empty", "bcd"}} {
		for _, partitionCount := range []uint32{5, 50, 500} {
			b.Run(fmt.Sprintf("%s/%d_partitions", scenario.name, partitionCount), func(b *testing.B) {
				for b.Loop() {
					c := newEmptyCluster(b, DefaultConfig(), clustermap.Settings{PartitionCount: partitionCount}, "abcd")
					c.reconfigure("abc")
					c.fillVoters(75_000)
					c.expel("a")
					startedAt := c.now
					c.reconfigure(scenario.next)
					b.ReportMetric((c.now - startedAt).Seconds(), "simulated-s")
					b.ReportMetric(float64(c.sentBytes)/1e6, "sent-MB")
				}
			})
		}
	}
}

func TestEqualVersionsComeFromSourceThatAnsweredFirst(t *testing.T) {
	reply := new(CompareReply)
	for index := range 100 {
		reply.Versions = append(reply.Versions, KeyVersion{Key: fmt.Sprint("key-", index)})
	}
	fetches := selectHighestVersions([]sourceReply{{2, reply}, {1, reply}}, math.MaxUint32, []bool{false})
	require.Len(t, fetches, len(reply.Versions))
	for _, selected := range fetches {
		require.EqualValues(t, 2, selected.source, selected.Key)
	}
}
