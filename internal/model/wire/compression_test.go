package wire

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type compressedSample struct{ sample }

func (s *compressedSample) Code(c *Codec) { Compressed(c, s.sample.Code) }

func TestCompressedFieldsRoundTrip(t *testing.T) {
	original := compressedSample{testSample}
	original.Text = strings.Repeat("device:", 1000)
	encoded := Append(nil, &original)
	require.Less(t, len(encoded), 100)

	var decoded compressedSample
	require.NoError(t, Decode(encoded, &decoded))
	require.Equal(t, original, decoded)
}

func TestMalformedCompressedFieldsAreRejected(t *testing.T) {
	for expectedMessage, stream := range map[string][]byte{
		"unexpected EOF":            deflate(testEncoding)[:3],
		"1 trailing bytes":          deflate(append(testEncoding[:len(testEncoding):len(testEncoding)], 0)),
		"exceeds the remaining":     deflate(testEncoding[:5]),
		"inflate to 16777217 bytes": deflate(make([]byte, 2*maxInflatedBytes)),
	} {
		encoder := new(Codec)
		Bytes(encoder, &stream)
		err := Decode(encoder.buffer, new(compressedSample))
		require.ErrorIs(t, err, ErrMalformed)
		require.ErrorContains(t, err, expectedMessage)
	}
}
