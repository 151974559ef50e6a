package worker

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOperationQueueKeepsOrderAcrossChunks(t *testing.T) {
	var queue operationQueue
	var pushedCount, poppedCount uint32
	for _, count := range []int{1, operationsPerChunk - 1, operationsPerChunk, 3*operationsPerChunk + 7, 2} {
		for range count {
			queue.push(&operation{key: pushedCount})
			pushedCount++
		}
		for op := new(operation); queue.count > 0; poppedCount++ {
			queue.pop(op)
			require.Equal(t, poppedCount, op.key)
		}
		require.Equal(t, pushedCount, poppedCount)
	}
}
