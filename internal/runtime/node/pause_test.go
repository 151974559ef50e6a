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
