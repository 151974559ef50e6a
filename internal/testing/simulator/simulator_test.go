package simulator

import (
	"fmt"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

const (
	quickGroupCount    = 8
	quickSeedsPerGroup = 31
)

// TestMain collects garbage less often, because a run keeps little memory alive.
func TestMain(m *testing.M) {
	debug.SetGCPercent(400)
	m.Run()
}

func TestEveryExperiment(t *testing.T) {
	t.Parallel()
	for _, kind := range experimentPlans {
		for _, coordinatorCount := range []int{clustermap.BaseCoordinatorCount, clustermap.UsualCoordinatorCount} {
			c := newCluster(1, nil)
			require.NoError(t, c.catchFailure(func() { runExperiment(c, kind, coordinatorCount) }), "%s, with %d coordinators", kind.name, coordinatorCount)
		}
	}
}

func TestRandomSchedules(t *testing.T) {
	for group := range uint64(quickGroupCount) {
		t.Run(fmt.Sprint(group), func(t *testing.T) {
			t.Parallel()
			counters := map[string]uint64{}
			for offset := range uint64(quickSeedsPerGroup) {
				seed := 1 + group*quickSeedsPerGroup + offset
				result := Run(seed, nil)
				require.NoError(t, result.Err, "go run ./internal/testing/simulator/cmd/simulate -seed %d -trace", seed)
				for name, count := range result.Counters {
					counters[name] += count
				}
			}
			for _, name := range []string{"handovers", "loads", "forwarded operations", "confirmations", "local reads", "reads after a round", "patches", "refused patches", "expulsions", "processes with several shards", "batches of queued messages"} {
				require.Positive(t, counters[name], "the schedules did not exercise %s", name)
			}
		})
	}
}

func TestSeedReproducesRun(t *testing.T) {
	t.Parallel()
	digests := map[uint64]bool{}
	for seed := range uint64(20) {
		first := Run(seed, nil)
		require.Equal(t, first, Run(seed, nil), "seed %d", seed)
		digests[first.Digest] = true
	}
	require.Len(t, digests, 20)
}

func TestTracingDoesNotChangeRun(t *testing.T) {
	t.Parallel()
	var first, second strings.Builder
	require.Equal(t, Run(1, nil), Run(1, &first))
	Run(1, &second)
	require.Contains(t, first.String(), "verification begins")
	require.Equal(t, first.Len(), second.Len())
}

func BenchmarkSchedule(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		require.NoError(b, Run(seed, nil).Err)
	}
}
