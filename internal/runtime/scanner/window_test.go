package scanner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// scanPartitions returns the sizes of the rounds in which a Window reads 4,096 equal partitions.
func scanPartitions(partitionBytes int, roundTrip, partitionDuration time.Duration) (sizes []int) {
	var window Window
	for count := 0; count < 4096; count += sizes[len(sizes)-1] {
		size := window.GetSize()
		window.RecordRound(size, size*partitionBytes, roundTrip+time.Duration(size)*partitionDuration)
		sizes = append(sizes, size)
	}
	return sizes
}

func TestWindowGrowsUntilRoundsAreLargeOrSlow(t *testing.T) {
	require.Len(t, scanPartitions(1, 80*time.Millisecond, 0), 11)
	require.Len(t, scanPartitions(1, time.Second, 0), 11)
	for _, size := range scanPartitions(128<<10, time.Millisecond, 0)[1:] {
		require.Equal(t, minWindowSize, size)
	}
	for _, size := range scanPartitions(1, time.Millisecond, 10*time.Millisecond) {
		require.LessOrEqual(t, size, 27)
	}
}

func TestWindowReadsFewPartitionsForFewMissingKeys(t *testing.T) {
	window := Window{size: 64}
	window.LimitToKeys(10, 0, 9)
	require.Equal(t, 64, window.GetSize())
	window.LimitToKeys(4, 6, 9)
	require.Equal(t, 7, window.GetSize())
}
