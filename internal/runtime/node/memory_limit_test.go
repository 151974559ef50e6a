package node

import (
	"math"
	"runtime/debug"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/stretchr/testify/require"
)

func TestDefaultMemoryLimitFollowsAvailableMemory(t *testing.T) {
	const mebibyte, gibibyte = 1 << 20, 1 << 30
	for availableBytes, expected := range map[int64]int64{
		0: gibibyte, 512 * mebibyte: 128 * mebibyte, 4 * gibibyte: gibibyte, 8 * gibibyte: gibibyte,
		32 * gibibyte: 4 * gibibyte, 1024 * gibibyte: 8 * gibibyte,
	} {
		require.Equal(t, expected, computeDefaultMemoryLimit(availableBytes), "availableBytes %d", availableBytes)
	}
}

func TestAvailableMemoryIsLowestKnownLimit(t *testing.T) {
	failing := func() (uint64, error) { return 1, memlimit.ErrNoCgroup }
	require.EqualValues(t, 200, findLowestLimit(memlimit.Limit(300), failing, memlimit.Limit(200), memlimit.Limit(math.MaxInt64)))
	require.Zero(t, findLowestLimit(failing, memlimit.Limit(0), memlimit.Limit(math.MaxInt64)))
}

func TestConfigTakesDefaultMemoryLimitFromRuntimeLimit(t *testing.T) {
	limitBytes := min(readAvailableMemory(), 3<<30)
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limitBytes))
	for configured, expected := range map[int64]int64{0: limitBytes / smallMemoryLimitDivisor, 5 << 30: 5 << 30} {
		config, err := Config{Zone: "zone", MaxMemoryBytes: configured}.buildCoreConfig("cluster", "127.0.0.1:1")
		require.NoError(t, err)
		require.Equal(t, expected, config.Ownership.MaxMemoryBytes)
	}
}
