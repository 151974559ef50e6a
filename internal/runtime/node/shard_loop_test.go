package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShardCountIsPowerOfTwoWithinProcessors(t *testing.T) {
	for processorCount, expected := range map[int]int{1: 1, 2: 2, 3: 2, 8: 8, 10: 8, 384: 32} {
		require.Equal(t, expected, chooseShardCount(processorCount), "%d processors", processorCount)
	}
}
