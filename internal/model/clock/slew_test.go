package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlewFilterFollowsRawClockAtEveryRate(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var raw, slewed, previous time.Duration
	filter := SlewFilter{ReadRaw: func() time.Duration { return raw }}
	for _, rate := range []float64{1, 11.0 / 12, 0.399, 1.601, 0.774, 1.226} {
		for range 10_000 {
			step := time.Duration(random.Int64N(int64(RawReadInterval) << 4 >> random.IntN(10)))
			raw, slewed = raw+step, slewed+time.Duration(rate*float64(step))
			now := filter.Apply(Instant{Monotonic: slewed, Wall: time.Hour + slewed})
			require.InDelta(t, raw, now.Monotonic, float64(2*RawReadInterval), "rate %v", rate)
			require.GreaterOrEqual(t, now.Monotonic, previous)
			require.Equal(t, time.Hour, now.Wall-now.Slew-now.Monotonic)
			previous = now.Monotonic
		}
	}
}

func TestSlewHidesNoSuspendFromLease(t *testing.T) {
	deadline := Instant{}.Add(400 * time.Millisecond)
	// The machine ran for 350 ms, in which the daemon removed 75 ms, and was suspended for 100 ms.
	now := Instant{Monotonic: 350 * time.Millisecond, Wall: 375 * time.Millisecond, Slew: -75 * time.Millisecond}
	require.False(t, now.Before(deadline))
}

func TestSlewIsNoJump(t *testing.T) {
	now := Instant{Monotonic: time.Minute, Wall: 65 * time.Second, Slew: 5 * time.Second}
	require.Equal(t, time.Hour+time.Minute, now.WithClusterTime(Instant{Cluster: time.Hour}).Cluster)
}
