package node

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/support/wakeup"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

// newExhaustedPacer returns the pacer of a backlogged node, after its burst.
func newExhaustedPacer(t *testing.T) *failurePacer {
	pacer, start := newFailurePacer(func() bool { return true }), time.Now()
	for range unthrottledFailureBurst {
		pacer.waitForPermit(t.Context())
	}
	require.Zero(t, time.Since(start))
	return pacer
}

func TestFailuresArePacedAfterABurst(t *testing.T) {
	const timelyRoundCount = (maxTimelyBatches + timelyBatchesPerRound - 1) / timelyBatchesPerRound
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for name, test := range map[string]struct {
		hasSuccess             bool
		batchCount, pauseCount int
	}{
		"timely overload": {hasSuccess: true, batchCount: maxTimelyBatches, pauseCount: timelyRoundCount},
		"late overload":   {hasSuccess: true, batchCount: maxTimelyBatches + 1, pauseCount: maxTimelyBatches + 1},
		"outage":          {batchCount: maxTimelyBatches + 1, pauseCount: 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			pacer, start := newExhaustedPacer(t), time.Now()
			if test.hasSuccess {
				pacer.recordSuccess()
			}
			var callers sync.WaitGroup
			for range test.batchCount * failuresPerProcessor * runtime.GOMAXPROCS(0) {
				callers.Go(func() { pacer.waitForPermit(t.Context()) })
				synctest.Wait()
			}
			callers.Wait()
			require.Equal(t, time.Duration(test.pauseCount)*batchInterval, time.Since(start), name)
		})
	}
}

func TestLateRoundsGrowWithTheirBacklogAndEndWithIt(t *testing.T) {
	pacer := &failurePacer{batches: make([]*failureBatch, 2*lateBatchesPerExtraBatch)}
	taken, hasMore := pacer.takeBatches(true)
	require.Len(t, taken, 3)
	for hasMore {
		taken, hasMore = pacer.takeBatches(true)
	}
	require.Len(t, taken, 1)

	pacer.batches = make([]*failureBatch, maxTimelyBatches)
	taken, _ = pacer.takeBatches(true)
	require.Len(t, taken, timelyBatchesPerRound)
}

func TestCancellationEndsWaitForPermit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, start := newExhaustedPacer(t), time.Now()
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Microsecond, cancel)

		pacer.waitForPermit(ctx)

		require.Equal(t, time.Microsecond, time.Since(start))
		time.Sleep(batchInterval) // releaseBatches ends
	})
}

func TestBatchWakesSleepingCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, start := newExhaustedPacer(t), time.Now()
		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		finish := func(ctx context.Context, err error) time.Duration {
			waiter := &completion{done: wakeup.NewSignal(), callState: callState{pacer: pacer, ctx: ctx}}
			waiter.stepCount.Store(1)
			waiter.handleDone(&Request{Err: err})
			if <-waiter.done; waiter.batch != nil {
				waiter.batch.callers.Done()
			}
			return time.Since(start)
		}

		require.Zero(t, finish(t.Context(), nil))
		require.Zero(t, finish(cancelled, clientapi.ErrUnavailable))
		require.Equal(t, batchInterval, finish(t.Context(), clientapi.ErrUnavailable))
	})
}

func TestBurstOfFailuresIsSmallerInOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := newFailurePacer(func() bool { return true })
		pacer.recordSuccess()
		for range overloadFailureBurst {
			require.True(t, pacer.takeCredit())
		}
		require.False(t, pacer.takeCredit())

		time.Sleep(overloadTime)

		for range unthrottledFailureBurst - overloadFailureBurst {
			require.True(t, pacer.takeCredit())
		}
	})
}

// One simulated processor runs the failed calls, and the node's own goroutines get only the remaining time.
func TestFailuresLeaveBackloggedNodeHalfOfItsTime(t *testing.T) {
	const failureCount, failureCost = 100_000, 20 * time.Microsecond
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var elapsed time.Duration
	synctest.Test(t, func(t *testing.T) {
		pacer, start := newExhaustedPacer(t), time.Now()
		pacer.recordSuccess()
		batches := make([]*failureBatch, failureCount)
		for index := range batches {
			batches[index] = pacer.joinBatch(nil)
		}
		for _, batch := range batches {
			<-batch.released
			time.Sleep(failureCost)
			batch.callers.Done()
		}
		elapsed = time.Since(start)
	})
	knownissue.ExpectFailure(t, "K1470", func(t knownissue.T) {
		require.LessOrEqual(t, float64(failureCount*failureCost)/float64(elapsed), 0.5, "the failures' share of the time")
	})
}
