package hugepages

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSmallHeapIsCollapsedOnlyInSteadyLoad(t *testing.T) {
	require.True(t, isWorthCollapsing(minHeapBytes, false))
	require.False(t, isWorthCollapsing(minHeapBytes-1, false))
	require.True(t, isWorthCollapsing(minSteadyHeapBytes, true))
	require.False(t, isWorthCollapsing(minSteadyHeapBytes-1, true))
}
