package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/stretchr/testify/require"
)

func TestRequestIsRetransmittedOnlyToReplicasThatConsumedIt(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	owner := c.getNode("o")
	owner.client.Write("key", makeCopy(1, 1, "value"))
	c.takePackets()
	for _, name := range []string{"a", "b", "c"} {
		c.getNode(name).isCongested = true
	}

	c.runFor(5*time.Second, allPackets)
	require.Equal(t, 3, c.sentCounts[KindWriteRequest])

	c.getNode("a").isCongested, c.getNode("c").isCongested = false, false
	c.runFor(time.Second, allPackets)
	require.Equal(t, 3+2, c.sentCounts[KindWriteRequest])
	require.Len(t, owner.committed, 1)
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

func TestLazyWriteWaitsLongerForLateVoters(t *testing.T) {
	for isLazy, expectedTimeout := range map[bool]time.Duration{false: 800 * time.Millisecond, true: 3200 * time.Millisecond} {
		c := newCluster(t, DefaultConfig())
		client := c.getNode("o").client
		client.meanLatency = 200 * time.Millisecond
		client.Overwrite("key", versioned.Copy{}, makeCopy(1, 1, "value"), WriteOptions{IsLazy: isLazy})
		c.takePackets()

		c.runFor(expectedTimeout-100*time.Millisecond, allPackets)
		require.Zero(t, client.Stats().Retransmissions)
		c.runFor(200*time.Millisecond, allPackets)
		require.EqualValues(t, 1, client.Stats().Retransmissions)
	}
}
