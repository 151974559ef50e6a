package conn

import (
	"math"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

// measureMinAllocatedBytes returns the minimum of many calls, because other goroutines allocate too, and a sync.Pool may drop its items.
func measureMinAllocatedBytes(call func()) int {
	minBytes := math.MaxInt
	var before, after runtime.MemStats
	for range 100 {
		runtime.ReadMemStats(&before)
		call()
		runtime.ReadMemStats(&after)
		minBytes = min(minBytes, int(after.TotalAlloc-before.TotalAlloc))
	}
	return minBytes
}

func TestChecksOfEmptySocketAllocateNoBuffer(t *testing.T) {
	_, socket := connectSocket(t)

	require.Less(t, measureMinAllocatedBytes(socket.readAhead), readAheadChunkBytes)
	require.Less(t, measureMinAllocatedBytes(func() { socket.hasPendingInput() }), readAheadChunkBytes)
}
