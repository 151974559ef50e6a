package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measurePacedShare runs a minute of traffic with the given frames per
// millisecond, and returns the share of that time in which the pacer paced.
func measurePacedShare(unpacedFrames, pacedFrames uint64) float64 {
	var p pacer
	p.period.Store(int64(time.Millisecond))
	var pacedTime time.Duration
	for now := time.Duration(0); now < time.Minute; now += time.Millisecond {
		frameCount := unpacedFrames
		if p.isPacing.Load() {
			frameCount, pacedTime = pacedFrames, pacedTime+time.Millisecond
		}
		p.frameCount.Add(frameCount)
		p.recordRound(now, 0)
	}
	return float64(pacedTime) / float64(time.Minute)
}

func TestPacerPacesOnlyDenseTrafficThatKeepsItsRate(t *testing.T) {
	require.Zero(t, measurePacedShare(0, 0), "idle")
	require.Greater(t, measurePacedShare(5, 5), 0.98, "independent devices")
	require.Less(t, measurePacedShare(10, 2), 0.03, "clients that wait for each reply")
	require.Less(t, measurePacedShare(3, 2), 0.03, "one caller, which pacing slows by only a third")
}

func TestPacerThatSkipsTrialsIgnoresDropOfRate(t *testing.T) {
	var p pacer
	p.period.Store(int64(time.Millisecond))
	p.unpacedRate = 100 * minPacedRate
	p.isPacing.Store(true)
	p.skipsTrials.Store(true)
	require.True(t, p.decidePacing(2*minPacedRate, time.Minute))
	require.False(t, p.decidePacing(minPacedRate/2, time.Minute))
}
