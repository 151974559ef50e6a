package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// B12: the disk of d is saturated, so that each sync takes 100 ticks.
func TestCopyAddsBoundedBytesToEachSync(t *testing.T) {
	const maxUnsyncedBytes = 1 << 10
	c := startPacedCopy(t, "c", "abd", 0)
	copier := c.getNode("d")
	copier.voter.config.MaxUnsyncedCopyBytes = maxUnsyncedBytes
	for range 3 {
		earlierBytes := copier.voter.Stats().FetchedBytes
		for range 100 {
			for c.tick(); len(c.packets) > 0; {
				c.deliver(allPackets)
			}
		}

		require.InDelta(t, 2*maxUnsyncedBytes, copier.voter.Stats().FetchedBytes-earlierBytes, maxUnsyncedBytes, "the limit and at most one page")
		require.True(t, copier.voter.AwaitsSync())
		copier.sync()
		require.NotEmpty(t, c.packets, "the copy continues without a tick")
	}
}
