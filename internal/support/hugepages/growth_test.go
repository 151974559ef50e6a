package hugepages

import (
	"math"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDemandFollowsGrowthUntilTheNextCollection(t *testing.T) {
	const mebibyte = 1 << 20
	previous := heapSample{objects: 1000 * mebibyte, stacks: 10 * mebibyte, goal: 2000 * mebibyte, retained: 1500 * mebibyte, limit: math.MaxInt64}
	for name, test := range map[string]struct {
		change            func(*heapSample)
		expectedMebibytes uint64
	}{
		"idle":                {func(*heapSample) {}, 0},
		"after a sweep":       {func(s *heapSample) { s.objects, s.stacks = 500*mebibyte, 0 }, 0},
		"objects":             {func(s *heapSample) { s.objects += 50 * mebibyte }, 100},
		"objects near goal":   {func(s *heapSample) { s.objects = 1890 * mebibyte }, 10},
		"stacks above goal":   {func(s *heapSample) { s.objects, s.stacks = 2010*mebibyte, 40*mebibyte }, 60},
		"small heap":          {func(s *heapSample) { s.objects, s.stacks = minPrefaultHeapBytes-1, 40*mebibyte }, 0},
		"near a memory limit": {func(s *heapSample) { s.limit, s.stacks = 1600*mebibyte, 40*mebibyte }, 0},
	} {
		sample := previous
		test.change(&sample)
		require.Equal(t, test.expectedMebibytes*mebibyte, sample.predictDemand(previous, time.Second/2), name)
	}
}

// K1962: a container often has a cgroup's limit and no GOMEMLIMIT.
func TestLimitIsLeastOfAvailableMemoryAndRuntimeLimit(t *testing.T) {
	const runtimeLimit = 1 << 40
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(runtimeLimit))

	require.EqualValues(t, runtimeLimit, readHeapSample(0).limit)
	require.EqualValues(t, runtimeLimit, readHeapSample(2*runtimeLimit).limit)
	require.EqualValues(t, runtimeLimit/2, readHeapSample(runtimeLimit/2).limit)
}
