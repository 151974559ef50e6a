//go:build !linux || roamkv_portable

package daemon

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

func TestUserOfConnectionIsKnownOutsideLinux(t *testing.T) {
	knownissue.ExpectFailure(t, "K41", func(t knownissue.T) { require.NoError(t, CheckSameUserSupport()) })
}
