package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

// A crash loop always has such a node.
func TestScanDoesNotAwaitNodeThatJoinedLaterAndCrashed(t *testing.T) {
	runWithEphemeralNodes(t, newStaticSettings(3), 1, func(s *script, stable, _ []*node) {
		held := s.holdMessages("ownerlog.BarrierReply")
		hasPassed := s.startBarrier(stable[0])
		late := s.startEphemeralNodes(1)
		s.await("the join", late[0].process.core.HasLease)
		s.loseNodes(late)
		s.runFor(tickInterval)
		*held = slices.DeleteFunc(*held, func(sent *packet) bool { return sent.fromAddress == late[0].address })
		require.NotEmpty(t, *held)
		s.releaseMessages(held)
		s.runFor(s.settings.leaseDuration / 4)

		knownissue.ExpectFailure(t, "K1563", func(t knownissue.T) { require.True(t, hasPassed()) })
	})
}

// M26, with D3
func TestSlowEphemeralMembersDoNotProlongDemotionOfStableOne(t *testing.T) {
	skipLongSchedule(t)
	runWithEphemeralNodes(t, newProductionSettingsWithThreeZones(), 7, func(s *script, stable, ephemeral []*node) {
		s.startTraffic()
		recovered := stable[5:]
		endFault := recovered[0].process.beginSlowLink(150 * time.Millisecond)
		s.await("the demotion", func() bool { return s.countSlowMembers(recovered) == 1 })
		for _, n := range ephemeral {
			n.process.beginSlowLink(60 * time.Millisecond)
		}
		s.runFor(2 * time.Second)
		endFault()
		s.runFor(15 * time.Second)

		knownissue.ExpectFailure(t, "K1565", func(t knownissue.T) { require.Zero(t, s.countSlowMembers(recovered)) })
	})
}

// L16
func TestEphemeralNodeLeavesStableMembersNoLogs(t *testing.T) {
	chosen := newStaticSettings(6)
	chosen.config.Membership.Placement.MinLogMemberCount = 8
	runWithEphemeralNodes(t, chosen, 1, func(s *script, _, ephemeral []*node) {
		s.drainAndStop(ephemeral[0])
		s.runFor(20 * chosen.leaseDuration)

		knownissue.ExpectFailure(t, "K1561", func(t knownissue.T) { require.Zero(t, len(s.invariants.newest.Logs)) })
	})
}
