package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// evolving gains a field in each version.
type evolving struct{ Original, Current, Future uint64 }

func (*evolving) Kind() Kind { return 1 }

func (e *evolving) Code(c *Codec) {
	Uint(c, &e.Original)
	if c.Version() >= Version {
		Uint(c, &e.Current)
	}
	if c.Version() > Version {
		Uint(c, &e.Future)
	}
}

func TestDecoderFollowsVersionOfEncoder(t *testing.T) {
	for version, expected := range map[uint32]evolving{Version: {1, 2, 0}, Version + 1: {1, 2, 3}} {
		var stored, received evolving
		require.NoError(t, DecodeVersioned(EncodeVersioned(version, &evolving{1, 2, 3}), Version+1, &stored))
		require.Equal(t, expected, stored)

		header, body, err := SplitFrame(AppendFrame(nil, Header{Version: version}, &evolving{1, 2, 3}))
		require.NoError(t, err)
		require.NoError(t, header.Decode(body, &received))
		require.Equal(t, expected, received)
	}
}

func TestDecodeVersionedChecksPrefix(t *testing.T) {
	var decoded evolving
	require.NoError(t, DecodeVersioned([]byte{7}, Version, &decoded))
	require.Equal(t, evolving{Original: 7}, decoded)
	require.ErrorIs(t, DecodeVersioned(EncodeVersioned(Version+1, &decoded), Version, &decoded), ErrNewerFormat)
	for _, input := range [][]byte{nil, {versionMarker}, {versionMarker, UnprefixedVersion, 7}} {
		require.ErrorIs(t, DecodeVersioned(input, Version, &decoded), ErrMalformed)
	}
}
