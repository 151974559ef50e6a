package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHasClockOffset(t *testing.T) {
	for offsets, expected := range map[string]bool{
		"": false,
		"monotonic           0         0\nboottime            0         0\n": false,
		"monotonic           0         0\nboottime        -3600         0\n": true,
		"monotonic           0         0\nboottime            0       500\n": true,
	} {
		require.Equal(t, expected, hasClockOffset(offsets), offsets)
	}
}
