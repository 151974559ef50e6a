package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

// A seed repeats its schedule only while the protocol is unchanged, so the test may also pass.
func TestWriteMeetsBoundAfterTwoBrokenLinks(t *testing.T) {
	if testing.Short() {
		t.Skip("the schedule takes several seconds")
	}
	t.Parallel()
	err := Run(1100000353, nil).Err
	if err != nil {
		require.ErrorContains(t, err, "M15: the write of")
	}

	knownissue.AllowFailure(t, "K793", func(t knownissue.T) { require.NoError(t, err) })
}
