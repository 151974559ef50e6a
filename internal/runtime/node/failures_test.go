package node

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFailuresArePacedAfterABurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, start := newFailurePacer(func() bool { return true }), time.Now()
		for range promptFailureBurst {
			pacer.wait()
		}
		require.Zero(t, time.Since(start))

		const batchCount = 3
		var callers sync.WaitGroup
		for range batchCount * failuresPerProcessor * runtime.GOMAXPROCS(0) {
			callers.Go(pacer.wait)
		}
		callers.Wait()
		require.Equal(t, batchCount*minBatchInterval, time.Since(start))
	})
}

func TestIntervalBetweenFailuresEndsWithBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		pacer := newFailurePacer(func() bool { return time.Since(start) < 30*time.Millisecond })

		pacer.waitForInterval(20 * time.Millisecond)
		require.Equal(t, 20*time.Millisecond, time.Since(start))

		pacer.waitForInterval(20 * time.Millisecond)
		require.Equal(t, 30*time.Millisecond, time.Since(start))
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

		for range promptFailureBurst - overloadFailureBurst {
			require.True(t, pacer.takeCredit())
		}
	})
}
