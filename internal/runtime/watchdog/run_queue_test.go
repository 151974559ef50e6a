package watchdog

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The clock advances only when a goroutine of the burst has run.
func TestBurstOfRunnableGoroutinesIsStarvation(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var elapsed atomic.Int64
	w := &Watchdog{Host: Host{GetElapsed: func() time.Duration { return time.Duration(elapsed.Load()) }}}
	waitUntilProbePassed := func() {
		for w.runQueue.isWaiting.Load() {
			runtime.Gosched()
		}
	}
	var goroutines sync.WaitGroup
	started := make(chan struct{})
	for range 2000 {
		goroutines.Go(func() {
			<-started
			elapsed.Add(int64(time.Millisecond))
			w.IsStarved()
		})
	}
	require.False(t, w.IsStarved())
	close(started)
	goroutines.Wait()
	require.True(t, w.IsStarved())

	waitUntilProbePassed()
	elapsed.Add(int64(starvationHold))
	require.False(t, w.IsStarved())
	waitUntilProbePassed()
	require.False(t, w.IsStarved())
}
