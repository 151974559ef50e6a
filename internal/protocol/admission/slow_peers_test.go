package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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

// measurePromptWait offers class a dense shard's rate for 20 s. The work for ten slow owners ends in bursts, after 1 to 3 s.
// It returns the longest time for which other work has waited for a slot.
func measurePromptWait(class Class, slowShare float64) (longest time.Duration) {
	const limit, step, promptLatency, burstInterval, slowOwnerCount = 128, time.Millisecond, 40 * time.Millisecond, time.Second, 10
	var now time.Duration
	var submittedAt []time.Duration
	s, random, finishing := newTestScheduler(limit), rand.New(rand.NewPCG(1, 0)), map[time.Duration][]*testWork{}
	s.config.MaxGrowth = 16
	s.SetMemberCount(48)
	for ; now < 20*time.Second; now += step {
		for _, work := range finishing[now] {
			work.slot.Complete(now)
		}
		s.ExpireSlots(now)
		for submittedAt = append(submittedAt, now); len(submittedAt) > 0 && s.CountFreeSlots(class) > 0; submittedAt = submittedAt[1:] {
			work, endsAt := new(testWork), now+(promptLatency+time.Duration(random.Int64N(int64(3*promptLatency)))).Truncate(step)
			if now > time.Second && random.Float64() < slowShare {
				endsAt = (now + 2*burstInterval).Truncate(burstInterval) + time.Duration(random.IntN(slowOwnerCount))*burstInterval/slowOwnerCount
			}
			s.Admit(work, class, Peers{}, now)
			finishing[endsAt] = append(finishing[endsAt], work)
		}
		if len(submittedAt) > 0 {
			longest = max(longest, now-submittedAt[0])
		}
	}
	return longest
}

// B2: a saturated owner answers many calls at once, and those samples must not narrow the window for all other owners.
func TestSlowOwnersDoNotDelayCallsForOthers(t *testing.T) {
	for _, class := range []Class{Forwards, Acquires} {
		for _, slowShare := range []float64{0.25, 0.5, 0.65} {
			assert.Less(t, measurePromptWait(class, slowShare), 100*time.Millisecond, "class %d, slowShare %v", class, slowShare)
		}
	}
}

// B4: the slots of calls for slow owners expire early, but a repetition would only add to those owners' work.
func TestWorkStaysTimelyAfterItsSlotExpires(t *testing.T) {
	const median, maxAge = 100 * time.Millisecond, 2 * time.Second
	s := newTestScheduler(1)
	s.classes[Forwards].promptLatency, s.classes[Forwards].medianLatency = time.Millisecond, median
	slot := &s.submit(Forwards, "slow")[0].slot

	s.ExpireSlots(median)

	require.False(t, slot.IsHeld())
	require.True(t, slot.IsTimely(3*median, maxAge))
	require.False(t, slot.IsTimely(3*median, 2*median))
	require.False(t, slot.IsTimely(timelyMargin*median, maxAge))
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
