package replication

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/replication/replicationtest"
)

// countSlowTransfers lets d copy value, while each frame of slowKind takes longer than
// MaxCopyTimeout, and the others pass at once. It returns the number of such delays.
func countSlowTransfers(t *testing.T, value string, slowKind wire.Kind) int {
	const transferTime, maxTransferCount = 7 * time.Second, 20
	c := newCluster(t, DefaultConfig())
	c.write("abc", "key", makeCopy(1, 1, value))
	c.setNext("abd")
	c.installEverywhere()
	isSlow := func(sent packet) bool { return wire.Kind(sent.frame[0]) == slowKind }
	isFast := func(sent packet) bool { return !isSlow(sent) }
	for transferCount := range maxTransferCount {
		c.runFor(time.Second, isFast)
		if _, isCopied := c.getNode("d").store.GetHeader(0, "key"); isCopied {
			c.finishReconfiguration()
			return transferCount
		}
		inTransit := slices.DeleteFunc(slices.Clone(c.packets), isFast)
		c.packets = slices.DeleteFunc(c.packets, isSlow)
		c.runFor(transferTime-time.Second, isFast)
		for _, sent := range inTransit {
			sent.deliver()
		}
	}
	require.FailNow(t, "the record is not copied", "after %d transfers", maxTransferCount)
	return 0
}

func TestLargeRecordIsCopiedOverSlowLink(t *testing.T) {
	require.Equal(t, 1, countSlowTransfers(t, strings.Repeat("v", 900_000), KindFetchReply))
}

func TestLateComparisonIsUsed(t *testing.T) {
	require.Equal(t, 1, countSlowTransfers(t, "value", KindCompareReply))
}

func TestComparisonIsNotRepeatedWhileQueuedAtDemotedSource(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.write("abc", "key", makeCopy(1, 1, "value"))
	c.expel("a")
	demoted := *c.getMap().FindMemberByName("c")
	demoted.Demotion = clustermap.Slow
	c.applyDelta(clustermap.Delta{Members: []clustermap.Member{demoted}})
	c.setNext("bcd")
	c.installEverywhere()

	c.getNode("c").isCongested = true
	isRequest := func(sent packet) bool { return sent.kind == KindCompareRequest && matchNodes("cd")(sent) }
	c.runFor(10*time.Second, func(sent packet) bool { return !isRequest(sent) })
	packetCount := len(c.packets)
	c.packets = slices.DeleteFunc(c.packets, isRequest)
	require.Equal(t, 1, packetCount-len(c.packets))

	c.getNode("c").isCongested = false
	c.runFor(2*DefaultConfig().MaxCopyTimeout, allPackets)
	c.requireHeld("d", "key", makeCopy(1, 1, "value"))
}

func TestLateComparisonBlocksRecoveryThatHasLeftWindow(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.restartOn("a", replicationtest.NewStore())
	c.restartOn("b", replicationtest.NewStore())
	c.beginRecovery("ab")
	c.installEverywhere()
	c.deliver(func(sent packet) bool { return sent.kind != KindCompareReply })
	voter := c.getNode("a").voter
	voter.requeueOverdueCopies(c.now + DefaultConfig().CopyTimeout)
	require.Len(t, voter.copies.waiting, 1)

	c.deliver(allPackets)
	require.True(t, c.getNode("a").reports[0].blocked)
	require.Empty(t, slices.Concat(voter.copies.waiting, voter.copies.active))
}
