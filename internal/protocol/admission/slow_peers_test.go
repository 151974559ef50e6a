package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measureThroughput keeps a backlog of forwards for 10 s, and returns the completions in each second of the last half.
func measureThroughput(limit int, chooseLatency func(index int) time.Duration) (completedCount int) {
	const step, duration = time.Millisecond, 10 * time.Second
	s, index := newTestScheduler(limit), 0
	random, finishing := rand.New(rand.NewPCG(1, 0)), map[time.Duration][]*testWork{}
	for now := time.Duration(0); now < duration; now += step {
		for _, work := range finishing[now] {
			if work.slot.Complete(now); now >= duration/2 {
				completedCount++
			}
		}
		for s.ExpireSlots(now); s.CountFreeSlots(Forwards) > 0; index++ {
			latency := chooseLatency(index)
			work, endsAt := new(testWork), now+(latency/2+time.Duration(random.Int64N(int64(latency)))).Truncate(step)
			s.Admit(work, Forwards, Peers{}, now)
			finishing[endsAt] = append(finishing[endsAt], work)
		}
	}
	return completedCount / int(duration/2/time.Second)
}

// B2: a forward passes through several nodes, so a few slow ones delay most forwards.
func TestSlowPeersDoNotLimitTheRate(t *testing.T) {
	const limit, prompt, slow = 256, 20 * time.Millisecond, time.Second
	withSlowPeers := measureThroughput(limit, func(index int) time.Duration { return []time.Duration{prompt, slow, slow, prompt, slow}[index%5] })
	require.Greater(t, withSlowPeers, 7*limit/2)
	inOverload := measureThroughput(limit, func(int) time.Duration { return slow })
	require.Less(t, inOverload, limit/2)
}

func TestWindowOfLargeClusterGrowsWhileWorkIsPrompt(t *testing.T) {
	const limit = 256
	for _, test := range []struct {
		memberCount   int
		latency       time.Duration
		expectedLimit int
	}{
		{12, targetLatency / 16, limit},
		{24, targetLatency / 16, 3 * limit},
		{240, targetLatency / 16, 4 * limit},
		{240, targetLatency / 4, 2 * limit},
		{240, targetLatency, limit},
		{240, 2 * targetLatency, limit / 2},
	} {
		s := newTestScheduler(limit)
		s.config.MaxGrowth, s.classes[Writes].promptLatency = 16, test.latency
		s.SetMemberCount(test.memberCount)
		require.Equal(t, test.expectedLimit, s.CountFreeSlots(Writes), "%+v", test)
	}
}
