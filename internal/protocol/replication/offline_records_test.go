package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const offlineKeyCount = 200

func newClusterWithOfflineRecords(t *testing.T) *testCluster {
	c := newSetCluster(t)
	for index := range offlineKeyCount {
		c.write("abc", fmt.Sprint("key", index), makeCopy(1, 1, "value"))
	}
	c.runFor(2*c.config.ExpiryInterval, allPackets)
	return c
}

// takeVisitedKeyCount returns the keys that Range has visited since the last call.
func (c *testCluster) takeVisitedKeyCount() (count int) {
	for _, node := range c.nodes {
		count, node.store.VisitedKeyCount = count+node.store.VisitedKeyCount, 0
	}
	return count
}

func TestRepairOfEqualVotersVisitsNoKey(t *testing.T) {
	c := newClusterWithOfflineRecords(t)
	c.takeVisitedKeyCount()
	c.copySets()
	require.Zero(t, c.takeVisitedKeyCount())
}

func TestRepairFindsWhatSummariesShowToDiffer(t *testing.T) {
	c := newClusterWithOfflineRecords(t)
	c.getNode("a").store.Put(0, "key7", makeCopy(1, 2, "later"))
	c.getNode("b").store.Put(0, "other", makeCopy(1, 1, "value"))
	c.copySets()
	c.requireHeld("abc", "key7", makeCopy(1, 2, "later"))
	c.requireHeld("abc", "other", makeCopy(1, 1, "value"))
}

func TestRestartedVoterComparesSummariesBesideEmptySubstitute(t *testing.T) {
	for _, hasMissedWrite := range []bool{false, true} {
		c := newClusterWithOfflineRecords(t)
		disk := c.getNode("b").store.Clone()
		if hasMissedWrite {
			c.write("abc", "key7", makeCopy(1, 2, "later"))
			c.restartOn("b", disk)
		} else {
			c.restart("b")
		}
		c.crash("a")
		c.switchSet("dbc")
		restarted := c.getNode("b")
		restarted.store.VisitedKeyCount = 0
		c.runUntilIdle(matchNodes("bd"))
		require.False(t, restarted.voter.HasCaughtUp())

		c.runUntilIdle(allPackets)

		require.True(t, restarted.voter.HasCaughtUp())
		require.Equal(t, hasMissedWrite, restarted.store.VisitedKeyCount > 0)
		require.Equal(t, c.getNode("c").store.GetSummary(0), restarted.store.GetSummary(0))
	}
}

func TestSteadyExpiriesDoNotVisitAllRecordsInEachRound(t *testing.T) {
	c := newClusterWithOfflineRecords(t)
	const expiringCount = 3 * upcomingRounds / 2
	interval, first := c.config.ExpiryInterval, c.getNode("a")
	start := c.now + 2*interval
	for index := range expiringCount {
		expiring := makeCopy(1, 2, "value")
		expiring.Deadline = (start + time.Duration(index)*interval).Milliseconds()
		c.write("abc", fmt.Sprint("key", index), expiring)
	}
	first.store.VisitedKeyCount = 0
	c.runFor(start-c.now, allPackets)
	for index := range expiringCount {
		key := fmt.Sprint("key", index)
		c.runFor(interval, allPackets)
		if index > 0 {
			require.Contains(t, first.hints, fmt.Sprint("key", index-1))
		}
		if len(first.hints) > 0 && first.hints[len(first.hints)-1] == key {
			c.write("abc", key, makeTombstone(1, 3))
		}
	}
	require.LessOrEqual(t, first.store.VisitedKeyCount, 2*offlineKeyCount)
}
