package node_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

const deviceCount = 25_000

// BenchmarkDelayAfterDeadline has every device of a server write without a pause, and retry at once (B7).
func BenchmarkDelayAfterDeadline(b *testing.B) {
	const shortTimeout = 250 * time.Millisecond
	// No store can return sooner than a call that only waits for its context.
	b.Run("no store", func(b *testing.B) {
		measureCalls(b, shortTimeout, func(ctx context.Context, _ int) error { <-ctx.Done(); return ctx.Err() })
	})
	b.Run("outage", func(b *testing.B) {
		cluster := testcluster.Start(b, testcluster.Options{})
		increment := acquireDevices(b, cluster.Node(0), deviceCount)
		cluster.Isolate(0)
		measureCalls(b, shortTimeout, increment)
	})
	for _, timeout := range []time.Duration{shortTimeout, time.Second, time.Minute} {
		b.Run(fmt.Sprint("overload/timeout=", timeout), func(b *testing.B) {
			measureCalls(b, timeout, acquireDevices(b, testcluster.Start(b, testcluster.Options{}).Node(0), deviceCount))
		})
	}
}

type deviceCall func(ctx context.Context, deviceIndex int) error

func acquireDevices(b *testing.B, node *roamkv.Node, deviceCount int) (increment deviceCall) {
	handles := make([]*roamkv.Handle, deviceCount)
	var callers errgroup.Group
	callers.SetLimit(4096)
	for index := range handles {
		callers.Go(func() (err error) {
			handles[index], err = node.Acquire(b.Context(), strconv.Itoa(index))
			return err
		})
	}
	require.NoError(b, callers.Wait())
	return func(ctx context.Context, deviceIndex int) error {
		_, err := handles[deviceIndex].Increment(ctx, "messages", 1)
		return err
	}
}

// measureCalls reports how long after its deadline each call returns, or 0 if before it.
func measureCalls(b *testing.B, timeout time.Duration, call deviceCall) {
	const duration = 6 * time.Second
	delays, end := make([][]time.Duration, deviceCount), time.Now().Add(duration)
	var successCount atomic.Int64
	var callers errgroup.Group
	for index := range deviceCount {
		callers.Go(func() error {
			for now := time.Now(); now.Before(end); {
				deadline := now.Add(timeout)
				ctx, cancel := context.WithDeadline(context.Background(), deadline)
				err := call(ctx, index)
				cancel()
				if now = time.Now(); err == nil && now.Before(end) {
					successCount.Add(1)
				}
				delays[index] = append(delays[index], max(now.Sub(deadline), 0))
			}
			return nil
		})
	}
	require.NoError(b, callers.Wait())

	sorted := slices.Sorted(slices.Values(slices.Concat(delays...)))
	b.ReportMetric(float64(len(sorted))/duration.Seconds(), "calls/s")
	b.ReportMetric(float64(successCount.Load())/duration.Seconds(), "successes/s")
	b.ReportMetric(sorted[len(sorted)/2].Seconds(), "p50-s")
	b.ReportMetric(sorted[len(sorted)*99/100].Seconds(), "p99-s")
	b.ReportMetric(sorted[len(sorted)-1].Seconds(), "max-s")
}
