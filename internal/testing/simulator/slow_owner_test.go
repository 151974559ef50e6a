package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// D7. The node's renewals pass, while its data frames wait in a queue that grows up to delay.
func TestSlowOwnerIsExpelledWithinStatedTime(t *testing.T) {
	for name, delay := range map[string]time.Duration{"just too slow": 700 * time.Millisecond, "slower than the timeouts": 4 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runOnOrderedNetwork(t, newOrderedSettings(6, time.Millisecond), func(s *script) {
				const key = "device"
				slow, other := s.nodes[4], s.nodes[5]
				incarnation, epoch := slow.process.core.Self(), s.invariants.newest.Epoch
				s.takeOver(slow.process, key)
				s.startLookups(s.nodes)
				s.runFor(time.Second)
				const stepDelay = 700 * time.Millisecond
				for step := range delay / stepDelay {
					s.schedule(2*step*stepDelay, func() { slow.process.beginSlowLink(stepDelay) })
				}
				slowAt := s.now
				for len(other.process.core.ListExpulsions(epoch)) == 0 && s.now < slowAt+13*time.Second {
					s.runFor(tickInterval)
				}
				expulsions := other.process.core.ListExpulsions(epoch)
				require.Len(t, expulsions, 1)
				require.Equal(t, incarnation, expulsions[0].Incarnation)
				require.Equal(t, clustermap.ReasonSlow, expulsions[0].Reason)
				require.Greater(t, s.now-slowAt, 10*time.Second)
				startedAt := s.now
				s.takeOver(other.process, key)
				require.Less(t, s.now-startedAt, time.Second)
			})
		})
	}
}

// D7 and M8.
func TestOverloadOfAllNodesExpelsNobody(t *testing.T) {
	runOnOrderedNetwork(t, newOrderedSettings(6, time.Millisecond), func(s *script) {
		epoch := s.invariants.newest.Epoch
		s.startLookups(s.nodes)
		s.runFor(time.Second)
		for index, n := range s.nodes {
			n.process.beginSlowLink(time.Duration(index+1) * 300 * time.Millisecond)
		}
		s.runFor(30 * time.Second)
		require.Empty(t, s.nodes[0].process.core.ListExpulsions(epoch))
	})
}
