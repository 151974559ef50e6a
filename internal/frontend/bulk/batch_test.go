package bulk

import (
	"encoding/binary"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBatchWithTooManyEntriesIsRefusedBeforeDecoding(t *testing.T) {
	const entryCount = 1_000_000
	encoded := append(binary.AppendUvarint(nil, entryCount), make([]byte, 2*entryCount)...)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := DecodeBatch(encoded)
	runtime.ReadMemStats(&after)
	require.ErrorContains(t, err, "the limit is 1024")
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(len(encoded)))
}
