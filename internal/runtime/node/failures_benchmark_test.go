package node_test

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// BenchmarkDelayAfterDeadlineInOutage has every device of a cut-off server retry at once (B7).
func BenchmarkDelayAfterDeadlineInOutage(b *testing.B) {
	const deviceCount, timeout, outageDuration = 25_000, 250 * time.Millisecond, 8 * time.Second
	cluster := testcluster.Start(b, testcluster.Options{})
	handles, delays := make([]*roamkv.Handle, deviceCount), make([][]time.Duration, deviceCount)
	var callers errgroup.Group
	for index := range handles {
		callers.Go(func() (err error) {
			handles[index], err = cluster.Node(0).Acquire(b.Context(), strconv.Itoa(index))
			return err
		})
	}
	require.NoError(b, callers.Wait())

	cluster.Isolate(0)
	end := time.Now().Add(outageDuration)
	for index, handle := range handles {
		callers.Go(func() error {
			for time.Now().Before(end) {
				deadline := time.Now().Add(timeout)
				ctx, cancel := context.WithDeadline(b.Context(), deadline)
				_, _ = handle.Increment(ctx, "messages", 1) // Every call fails.
				cancel()
				delays[index] = append(delays[index], time.Since(deadline))
			}
			return nil
		})
	}
	require.NoError(b, callers.Wait())

	sorted := slices.Sorted(slices.Values(slices.Concat(delays...)))
	b.ReportMetric(sorted[len(sorted)/2].Seconds(), "p50-s")
	b.ReportMetric(sorted[len(sorted)-1].Seconds(), "max-s")
}
