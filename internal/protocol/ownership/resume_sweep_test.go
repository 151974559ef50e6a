package ownership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
)

func TestSweepIsPacedUnlessTokensMayBeDetached(t *testing.T) {
	const handleCount, tickCount = 50, 10
	for name, test := range map[string]struct {
		format                  uint32
		absence                 time.Duration
		expectedUnverifiedCount int
	}{
		"short absence":          {processFormatVersion, time.Second, handleCount - tickCount},
		"absence of the limit":   {processFormatVersion, gracePeriod, 0},
		"tokens without a limit": {processFormatVersion - 1, time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.setFormat(test.format)
			c.acquireKeys(handleCount)
			c.tick(time.Millisecond)
			c.expel(nodeB)
			c.runFor(test.absence)
			node := c.nodes[c.rejoin(nodeB)]

			c.runFor(tickCount * 10 * time.Millisecond)

			require.Equal(t, test.expectedUnverifiedCount, node.process.CountUnverified())
		})
	}
}

func TestRaceReporterCrashesAfterItsCommit(t *testing.T) {
	for _, isTakeover := range []bool{false, true} {
		c, handle, noticeCount := changeRecordDuringAbsence(t, isTakeover)
		c.execute(nodeB, record.Increment(1)) // Until a write, the new token could still be withdrawn (H22).
		c.expel(nodeB)
		c.rejoin(nodeA)

		c.runFor(10 * time.Millisecond)

		require.Equal(t, isTakeover, handle.LossReason() == clientapi.TakenOver)
		require.Equal(t, !isTakeover, *noticeCount == 1)
	}
}
