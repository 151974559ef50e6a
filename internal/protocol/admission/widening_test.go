package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testLoadLimit = 64

// startLoadBacklog returns a scheduler whose window of loads is full, with that prompt latency, and has a backlog.
func startLoadBacklog(promptLatency time.Duration) (s *testScheduler, loads []*testWork) {
	s = newTestScheduler(testLoadLimit)
	s.config.MaxGrowth, s.classes[Loads].promptLatency = 16, promptLatency
	return s, s.submitMany(Loads, 2*testLoadLimit)
}

func (s *testScheduler) runTicks(tickCount int) {
	for range tickCount {
		s.ExpireSlots(0)
	}
}

func TestBacklogOfLoadsWidensWindowsOfTakeoversGradually(t *testing.T) {
	s, loads := startLoadBacklog(time.Millisecond)
	s.runTicks(wideningTickCount)
	require.Equal(t, 2*testLoadLimit, s.classes[Loads].getLimit())
	s.runTicks(100)
	for _, class := range []Class{Acquires, Loads, FirstWrites} {
		require.Equal(t, maxWidening*testLoadLimit, s.classes[class].getLimit())
	}
	require.Equal(t, testLoadLimit, s.classes[Writes].getLimit())

	s.completeHeld(loads)
	s.runTicks(maxWidening * wideningTickCount)
	require.Equal(t, testLoadLimit, s.classes[Loads].getLimit())
}

func TestSlowLoadsLimitWidening(t *testing.T) {
	target := policies[Loads].getTarget()
	for promptLatency, expectedLimit := range map[time.Duration]int{target / 4: 2 * testLoadLimit, target / 2: testLoadLimit, 2 * target: testLoadLimit / 2} {
		s, _ := startLoadBacklog(promptLatency)
		s.runTicks(100)
		require.Equal(t, expectedLimit, s.classes[Loads].getLimit())
	}

	s, _ := startLoadBacklog(target / 4)
	s.classes[Acquires].medianTimeout = timeoutMargin * target / 2
	s.runTicks(100)
	require.Equal(t, testLoadLimit, s.classes[Loads].getLimit())
}

func TestBacklogOfAcquiresWidensOnlyWhileTheyNeedLoads(t *testing.T) {
	s := newTestScheduler(testLoadLimit)
	s.config.MaxGrowth, s.classes[Loads].promptLatency = 16, time.Millisecond
	s.submitMany(Acquires, 2*testLoadLimit)
	s.runTicks(wideningTickCount)
	require.Equal(t, testLoadLimit, s.classes[Acquires].getLimit())

	s.submitMany(Loads, testLoadLimit/minLoadShareDivisor)
	s.runTicks(wideningTickCount)
	require.Equal(t, 2*testLoadLimit, s.classes[Acquires].getLimit())
}
