package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/record"
)

// F1: the estimate of cluster time on the reader's node may be ahead of the owner's.
func TestWriteIsLaterThanClosedTime(t *testing.T) {
	c := newTestCluster(t)
	c.execute(nodeA, record.Increment(1))
	closedTime := c.stored[testKey].Time + time.Minute.Milliseconds()
	require.True(t, c.nodes[nodeA].CloseTime(closedTime))
	require.True(t, c.nodes[nodeA].CloseTime(closedTime-1))

	c.execute(nodeA, record.Increment(1))

	require.Equal(t, closedTime+1, c.stored[testKey].Time)
}
