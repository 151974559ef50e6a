package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runSlowNode rejoins as slow, keeps a backlog of writes for 8 s, and returns the completions and their highest latency in the last half.
// getCompletionTime is called as each write starts.
func runSlowNode(getCompletionTime func(now time.Duration) time.Duration) (completedCount int, maxLatency time.Duration) {
	const step, duration = 10 * time.Millisecond, 8 * time.Second
	s, finishing := newTestScheduler(1024), map[time.Duration][]*testWork{}
	for now := step; now < duration; now += step {
		for _, work := range finishing[now] {
			if now >= duration/2 {
				completedCount, maxLatency = completedCount+1, max(maxLatency, now-work.slot.startedAt)
			}
			work.slot.Complete(now)
		}
		s.UpdateRateLimits(true, nil, now)
		for s.ExpireSlots(now); s.CountFreeSlots(Writes) > 0; {
			work, endsAt := new(testWork), getCompletionTime(now).Truncate(step)
			s.Admit(work, Writes, Peers{}, now)
			finishing[endsAt] = append(finishing[endsAt], work)
		}
	}
	return completedCount, maxLatency
}

// B22
func TestWindowOfSlowNodeFitsItsLink(t *testing.T) {
	const writeTime = 20 * time.Millisecond
	var busyUntil time.Duration
	completedCount, maxLatency := runSlowNode(func(now time.Duration) time.Duration {
		busyUntil = max(busyUntil, now) + writeTime
		return busyUntil
	})
	require.Equal(t, int(4*time.Second/writeTime), completedCount)
	require.Less(t, maxLatency, 500*time.Millisecond)
}

// B22: a narrower window would not shorten the delay of a long link.
func TestDemotionAloneLimitsNoWindow(t *testing.T) {
	const limit = 1024
	s := newTestScheduler(limit)
	s.UpdateRateLimits(false, nil, time.Second)

	s.UpdateRateLimits(true, nil, 2*time.Second)

	require.Equal(t, limit, s.CountFreeSlots(Writes))
}

// B22
func TestWindowNarrowsBelowAnEighthOnlyAfterLongCongestion(t *testing.T) {
	const limit, start = 1024, time.Second
	s, areCongested := newTestScheduler(limit), func() bool { return true }
	s.UpdateRateLimits(false, nil, start/2)
	s.Block(new(testWork), Writes, Peers{1})

	for _, step := range []struct {
		congestion    time.Duration
		expectedLimit int
	}{{0, limit}, {minOwnCongestion, limit / maxNarrowing}, {minLongCongestion, minRateLimit}} {
		s.UpdateRateLimits(false, areCongested, start+step.congestion)
		require.Equal(t, step.expectedLimit, s.CountFreeSlots(Writes), step.congestion)
	}
}
