package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// D14: several members saturate together in an overload, so each one's signal makes the others' seem transient (D10).
func TestSlowMembersLoseTheirHomesBeforeTheirDemotion(t *testing.T) {
	const slowCount, slowDelay = 5, 150 * time.Millisecond
	chosen := newProductionSettings(24)
	chosen.partitionCount, chosen.skipsRules = 96, true
	runOnHealthyCluster(t, chosen, func(s *script) {
		others := s.listOthers()
		slow, prompt := others[:slowCount], others[slowCount:]
		for _, n := range s.nodes {
			n.process.beginSlowLink(4 * time.Millisecond)
		}
		s.runTakeovers(prompt, 4*time.Second)
		for _, n := range slow {
			require.True(t, s.hasHomes(n))
			n.process.beginSlowLink(slowDelay)
		}

		s.runTakeovers(prompt, 2*time.Second)

		require.True(t, s.findLeader().process.core.Stats().Links.IsClusterOverloaded)
		require.False(t, slices.ContainsFunc(slow, s.hasHomes))
		for _, n := range slow {
			require.Zero(t, s.getDemotion(n))
		}
	})
}
