package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

func TestSaturatedMemberShedsWorkWithinOneSecondInOverload(t *testing.T) {
	chosen := newProductionSettings(8)
	chosen.partitionCount, chosen.skipsRules, chosen.config.Membership.Placement.MinLogMemberCount = 32, true, 6
	runOnHealthyCluster(t, chosen, func(s *script) {
		saturated, others := s.nodes[7], s.nodes[:7]
		holdsOpenLog := func() bool {
			return slices.ContainsFunc(s.invariants.newest.Logs, func(log clustermap.Log) bool { return !log.IsClosed && log.FindHolder(saturated.name) != nil })
		}
		s.runTakeovers(others, 5*time.Second)
		for _, n := range s.nodes {
			n.process.beginSlowLink(5 * time.Millisecond)
		}
		s.runTakeovers(others, 2*time.Second)
		require.True(t, s.findLeader().process.core.Stats().Links.IsClusterOverloaded)
		require.True(t, s.hasHomes(saturated) && holdsOpenLog() && s.hasReplicas(saturated))

		saturated.process.beginSlowLink(100 * time.Millisecond)
		s.runTakeovers(others, time.Second)

		require.Equal(t, clustermap.Saturated, s.getDemotion(saturated))
		require.False(t, s.hasHomes(saturated))
		require.False(t, holdsOpenLog())
		s.runTakeovers(others, 2*time.Second)
		require.Less(t, s.runTakeovers(others, 3*time.Second), 200*time.Millisecond, "one round trip to it, in simulated time")
		require.False(t, s.hasReplicas(saturated))
		require.False(t, slices.ContainsFunc(s.invariants.newest.Partitions, func(partition *clustermap.Partition) bool {
			return partition.IsCopying && !partition.IsRepairing()
		}))
	})
}
