package node

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
)

// newExhaustedPacer returns the pacer of a node with one processor, after its burst.
func newExhaustedPacer(hasSpareCapacity bool) *failurePacer {
	pacer := newFailurePacer(func(time.Duration) bool { return hasSpareCapacity }, 1<<40)
	pacer.processorCount, pacer.creditCount = 1, 0
	return pacer
}

func beginTestCall(ctx context.Context, pacer *failurePacer, maxDelay time.Duration) *completion {
	waiter := newCompletion()
	waiter.callState = callState{pacer: pacer, ctx: ctx, maxDelay: maxDelay}
	waiter.stepCount.Store(1)
	return waiter
}

// finishCall completes a request with err, and returns what its caller would wait on.
func finishCall(ctx context.Context, pacer *failurePacer, err error, maxDelay time.Duration) *completion {
	waiter := beginTestCall(ctx, pacer, maxDelay)
	waiter.handleDone(&Request{Err: err})
	return waiter
}

// waitForReturn acts as the caller of waiter, which needs the processor for runTime.
func waitForReturn(waiter *completion, runTime time.Duration) {
	<-waiter.done
	if time.Sleep(runTime); waiter.round != nil {
		waiter.round.Done()
	}
}

// measureFailures returns the time in which failureCount simultaneous failures return. One simulated processor runs their callers.
func measureFailures(ctx context.Context, pacer *failurePacer, failureCount int, runTime time.Duration) time.Duration {
	start, waiters := time.Now(), make([]*completion, failureCount)
	for index := range waiters {
		waiters[index] = finishCall(ctx, pacer, clientapi.ErrUnavailable, maxFailureDelay)
	}
	for _, waiter := range waiters {
		waitForReturn(waiter, runTime)
	}
	return time.Since(start)
}

func TestFailuresArePacedAfterABurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := newFailurePacer(func(time.Duration) bool { return false }, 1<<40)
		require.Zero(t, measureFailures(t.Context(), pacer, burstPerProcessor*initialProcessorCount, 0))

		pacer.processorCount = 2
		elapsed := measureFailures(t.Context(), pacer, 6*failuresPerProcessor, 0)

		require.InDelta(t, 3*time.Second, elapsed, float64(2*roundInterval))
	})
}

func TestSpareCapacityReturnsFailuresInRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, 100*roundInterval, measureFailures(t.Context(), newExhaustedPacer(true), 100*roundSizePerProcessor, 0))
	})
}

// K1470: the node's own goroutines get only the remaining time. No call succeeds, as in a long collection.
func TestFailuresLeaveBackloggedNodeHalfOfItsTime(t *testing.T) {
	const failureCount, failureCost = 100_000, 20 * time.Microsecond
	synctest.Test(t, func(t *testing.T) {
		elapsed := measureFailures(t.Context(), newExhaustedPacer(false), failureCount, failureCost)

		require.LessOrEqual(t, float64(failureCount*failureCost)/float64(elapsed), 0.1, "the failures' share of the time")
	})
}

func TestRoundWaitsForItsCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, waiters := newExhaustedPacer(true), make([]*completion, roundSizePerProcessor+1)
		for index := range waiters {
			waiters[index] = finishCall(t.Context(), pacer, clientapi.ErrUnavailable, maxFailureDelay)
		}

		time.Sleep(time.Second)

		require.False(t, waiters[roundSizePerProcessor].isFinished.Load())
		for _, waiter := range waiters {
			waitForReturn(waiter, 0)
		}
	})
}

func TestDelayOfFailureIsBounded(t *testing.T) {
	const failureCount = 5 * failuresPerProcessor
	synctest.Test(t, func(t *testing.T) {
		pacer, start := newExhaustedPacer(false), time.Now()
		var callers sync.WaitGroup
		for range failureCount {
			waiter := finishCall(t.Context(), pacer, clientapi.ErrUnavailable, time.Second)
			callers.Go(func() { waitForReturn(waiter, 0) })
		}

		waitForReturn(finishCall(t.Context(), pacer, clientapi.ErrUnavailable, time.Second/2), 0)

		require.Equal(t, roundInterval, time.Since(start), "the failure that is due first returns first")
		callers.Wait()
		require.LessOrEqual(t, time.Since(start), time.Second+failureCount/roundSizePerProcessor*roundInterval)
	})
}

func TestDelayedFailuresAreLimitedByMemory(t *testing.T) {
	const limit = 10 * failuresPerProcessor
	synctest.Test(t, func(t *testing.T) {
		pacer := newFailurePacer(func(time.Duration) bool { return false }, limit*callerBytes*delayedMemoryDivisor)
		pacer.processorCount, pacer.creditCount = 1, 0

		elapsed := measureFailures(t.Context(), pacer, limit+10*failuresPerProcessor, 0)

		require.InDelta(t, limit/failuresPerProcessor, elapsed.Seconds(), 1.5)
	})
}

func TestOnlyFailuresThatMayBeRetriedAreDelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := newExhaustedPacer(false)

		require.True(t, finishCall(t.Context(), pacer, nil, maxFailureDelay).isFinished.Load())
		require.True(t, finishCall(t.Context(), pacer, clientapi.ErrFenced, maxFailureDelay).isFinished.Load())
		cancelled := beginTestCall(t.Context(), pacer, maxFailureDelay)
		require.False(t, pacer.cancelDelay(cancelled))
		cancelled.handleDone(&Request{Err: clientapi.ErrUnavailable})
		require.True(t, cancelled.isFinished.Load())
		for _, err := range []error{clientapi.ErrUnavailable, clientapi.ErrOutcomeUnknown} {
			waiter := finishCall(t.Context(), newExhaustedPacer(false), err, maxFailureDelay)
			require.False(t, waiter.isFinished.Load())
			waitForReturn(waiter, 0)
		}
	})
}

func TestCancellationEndsDelayOfFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &Node{failures: newExhaustedPacer(false)}
		ctx, cancel := context.WithCancel(t.Context())
		waiter := finishCall(ctx, n.failures, clientapi.ErrUnavailable, maxFailureDelay)

		cancel()
		n.abandonCall(new(Request), waiter)

		require.True(t, waiter.isFinished.Load())
		time.Sleep(2 * roundInterval)
		require.False(t, n.failures.isDelaying.Load())
		require.Nil(t, waiter.round)
	})
}
