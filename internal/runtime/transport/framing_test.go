package transport

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// parseReference splits a whole stream in the simplest way.
func parseReference(stream []byte) (frames []string, isMalformed bool) {
	for len(stream) >= 4 {
		length := int(binary.BigEndian.Uint32(stream))
		if length == 0 || length > wire.MaxFrameBytes {
			return frames, true
		}
		if stream = stream[4:]; len(stream) < length {
			break
		}
		frames, stream = append(frames, string(stream[:length])), stream[length:]
	}
	return frames, false
}

func FuzzFrameParser(f *testing.F) {
	valid := wire.AppendDelimited(wire.AppendDelimited(nil, []byte("first")), bytes.Repeat([]byte("x"), 300))
	for _, chunkSize := range []uint16{0, 2, 6, 1000} {
		f.Add(valid, chunkSize)
		f.Add(slices.Concat(valid, []byte{0, 0, 0, 0}), chunkSize)
		f.Add(slices.Concat(valid, []byte{16, 0, 0, 1, 'x'}), chunkSize)
		f.Add(slices.Concat(valid, []byte{16, 0, 0, 0, 'x'}), chunkSize)
	}
	f.Fuzz(func(t *testing.T, stream []byte, chunkSize uint16) {
		var parser frameParser
		var frames []string
		var err error
		for chunk := range slices.Chunk(stream, int(chunkSize)+1) {
			if err = parser.parseChunk(chunk, func(frame []byte) error {
				frames = append(frames, string(frame))
				return nil
			}); err != nil {
				require.ErrorIs(t, err, wire.ErrMalformed)
				break
			}
			require.LessOrEqual(t, parser.partial.getLength(), len(stream))
		}
		expectedFrames, isMalformed := parseReference(stream)
		require.Equal(t, expectedFrames, frames)
		require.Equal(t, isMalformed, err != nil)
	})
}

func FuzzHello(f *testing.F) {
	f.Add(wire.AppendDelimited(nil, []byte(`{"cluster_id":"a","min_version":1,"max_version":2,"address":"h:1"}`)))
	f.Add([]byte("GET / HTTP/1.1\r\n"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		local := hello{ClusterID: "a", MinVersion: 1, MaxVersion: 1}
		if peer, err := readHello(bytes.NewReader(stream)); err == nil && local.checkPeer(peer) == nil {
			require.Equal(t, "a", peer.ClusterID)
			require.True(t, peer.MinVersion <= 1 && 1 <= peer.MaxVersion)
		}
	})
}

func TestHelloNegotiatesOverlappingVersions(t *testing.T) {
	local := hello{ClusterID: "a", MinVersion: 2, MaxVersion: 3}
	check := func(minVersion, maxVersion int) error {
		return local.checkPeer(hello{ClusterID: "a", MinVersion: minVersion, MaxVersion: maxVersion, Address: "host:1"})
	}
	require.NoError(t, check(1, 2))
	require.NoError(t, check(3, 4))
	require.ErrorContains(t, check(1, 1), "peer supports wire versions 1 to 1, but this node supports 2 to 3")
	require.ErrorContains(t, check(4, 5), "too far apart")
}
