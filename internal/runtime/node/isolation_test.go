package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIsolationCountsOnlyRunningTime(t *testing.T) {
	const timeout = 3 * time.Second
	var detector isolationDetector
	now := time.Hour // the end of a pause
	runWithoutContact := func(duration time.Duration) {
		for end := now + duration; now < end; now += tickInterval {
			detector.recordContact(now, false, timeout)
		}
	}

	runWithoutContact(timeout / 2)
	require.False(t, detector.isIsolated.Load())
	runWithoutContact(timeout / 2)
	require.True(t, detector.isIsolated.Load())

	require.True(t, detector.recordContact(now, true, timeout))
	runWithoutContact(timeout / 2)
	require.False(t, detector.isIsolated.Load())
}
