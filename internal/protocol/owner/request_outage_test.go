package owner

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/presence"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

// reconnectTimeline gives the timeline the first grant of a node that was absent from an available cluster.
func (c *testCluster) reconnectTimeline() {
	availableSince := c.timeline.GetClusterAvailableSince(c.now.UnixMilli())
	c.timeline = presence.NewTimeline(maxGrantGap).WithMap(addLiveVoter(c.clusterMap))
	c.grantLeases(availableSince)
}

func (c *testCluster) incrementOnce(id int) *testRequest {
	return c.call(nodeA, makeRequestWithID(strconv.Itoa(id), record.Increment(1)))
}

// The ids of a window fill about three quarters of the log.
func TestRecordThatMovesToRestartedNodeKeepsAcceptingIDs(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxRequestLogBytes = 2000 })
	c.acquire(nodeA)
	for id := range 150 {
		if id == 60 {
			c.acquire(nodeB)
			c.reconnectTimeline()
			c.acquire(nodeA)
		}
		c.requireSuccess(c.incrementOnce(id))
		earlier := max(0, id-30)
		require.EqualValues(t, earlier+1, c.requireSuccess(c.incrementOnce(earlier)).GetResults()[0].Number)
		c.runFor(time.Second)
	}
}

func TestRestartedNodeIgnoresOutageOfOtherPartition(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxRequestLogBytes = 2000 })
	c.acquire(nodeA)
	for id := range 60 {
		c.requireSuccess(c.incrementOnce(id))
		c.runFor(time.Second)
	}
	c.acquire(nodeB)
	// The leader's grant names only the end of the latest outage of any partition.
	c.timeline = presence.NewTimeline(maxGrantGap).WithMap(addLiveVoter(c.clusterMap))
	c.grantLeases(c.now.UnixMilli())
	c.acquire(nodeA)

	var refusalCount int
	for id := 60; id < 150; id++ {
		if err := c.incrementOnce(id).Err; err != nil {
			require.ErrorContains(t, err, "the record remembers")
			refusalCount++
		}
		c.runFor(time.Second)
	}

	knownissue.ExpectFailure(t, "K770", func(t knownissue.T) { require.Zero(t, refusalCount) })
}

func TestAbsenceOfNodeRenewsIDsOfItsRecordsAndOfLogsWithCapacity(t *testing.T) {
	for name, test := range map[string]struct {
		maxLogBytes int
		isMoved     bool
	}{"owned throughout": {500, false}, "moved, with space": {2000, true}} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, func(config *Config) { config.MaxRequestLogBytes = test.maxLogBytes })
			c.acquire(nodeA)
			for id := range 10 {
				c.requireSuccess(c.incrementOnce(id))
			}
			c.runFor(2 * time.Minute)
			if c.reconnectTimeline(); test.isMoved {
				c.acquire(nodeB)
			}
			c.runFor(30 * time.Second)

			require.EqualValues(t, 1, c.requireSuccess(c.incrementOnce(0)).GetResults()[0].Number)
		})
	}
}
