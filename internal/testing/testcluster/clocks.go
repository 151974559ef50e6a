package testcluster

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"
)

// RestartAllWithClockOffsets restarts every node, with one wall clock offset for each, which their time daemons claim to be right.
func (c *Cluster) RestartAllWithClockOffsets(offsets ...time.Duration) {
	c.t.Helper()
	c.StopAll()
	// Cluster time starts only after the former members' leases have expired.
	for index, offset := range offsets {
		c.StartNodes(index)
		c.Internal(index).SetWallClockOffset(offset)
		c.Internal(index).SetWallClockSynchronized(true)
	}
	c.WaitUntilSettled()
}

// RestartWithClusterTimeAhead leaves the wall clocks right, and cluster time ahead by lead.
func (c *Cluster) RestartWithClusterTimeAhead(lead time.Duration) {
	c.t.Helper()
	c.RestartAllWithClockOffsets(slices.Repeat([]time.Duration{lead}, c.Len())...)
	for index := range c.Len() {
		c.Internal(index).SetWallClockOffset(0)
	}
	for index := range c.Len() {
		require.Eventually(c.t, func() bool {
			status := c.Internal(index).GetTimeStatus()
			return status.IsAhead && status.WrongClockCount == c.Len()
		}, Timeout, PollInterval)
	}
}
