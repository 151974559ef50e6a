package ownership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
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

func TestTakeoverIsReportedAtOnceAfterExitOfNewHolder(t *testing.T) {
	c, handle := takeOverWithoutReport(t)
	c.timeline = c.timeline.WithRemoval(nodeB, clustermap.ReasonExited)
	c.expel(nodeB)

	c.runFor(100 * time.Millisecond)

	require.True(t, isLost(handle))
}

// H22: the new holder may be paused, and may withdraw its token.
func TestExitOfAnotherNodeEndsNoWaitForSilentNewHolder(t *testing.T) {
	c, handle := takeOverWithoutReport(t)
	c.expel(nodeB)
	c.timeline = c.timeline.WithRemoval(nodeC, clustermap.ReasonExited)
	c.expel(nodeC)

	c.runFor(DefaultConfig().DeferredTransferTimeout - time.Second)

	require.False(t, isLost(handle))
	require.Empty(t, c.nodes[nodeA].ListOwned())
}
