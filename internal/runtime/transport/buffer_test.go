package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReserveKeepsContentsAcrossPools(t *testing.T) {
	for range 3 { // Later passes get the buffers that earlier ones released.
		grown, expected := acquireBuffer(), []byte{}
		require.LessOrEqual(t, cap(grown.bytes), maxSmallBufferBytes)
		for size := 1; size < maxLargeBufferBytes; size *= 3 {
			chunk := bytes.Repeat([]byte{byte(size)}, size)
			grown.reserve(size)
			require.GreaterOrEqual(t, cap(grown.bytes)-len(grown.bytes), size)
			grown.bytes, expected = append(grown.bytes, chunk...), append(expected, chunk...)
		}
		require.True(t, bytes.Equal(expected, grown.bytes))
		grown.release()
	}
}
