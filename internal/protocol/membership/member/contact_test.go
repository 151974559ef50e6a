package member

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// M20
func TestPollAsksEachMemberOnceInSizeFactorRounds(t *testing.T) {
	const memberCount = 1000
	for _, sizeFactor := range []int{1, 2, 8} {
		askedCounts := map[int]int{}
		for roundCount := range sizeFactor {
			for position := range memberCount {
				if poll := (contactPoll{roundCount: roundCount}); poll.isAsked(position, sizeFactor) {
					askedCounts[position]++
				}
			}
			require.Greater(t, 2*len(askedCounts), memberCount, "the first round reaches a majority")
		}
		for position := range memberCount {
			require.Equal(t, 1, askedCounts[position])
		}
	}
}
