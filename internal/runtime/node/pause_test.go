package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseIsCountedOnceAndBeforeNextCheck(t *testing.T) {
	var detector pauseDetector
	detector.recordCheck(idleTickInterval)
	require.Zero(t, detector.countPauses(2*idleTickInterval))
	require.EqualValues(t, 1, detector.countPauses(time.Second))
	detector.recordCheck(time.Second)
	require.EqualValues(t, 1, detector.countPauses(time.Second+idleTickInterval))
}

func TestLongPauseIsReportedUntilResumeWindowEnds(t *testing.T) {
	const minPause, resumedAt = time.Second, 10 * time.Second
	var detector pauseDetector
	detector.recordCheck(2 * minPause)
	require.False(t, detector.hasJustResumed(2*minPause, minPause), "the start is no pause")
	require.True(t, detector.hasJustResumed(resumedAt, minPause))
	detector.recordCheck(resumedAt)
	detector.recordCheck(resumedAt + resumeWindow - 1)
	require.True(t, detector.hasJustResumed(resumedAt+resumeWindow-1, minPause), "a short pause hides the long one")
	require.False(t, detector.hasJustResumed(resumedAt+resumeWindow, minPause))
}

func TestRecentPauseAgeCountsFromStartOfPause(t *testing.T) {
	const pausedAt, resumedAt = time.Second, 10 * time.Second
	var detector pauseDetector
	detector.recordCheck(pausedAt)
	require.Zero(t, detector.getRecentPauseAge(pausedAt+idleTickInterval))
	require.Equal(t, resumedAt-pausedAt, detector.getRecentPauseAge(resumedAt))
	for now := resumedAt; now < resumedAt+resumeWindow; now += maxCheckInterval / 2 {
		detector.recordCheck(now)
		require.Equal(t, now-pausedAt, detector.getRecentPauseAge(now))
	}
	require.Zero(t, detector.getRecentPauseAge(resumedAt+resumeWindow))
}

func TestPauseSeriesAgeIncludesAdjacentPauses(t *testing.T) {
	const pausedAt = time.Second
	var detector pauseDetector
	detector.recordCheck(pausedAt)
	require.Zero(t, detector.getPauseSeriesAge(pausedAt+idleTickInterval))
	now := pausedAt
	runFor := func(duration time.Duration) {
		for end := now + duration; now < end; {
			now += idleTickInterval
			detector.recordCheck(now)
		}
	}
	for index, duration := range []time.Duration{2 * time.Second, resumeWindow, maxCheckInterval + 1, time.Minute, resumeWindow} {
		pauseEnd := detector.pauseEnds.subscribe()
		now += duration
		require.Equal(t, now-pausedAt, detector.getPauseSeriesAge(now), "before the check")
		detector.recordCheck(now)
		require.NotEqual(t, pauseEnd, detector.pauseEnds.subscribe(), "the check must notify subscribers")
		runFor(time.Duration(index) * idleTickInterval)
		require.Equal(t, now-pausedAt, detector.getPauseSeriesAge(now))
	}

	runFor(idleTickInterval)

	require.Zero(t, detector.getPauseSeriesAge(now))
	require.Equal(t, time.Second, detector.getPauseSeriesAge(now+time.Second), "a later pause starts a new series")
}

func TestShortPauseIsReportedAfterWindowOfLongerOne(t *testing.T) {
	const firstResumedAt, secondPause = 3 * time.Second, resumeWindow - time.Millisecond
	const now = firstResumedAt + secondPause + idleTickInterval
	var detector pauseDetector
	detector.recordCheck(time.Second)
	detector.recordCheck(firstResumedAt)
	detector.recordCheck(firstResumedAt + secondPause)

	require.True(t, detector.hasJustResumed(now, maxCheckInterval))
	require.False(t, detector.hasJustResumed(now, time.Second))
	require.Equal(t, now-firstResumedAt, detector.getRecentPauseAge(now))
}
