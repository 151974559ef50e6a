package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSuspendCounterIgnoresStepsAndPauses(t *testing.T) {
	now, suspended, pause := Instant{Wall: time.Hour}, 5*time.Minute, time.Duration(0)
	counter := SuspendCounter{
		ReadMonotonic: func() time.Duration { return now.Monotonic },
		ReadBootTime: func() time.Duration {
			now, pause = now.Add(pause), 0
			return now.Monotonic + suspended
		},
	}
	require.Zero(t, counter.GetTotal(now))
	for _, step := range []time.Duration{time.Hour, -2 * time.Hour} {
		now.Wall, pause = now.Wall+step, time.Minute
		require.Zero(t, counter.GetTotal(now))
	}
	for count := range 3 {
		now.Wall, suspended = now.Wall+time.Second, suspended+time.Second
		require.Equal(t, time.Duration(count+1)*time.Second, counter.GetTotal(now))
	}
}
