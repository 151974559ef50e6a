package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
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

func TestRecentPauseAgeIncludesAdjacentPauses(t *testing.T) {
	const pausedAt, firstResumedAt = time.Second, 3 * time.Second
	const secondResumedAt = firstResumedAt + resumeWindow
	var detector pauseDetector
	detector.recordCheck(pausedAt)
	detector.recordCheck(firstResumedAt)
	detector.recordCheck(secondResumedAt)

	age := detector.getRecentPauseAge(secondResumedAt)

	require.GreaterOrEqual(t, age, secondResumedAt-firstResumedAt)
	knownissue.ExpectFailure(t, "K574", func(t knownissue.T) { require.Equal(t, secondResumedAt-pausedAt, age) })
}
