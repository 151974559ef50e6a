package ownership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/record"
)

func TestLatencyBoundsAreInclusive(t *testing.T) {
	for duration, expectedIndex := range map[time.Duration]int{
		0: 0, GetLatencyBound(0): 0, GetLatencyBound(0) + 1: 1,
		time.Millisecond: 4, time.Millisecond + 1: 5,
		GetLatencyBound(LatencyBoundCount - 1): LatencyBoundCount - 1, time.Hour: LatencyBoundCount,
	} {
		var actual LatencyHistogram
		actual.addDuration(duration)
		expected := LatencyHistogram{SumSeconds: duration.Seconds()}
		expected.Counts[expectedIndex] = 1
		require.Equal(t, expected, actual, "duration %v", duration)
	}
}

func TestRequestThatMovesRecordCountsOnce(t *testing.T) {
	c := newTestCluster(t)
	c.execute(nodeA, record.Increment(1))
	c.execute(nodeB, record.Increment(1))
	c.acquire(nodeA)

	countRequests := func(histogram LatencyHistogram) (total uint64) {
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
