package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// Each change of members gives the slow node other observers (D2), and each restart of a coordinator forces an election.
func TestDemotionIsPromptWhileMembersChange(t *testing.T) {
	for _, fault := range lastingFaults {
		if fault.demotion != clustermap.Slow {
			continue
		}
		for _, nodeCount := range []int{6, 9} {
			for _, period := range []time.Duration{400 * time.Millisecond, 900 * time.Millisecond, 1500 * time.Millisecond} {
				for _, slowIndex := range []int{1, 4} {
					t.Run(fmt.Sprintf("%s: node %d of %d, every %v", fault.name, slowIndex, nodeCount, period), func(t *testing.T) {
						runOnOrderedNetwork(t, newOrderedSettings(nodeCount, 10*time.Millisecond), func(s *script) {
							slow, restarted := s.nodes[slowIndex], s.nodes[5]
							s.startLookups(s.nodes)
							s.runFor(time.Second)
							fault.inject(nil, slow)
							var toggleNode func()
							toggleNode = func() {
								if restarted.process == nil {
									s.startNode(restarted)
								} else {
									s.stopNode(restarted, true)
								}
								s.schedule(period, toggleNode)
							}
							s.schedule(period/2, toggleNode)
							startedAt := s.now
							for !s.getDemotion(slow).Has(clustermap.Slow) && s.now < startedAt+2*fault.maxRecoveryTime {
								s.runFor(50 * time.Millisecond)
							}
							require.Less(t, s.now-startedAt, fault.maxRecoveryTime)
						})
					})
				}
			}
		}
	}
}
