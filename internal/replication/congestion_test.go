package replication

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func newNarrowCluster(t *testing.T) *testCluster {
	config := DefaultConfig()
	config.MaxRequestsInFlight = 2
	return newCluster(t, config)
}

func writeKeys(client *Client, count int) {
	for index := range count {
		client.Write(fmt.Sprint("key-", index), makeCopy(1, 1, "value"))
	}
}

func TestRequestsBeyondWindowWaitForReplies(t *testing.T) {
	c := newNarrowCluster(t)
	owner := c.getNode("o")
	writeKeys(owner.client, 5)
	require.Equal(t, 2*3, c.sentCounts[KindWriteRequest])
	require.Equal(t, 5, owner.client.Stats().Outstanding)

	c.runUntilIdle(allPackets)
	require.Len(t, owner.committed, 5)
	require.Equal(t, uint64(3), owner.client.Stats().Deferrals)
}

func TestLargeWriteFillsWindowAndIsRetransmittedLater(t *testing.T) {
	c := newNarrowCluster(t)
	owner := c.getNode("o")
	const slotCount = 100
	owner.client.Write("large", makeCopy(1, 1, strings.Repeat("x", slotCount*slotBytes)))
	writeKeys(owner.client, 1)
	c.takePackets()
	c.runFor(DefaultConfig().RetransmitTimeout+slotCount*slotTransferTime/2, matchNodes("o"))
	require.Equal(t, 3, c.sentCounts[KindWriteRequest], "only the large write, once")

	c.runFor(slotCount*slotTransferTime, allPackets)
	require.Len(t, owner.committed, 2)
	require.Zero(t, owner.client.window.heldCount+owner.client.window.waitingCount)
}

func TestCancelledWaitingRequestIsNeverSent(t *testing.T) {
	c := newNarrowCluster(t)
	owner := c.getNode("o")
	writeKeys(owner.client, 3)
	owner.client.Cancel("key-2")
	c.runUntilIdle(allPackets)
	require.Len(t, owner.committed, 2)
	require.Equal(t, 2*3, c.sentCounts[KindWriteRequest])
}

func TestOverdueRequestsLeaveWindow(t *testing.T) {
	c := newNarrowCluster(t)
	owner := c.getNode("o")
	writeKeys(owner.client, 3)
	c.takePackets()
	c.runFor(DefaultConfig().RetransmitTimeout, matchNodes("o"))
	require.Equal(t, (2+2+1)*3, c.sentCounts[KindWriteRequest], "two writes twice, and the third once")
}

func TestSlowRepliesStopCausingRetransmissions(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	client := c.getNode("o").client
	countRetransmissions := func(counter uint64) uint64 {
		before := client.Stats().Retransmissions
		for index := range 4 * latencySmoothing {
			client.Write(fmt.Sprint("key-", index), makeCopy(1, counter, "value"))
		}
		delayed := c.takePackets()
		c.runFor(2*DefaultConfig().RetransmitTimeout, matchNodes("o"))
		for _, delayedPacket := range delayed {
			delayedPacket.deliver()
		}
		c.runUntilIdle(allPackets)
		require.Zero(t, client.Stats().Outstanding)
		return client.Stats().Retransmissions - before
	}
	require.Positive(t, countRetransmissions(1))
	require.Zero(t, countRetransmissions(2))
}
