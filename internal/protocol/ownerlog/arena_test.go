package ownerlog

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestArenaKeepsChunksBetweenFlushesButNotLongAfterBurst(t *testing.T) {
	const burstCount = 20
	var arena payloadArena
	batch := Batch{Payload: strings.Repeat("x", 1024)}
	storeAndRelease := func(batchCount int) {
		for range batchCount {
			batch.Position++
			arena.storePayload(batch, 0)
		}
		arena.releaseBefore(batch.Position)
	}
	storeAndRelease(burstCount)
	require.Zero(t, testing.AllocsPerRun(10, func() {
		storeAndRelease(1)
		storeAndRelease(burstCount - 1)
	}))
	for range 200 {
		storeAndRelease(1)
	}
	require.Len(t, arena.free, 1)
}
