package knownissues

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
	"github.com/roamkv/roamkv/roamkvtest"
)

// This test saturates the process, so it is not parallel.
func TestCallsReturnNearTheirDeadlineInOverload(t *testing.T) {
	skipIfShort(t)
	const callerCount, timeout, duration = 25_000, 250 * time.Millisecond, 4 * time.Second
	node := roamkvtest.Start(t, roamkvtest.Options{Settings: roamkv.ClusterSettings{LeaseDuration: leaseDuration}}).Node(0)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	delays, end := make([]time.Duration, callerCount), time.Now().Add(duration)
	var callers sync.WaitGroup
	for index, key := range listKeys("device", callerCount) {
		callers.Go(func() {
			for time.Now().Before(end) {
				deadline := time.Now().Add(timeout)
				ctx, cancel := context.WithDeadline(t.Context(), deadline)
				_ = node.Set(ctx, key, "value") // only the time matters
				cancel()
				delays[index] = max(delays[index], time.Since(deadline))
			}
		})
	}
	callers.Wait()
	knownissue.AllowFailure(t, "K25", func(t knownissue.T) { require.Less(t, slices.Max(delays), 2*timeout) })
}
