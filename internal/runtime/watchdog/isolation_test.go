package watchdog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIsolationCountsOnlyRunningTime(t *testing.T) {
	const timeout = 3 * time.Second
	var detector isolationDetector
	var clock runningClock
	now := time.Hour // the end of a pause
	runWithoutContact := func(duration time.Duration) {
		for end := now + duration; now < end; now += checkInterval {
			detector.recordContact(clock.advance(now), false, timeout)
		}
	}

	runWithoutContact(timeout / 2)
	require.False(t, detector.isIsolated.Load())
	runWithoutContact(timeout / 2)
	require.True(t, detector.isIsolated.Load())

	require.True(t, detector.recordContact(clock.advance(now), true, timeout))
	runWithoutContact(timeout / 2)
	require.False(t, detector.isIsolated.Load())
}
