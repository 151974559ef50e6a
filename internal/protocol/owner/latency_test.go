package owner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
)

func TestRequestThatMovesRecordCountsOnce(t *testing.T) {
	c := newTestCluster(t)
	c.execute(nodeA, record.Increment(1))
	c.execute(nodeB, record.Increment(1))
	c.acquire(nodeA)

	countRequests := func(histogram clientapi.LatencyHistogram) (total uint64) {
		for _, count := range histogram.Counts {
			total += count
		}
		return total
	}
	stats := c.nodes[nodeA].Stats()
	require.Equal(t, uint64(2), stats.Operations)
	require.Equal(t, uint64(1), countRequests(stats.ExecuteLatency))
	require.Equal(t, uint64(1), countRequests(stats.AcquireLatency))
	require.Equal(t, uint64(1), c.nodes[nodeB].Stats().Operations)
}
