package watchdog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const checkInterval = 10 * time.Millisecond

func TestStallDetectorMeasuresHungCallAmongOthers(t *testing.T) {
	var detector StallDetector
	hung := detector.BeginCall()
	for now := time.Duration(0); now < time.Second; now += checkInterval {
		require.Equal(t, now, detector.measureStall(now))
		detector.EndCall(detector.BeginCall())
	}
	detector.EndCall(hung)
	require.Zero(t, detector.measureStall(time.Second))
}

func TestStallDetectorAcceptsOverlappingCalls(t *testing.T) {
	var detector StallDetector
	previous := detector.BeginCall()
	for now := time.Duration(0); now < time.Second; now += checkInterval {
		next := detector.BeginCall()
		require.LessOrEqual(t, detector.measureStall(now), checkInterval)
		detector.EndCall(previous)
		previous = next
	}
}

func TestStallDetectorIgnoresPauseOfProcess(t *testing.T) {
	var detector StallDetector
	detector.BeginCall()
	var clock runningClock
	detector.measureStall(clock.advance(0))
	require.Equal(t, MaxCheckInterval, detector.measureStall(clock.advance(time.Hour)))
}
