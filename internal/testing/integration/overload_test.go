package integration

import (
	"context"
	"errors"
	"math"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestOverloadedCallsAreAppliedAsTheyReport(t *testing.T) {
	const keyCount, callersPerKey = 1500, 4
	node := testcluster.Start(t, testcluster.Options{}).Node(0)
	var appliedCounts, unknownCounts [keyCount]atomic.Int64
	var callers sync.WaitGroup
	for index := range keyCount * callersPerKey {
		callers.Go(func() {
			keyIndex := index % keyCount
			// Deadlines of every length end calls in the submission queue, in the queues and in flight.
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Microsecond<<(index%13))
			defer cancel()
			switch _, err := node.Increment(ctx, strconv.Itoa(keyIndex), "count", 1); {
			case err == nil:
				appliedCounts[keyIndex].Add(1)
			case errors.Is(err, roamkv.ErrOutcomeUnknown):
				unknownCounts[keyIndex].Add(1)
			default:
				assert.ErrorIs(t, err, roamkv.ErrUnavailable)
			}
		})
	}
	callers.Wait()

	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	for keyIndex := range keyCount {
		callers.Go(func() {
			count, err := node.Increment(ctx, strconv.Itoa(keyIndex), "count", 0)
			for errors.Is(err, roamkv.ErrOutcomeUnknown) && ctx.Err() == nil { // O13 allows it for a retransmitted batch.
				count, err = node.Increment(ctx, strconv.Itoa(keyIndex), "count", 0)
			}
			assert.NoError(t, err)
			assert.GreaterOrEqual(t, count, appliedCounts[keyIndex].Load())
			assert.LessOrEqual(t, count, appliedCounts[keyIndex].Load()+unknownCounts[keyIndex].Load())
		})
	}
	callers.Wait()
}

func TestMaximumDurationsDoNotOverflow(t *testing.T) {
	node := testcluster.Start(t, testcluster.Options{Configure: func(config *roamkv.Config) {
		config.Timeout, config.IdleRelease, config.DrainPeriod = math.MaxInt64, math.MaxInt64, math.MaxInt64
	}}).Node(0)
	distant, cancel := context.WithDeadline(t.Context(), time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC))
	defer cancel()
	for _, ctx := range []context.Context{distant, t.Context()} {
		for range 1000 {
			require.NoError(t, node.Set(ctx, "key", "value"))
		}
		count, err := node.Count(ctx)
		require.NoError(t, err)
		require.EqualValues(t, 1, count)
	}
}
