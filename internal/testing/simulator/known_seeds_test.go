package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

func skipLongSchedule(t *testing.T) {
	if testing.Short() {
		t.Skip("the schedule takes several seconds")
	}
}

// runKnownSeed returns the failure of seed, which must contain expectedMessage. A seed repeats
// its schedule only while the protocol is unchanged, so it may also pass.
func runKnownSeed(t *testing.T, seed uint64, expectedMessage string) error {
	skipLongSchedule(t)
	t.Parallel()
	err := Run(seed, nil).Err
	if err != nil {
		require.ErrorContains(t, err, expectedMessage)
	}
	return err
}

func TestWriteMeetsBoundAfterTwoBrokenLinks(t *testing.T) {
	err := runKnownSeed(t, 1100000353, "M15: the write of")

	knownissue.AllowFailure(t, "K793", func(t knownissue.T) { require.NoError(t, err) })
}

func TestNodeWhoseOnlyLinkIsSlowRejoinsAtMostOnce(t *testing.T) {
	err := runKnownSeed(t, 4100204537, "M8: n1 was expelled 3 times")

	knownissue.AllowFailure(t, "K1443", func(t knownissue.T) { require.NoError(t, err) })
}

func TestPartitionsRecoverFromPowerLossAtRiseOfFormat(t *testing.T) {
	err := runKnownSeed(t, 4100220922, "a node is not ready")

	require.NoError(t, err)
}

func TestOnlyMeasuredMemberOfDistantZonesIsNotDemoted(t *testing.T) {
	err := runKnownSeed(t, 4100227262, "D2: n3 is still demoted")

	knownissue.AllowFailure(t, "K1445", func(t knownissue.T) { require.NoError(t, err) })
}
