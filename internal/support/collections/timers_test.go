package collections

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimerQueueReturnsExactlyTheDueElements(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var queue TimerQueue[int]
	timers, dueAts := make([]Timer[int], 500), map[int]time.Duration{}
	for now := time.Duration(0); now < time.Minute; now += time.Duration(random.Int64N(int64(20 * time.Millisecond))) {
		index, dueAt := random.IntN(len(timers)), now-time.Microsecond+time.Duration(random.Int64N(1<<random.IntN(37)))
		switch earlier, isSet := dueAts[index]; random.IntN(4) {
		case 0:
			timers[index].Stop()
			delete(dueAts, index)
		case 1:
			if queue.SetIfEarlier(&timers[index], index, dueAt, now); !isSet || dueAt < earlier {
				dueAts[index] = dueAt
			}
		default:
			queue.Set(&timers[index], index, dueAt, now)
			dueAts[index] = dueAt
		}
		for taken := range queue.TakeAllDue(now) {
			require.Contains(t, dueAts, taken)
			require.LessOrEqual(t, dueAts[taken], now)
			delete(dueAts, taken)
		}
		for remaining, dueAt := range dueAts {
			require.True(t, dueAt > now && timers[remaining].IsSet())
		}
	}
}

func TestStoppedTimersLeaveFewBuckets(t *testing.T) {
	var queue TimerQueue[int]
	var timer Timer[int]
	for now := time.Duration(0); now < time.Hour; now += 10 * time.Millisecond {
		queue.Set(&timer, 0, now+time.Hour, now)
	}
	require.LessOrEqual(t, len(queue.buckets), 1<<bucketShift+1)
}
