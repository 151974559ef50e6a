package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
)

func TestSweepIsPacedUnlessTokensMayBeDetached(t *testing.T) {
	const handleCount, tickCount = 50, 10
	for name, test := range map[string]struct {
		absence                 time.Duration
		expectedUnverifiedCount int
	}{
		"short absence":        {time.Second, handleCount - tickCount},
		"absence of the limit": {gracePeriod, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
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
		c.expel(nodeB)
		c.rejoin(nodeA)

		c.runFor(10 * time.Millisecond)

		require.Equal(t, isTakeover, handle.LossReason() == clientapi.TakenOver)
		require.Equal(t, !isTakeover, *noticeCount == 1)
	}
}
