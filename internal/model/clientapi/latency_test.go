package clientapi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLatencyBoundsAreInclusive(t *testing.T) {
	for duration, expectedIndex := range map[time.Duration]int{
		0: 0, GetLatencyBound(0): 0, GetLatencyBound(0) + 1: 1,
		time.Millisecond: 4, time.Millisecond + 1: 5,
		GetLatencyBound(LatencyBoundCount - 1): LatencyBoundCount - 1, time.Hour: LatencyBoundCount,
	} {
		var actual LatencyHistogram
		actual.AddDuration(duration)
		expected := LatencyHistogram{SumSeconds: duration.Seconds()}
		expected.Counts[expectedIndex] = 1
		require.Equal(t, expected, actual, "duration %v", duration)
	}
}
