package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// K1961: a read got a whole timeout after its wait for late witnesses.
func TestWaitInRoundsCountsTowardsDefaultTimeout(t *testing.T) {
	const configured = time.Second
	require.Zero(t, getRemainingTimeout(configured, minDeductedWait-1, 0))
	require.Equal(t, configured-MaxReadRoundTime, getRemainingTimeout(configured, MaxReadRoundTime, 0))
	require.Equal(t, tickInterval, getRemainingTimeout(configured, 2*configured, 0))
	require.Equal(t, 3*time.Second-MaxReadRoundTime, getRemainingTimeout(configured, MaxReadRoundTime, 3*timeoutsPerProcessor*initialProcessorCount))
}
