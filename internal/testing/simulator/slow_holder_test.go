package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// D13: in an overload, a round trip of six times the usual one demotes nobody.
func TestSlowHolderLosesItsLogsInOverload(t *testing.T) {
	chosen := newOrderedSettings(12, time.Millisecond)
	chosen.config.Membership.Placement.MinLogMemberCount = fullCopyCount
	runOnOrderedNetwork(t, chosen, func(s *script) {
		slow := s.listOthers()[0]
		holdsOpenLog := func() bool {
			return slices.ContainsFunc(s.nodes, func(owner *node) bool {
				return slices.ContainsFunc(s.listLogs(owner), func(log clustermap.Log) bool {
					return !log.IsClosed && slices.ContainsFunc(log.Holders, func(holder clustermap.Replica) bool { return holder.Name == slow.name })
				})
			})
		}
		s.startTraffic()
		for _, n := range s.nodes {
			if n != slow {
				n.process.beginSlowLink(8 * time.Millisecond)
			}
		}
		s.runFor(2 * time.Second)
		require.True(t, holdsOpenLog())

		end := slow.process.beginSlowLink(80 * time.Millisecond)
		s.runFor(2 * time.Second)
		require.Zero(t, s.getDemotion(slow))
		require.False(t, holdsOpenLog())

		end()
		s.runFor(10 * time.Second)
		s.await("the return of its logs", holdsOpenLog)
	})
}
