package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runWithBacklog completes a window in each tick, and submits arrivalCount new pieces of work. It returns
// how many of those started at once, and how many of the backlog started, in the last second.
func runWithBacklog(arrivalCount int) (promptCount, backlogCount int) {
	const limit, tickInterval, duration = 10, 10 * time.Millisecond, 3 * time.Second
	s := newTestScheduler(limit)
	s.submitMany(Writes, 5000)
	for now := time.Duration(0); now < duration; now += tickInterval {
		if now == duration-time.Second {
			promptCount, s.started = 0, nil
		}
		s.ExpireSlots(now)
		for range arrivalCount {
			if s.Admit(new(testWork), Writes, Peers{}, now) {
				promptCount++
			}
		}
		// The capacity is limit pieces a tick, whatever the number of slots.
		for range limit {
			s.classes[Writes].sentinel.newer.Complete(now)
			s.StartWaiting(now)
		}
	}
	return promptCount, len(s.started)
}

func TestLightLoadOvertakesRemainingBacklog(t *testing.T) {
	promptCount, backlogCount := runWithBacklog(3)

	require.Equal(t, 300, promptCount)
	require.Equal(t, 700, backlogCount)
}

func TestLastingOverloadIsServedInOrder(t *testing.T) {
	promptCount, backlogCount := runWithBacklog(8)

	require.Zero(t, promptCount)
	require.Equal(t, 1000, backlogCount)
}
