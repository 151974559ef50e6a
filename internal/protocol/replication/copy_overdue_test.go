package replication

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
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

func TestLateComparisonsExtendCopyTimeout(t *testing.T) {
	require.LessOrEqual(t, countSlowTransfers(t, "value", KindCompareReply), 4)
}
