package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// M23 and M24: each term has three sequences, so the takeovers need terms faster than the ceiling rises.
func TestTokensRiseThroughExhaustedTerms(t *testing.T) {
	const takeoverCount = 600
	chosen := newStaticSettings(3)
	chosen.counterBits, chosen.config.Membership.Placement.BatchInterval = 2, 0
	runOnHealthyCluster(t, chosen, func(s *script) {
		key := s.findKey()
		home, term := s.getHome(key), s.getPartition(key).HomeTerm
		var lastToken uint64
		for index := range takeoverCount {
			token := s.acquireAndIncrement(s.nodes[index%len(s.nodes)], key)
			require.Greater(t, token, lastToken)
			lastToken = token
		}
		require.Equal(t, home, s.getHome(key))
		require.GreaterOrEqual(t, s.getPartition(key).HomeTerm, term+takeoverCount/3-1)
	})
}
