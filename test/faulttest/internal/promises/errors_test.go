package promises

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
)

func TestDrainedErrorAloneIsUnavailable(t *testing.T) {
	require.Equal(t, unavailable, classifyLibraryError(roamkv.ErrDrained))
}
