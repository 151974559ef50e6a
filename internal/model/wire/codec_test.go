package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type sample struct {
	Small  uint8
	Signed int64
	Flag   bool
	Text   string
	Data   []byte
	Nested []Header
}

func (*sample) Kind() Kind { return FirstCoreKind }

func (s *sample) Code(c *Codec) {
	Uint(c, &s.Small)
	Int(c, &s.Signed)
	Bool(c, &s.Flag)
	String(c, &s.Text)
	Bytes(c, &s.Data)
	Slice(c, &s.Nested, Struct)
}

var (
	testSample = sample{Small: 200, Signed: -2, Flag: true, Text: "ab", Data: []byte{9}, Nested: []Header{{1, 2, 3, 4, 5}}}
	// testEncoding pins version 1 of the format.
	testEncoding = []byte{200, 1, 3, 1, 2, 'a', 'b', 1, 9, 1, 1, 2, 3, 4, 5}
)

func TestFrameRoundTrips(t *testing.T) {
	header, body, err := SplitFrame(AppendFrame(nil, Header{Version: Version, From: 5, To: 6, Epoch: 700}, &testSample))
	require.NoError(t, err)
	require.Equal(t, Header{Kind: FirstCoreKind, Version: Version, From: 5, To: 6, Epoch: 700}, header)
	require.Equal(t, testEncoding, body)

	var decoded sample
	require.NoError(t, Decode(body, &decoded))
	clear(body)
	require.Equal(t, testSample, decoded, "the decoder must copy its input")
}

func TestMalformedInputIsRejected(t *testing.T) {
	for length := range testEncoding {
		require.ErrorIs(t, Decode(testEncoding[:length], new(sample)), ErrMalformed)
	}
	for expectedMessage, input := range map[string][]byte{
		"trailing bytes":        {0, 0, 0, 0, 0, 0, 0},
		"out of range":          {128, 2, 0, 0, 0, 0, 0},
		"boolean has value 2":   {0, 0, 2, 0, 0, 0},
		"exceeds the remaining": {0, 0, 0, 0, 0, 255, 255, 255, 127},
	} {
		require.ErrorContains(t, Decode(input, new(sample)), expectedMessage)
	}
}

type payloadSample struct{ Value string }

func (s *payloadSample) Code(c *Codec) { Payload(c, &s.Value) }

func TestOnlyDecodeAliasedRefersToInput(t *testing.T) {
	input := Append(nil, &payloadSample{"ab"})
	var copied, aliased payloadSample
	require.NoError(t, Header{Version: Version}.DecodeAliased(input, &aliased))
	require.NoError(t, Decode(input, &copied))
	input[1] = 'X'
	require.Equal(t, []string{"ab", "Xb"}, []string{copied.Value, aliased.Value})
	require.ErrorIs(t, Header{Version: Version}.DecodeAliased(input[:2], &aliased), ErrMalformed)
}

func FuzzDecode(f *testing.F) {
	f.Add(testEncoding)
	f.Fuzz(func(t *testing.T, input []byte) {
		var first, second sample
		if Decode(input, &first) == nil {
			require.NoError(t, Decode(Append(nil, &first), &second))
			require.Equal(t, first, second)
		}
	})
}
