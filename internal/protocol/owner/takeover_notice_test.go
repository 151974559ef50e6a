package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// takeOverWithoutReport returns the handle of nodeA, which has not learned of the takeover by nodeB.
func takeOverWithoutReport(t *testing.T) (*testCluster, *Handle) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	takeover := c.submit(nodeB, makeAcquire(0))
	c.intercept(KindTokenReport)
	c.requireSuccess(takeover)
	require.False(t, isLost(handle))
	return c, handle
}

func TestTakeoverIsReportedAtOnceAfterDepartureOfNewHolder(t *testing.T) {
	c, handle := takeOverWithoutReport(t)
	c.expel(nodeB)

	c.runFor(100 * time.Millisecond)

	require.True(t, isLost(handle))
}

func TestDepartureOfAnotherNodeEndsNoWaitForReport(t *testing.T) {
	c, handle := takeOverWithoutReport(t)
	c.expel(nodeC)

	c.runFor(DefaultConfig().DeferredTransferTimeout - time.Second)

	require.False(t, isLost(handle))
	require.Empty(t, c.nodes[nodeA].ListOwned())
	c.runFor(2 * time.Second)
	require.True(t, isLost(handle), "the report is lost, so the handle must resume")
}
