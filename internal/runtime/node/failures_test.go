package node

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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
	const batchCount = 3
	for name, test := range map[string]struct {
		hasSuccess    bool
		expectedDelay time.Duration
	}{
		"overload": {hasSuccess: true, expectedDelay: batchCount * minBatchInterval},
		"outage":   {},
	} {
		synctest.Test(t, func(t *testing.T) {
			pacer, start := newExhaustedPacer(t), time.Now()
			if test.hasSuccess {
				pacer.recordSuccess()
			}
			var callers sync.WaitGroup
			for range (1 + batchCount) * failuresPerProcessor * runtime.GOMAXPROCS(0) {
				callers.Go(func() { pacer.waitForPermit(t.Context()) })
				synctest.Wait()
			}
			callers.Wait()
			require.Equal(t, minBatchInterval+test.expectedDelay, time.Since(start), name)
		})
	}
}

func TestCancellationEndsWaitForPermit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, start := newExhaustedPacer(t), time.Now()
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Microsecond, cancel)

		pacer.waitForPermit(ctx)

		require.Equal(t, time.Microsecond, time.Since(start))
		time.Sleep(minBatchInterval) // releaseBatches ends
	})
}

func TestFailuresGetHalfOfTheTimeOnlyInBacklog(t *testing.T) {
	const runTime = 5 * time.Millisecond
	for isBacklogged, expectedInterval := range map[bool]time.Duration{true: runTime, false: minBatchInterval} {
		synctest.Test(t, func(t *testing.T) {
			pacer := newExhaustedPacer(t)
			pacer.recordSuccess()
			pacer.isBacklogged = func() bool { return isBacklogged }
			running := pacer.joinBatch()
			last := running
			for last == running {
				last = pacer.joinBatch()
				last.callers.Done()
			}
			<-running.released
			time.AfterFunc(runTime, running.callers.Done)
			start := time.Now()

			<-last.released

			require.Equal(t, runTime+expectedInterval, time.Since(start))
		})
	}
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
