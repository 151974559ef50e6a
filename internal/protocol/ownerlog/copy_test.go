package ownerlog

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReusedMemoryHoldsNoLiveBatch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	makePayload := func(position uint64) string {
		return strings.Repeat(string(rune('a'+position%26)), int(1+position*position%300))
	}
	var held logCopy
	for next := uint64(100); next < 3000; next++ {
		// Appends are reordered and duplicated, and the start position advances in steps.
		position := next - random.Uint64N(8)
		held.add(next-next%30-70, Batch{position, makePayload(position)})
		for _, batch := range held.batches {
			require.Equal(t, makePayload(batch.Position), batch.Payload)
		}
	}
}

func TestSteadyLogAllocatesNoPayloads(t *testing.T) {
	const liveBatchCount = 200
	var held logCopy
	batch := Batch{liveBatchCount, strings.Repeat("x", 3000)}
	appendBatch := func() {
		batch.Position++
		held.add(batch.Position-liveBatchCount, batch)
	}
	require.Zero(t, testing.AllocsPerRun(10*liveBatchCount, appendBatch))

	held.add(batch.Position+1, Batch{})
	require.Empty(t, held.payloads.used)
	require.Empty(t, held.payloads.free)
}
