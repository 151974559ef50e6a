package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// Retransmission timeouts stall its control connections in one direction, while its data connections deliver (M16).
func TestSlowMemberWithoutWatcherStaysWhileItsGrantsStall(t *testing.T) {
	chosen := newOrderedSettings(6, time.Millisecond)
	chosen.immediateNoticeRate = 0
	runOnOrderedNetwork(t, chosen, func(s *script) {
		slow := s.shuffleNodes(s.isCoordinator)[0]
		s.startLookups(s.nodes)
		slow.process.beginSlowLink(30 * time.Millisecond)
		s.runFor(3 * time.Second)
		require.True(t, s.getDemotion(slow).Has(clustermap.Slow))

		s.network.intercept = func(sent *packet) bool { return sent.toAddress == slow.address && sent.getKind() < wire.FirstCoreKind }
		s.runFor(3 * time.Second)
		require.Zero(t, s.invariants.expulsionCount)
	})
}
