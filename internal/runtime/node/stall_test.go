package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStallDetectorMeasuresHungCallAmongOthers(t *testing.T) {
	var detector stallDetector
	hung := detector.beginCall()
	for now := time.Duration(0); now < time.Second; now += tickInterval {
		require.Equal(t, now, detector.measureStall(now))
		detector.endCall(detector.beginCall())
	}
	detector.endCall(hung)
	require.Zero(t, detector.measureStall(time.Second))
}

func TestStallDetectorAcceptsOverlappingCalls(t *testing.T) {
	var detector stallDetector
	previous := detector.beginCall()
	for now := time.Duration(0); now < time.Second; now += tickInterval {
		next := detector.beginCall()
		require.LessOrEqual(t, detector.measureStall(now), tickInterval)
		detector.endCall(previous)
		previous = next
	}
}

func TestStallDetectorIgnoresPauseOfProcess(t *testing.T) {
	var detector stallDetector
	detector.beginCall()
	detector.measureStall(0)
	require.Equal(t, maxCheckInterval, detector.measureStall(time.Hour))
}
