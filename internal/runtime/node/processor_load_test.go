package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProcessorLoadCountsOwnTimeAndLateWakeups(t *testing.T) {
	var load processorLoad
	isIdleAfter := func(duration, busyTime, cycleTime time.Duration) bool {
		for range duration / cycleTime {
			load.addSample(cycleTime, busyTime, cycleTime)
		}
		return load.isIdle()
	}

	require.True(t, isIdleAfter(time.Second, roundInterval/3, roundInterval))
	require.False(t, isIdleAfter(time.Second, roundInterval, roundInterval))
	require.False(t, isIdleAfter(loadSmoothingTime/4, 0, roundInterval), "a short wait for a peer")
	require.True(t, isIdleAfter(loadSmoothingTime, 0, roundInterval))
	require.False(t, isIdleAfter(time.Second, roundInterval/3, 4*roundInterval), "other processes have the cores")
}
