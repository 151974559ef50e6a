package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// P5, B15: the final phase submits more reads at once than the node accepts.
func TestVerificationRetriesRefusalsOfItsOwnExcess(t *testing.T) {
	chosen := newStaticSettings(1)
	chosen.config.Ownership.MaxPendingBytes = 4 * pendingRequestBytes
	chosen.config.Ownership.MaxLookups, chosen.config.Ownership.MaxWindowGrowth = 1, 1
	runOnHealthyCluster(t, chosen, func(s *script) {
		for len(s.keys) < 16 {
			s.addKey()
		}
		held := s.holdMessages("lookup.Request")
		s.schedule(2*maxVerificationFailures*tickInterval, func() { s.releaseMessages(held) })

		s.verifyEveryRecord()

		require.Greater(t, s.counters["retries in the final phase"], uint64(maxVerificationFailures*len(s.keys)))
	})
}

// P5, B15: the final phase has at most one request pending, so no refusal is expected.
func TestVerificationRejectsRefusalsBelowItsOwnLimit(t *testing.T) {
	chosen := newStaticSettings(1)
	chosen.config.Ownership.MaxPendingBytes = 4 * pendingRequestBytes
	runOnHealthyCluster(t, chosen, func(s *script) {
		s.keys = s.keys[:1]
		s.holdMessages("lookup.Request")
		for range 5 {
			s.startOperation(s.nodes[0], &operation{key: s.keys[0].name})
		}
		s.runFor(time.Millisecond)

		err := s.catchFailure(s.verifyEveryRecord)

		require.ErrorContains(t, err, "P5: an operation fails without faults")
		require.ErrorContains(t, err, "too many requests are pending")
	})
}
