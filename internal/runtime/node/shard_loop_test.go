package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShardCountIsPowerOfTwoWithinHalfOfProcessors(t *testing.T) {
	for processorCount, expected := range map[int]int{1: 1, 2: 2, 3: 2, 7: 2, 8: 4, 10: 4, 16: 8, 384: 32} {
		require.Equal(t, expected, chooseShardCount(processorCount), "%d processors", processorCount)
	}
}
