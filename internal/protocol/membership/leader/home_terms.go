package leader

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

func (l *Leader) handleTermRequest(request *messages.TermRequest) {
	for _, id := range request.Terms {
		if !slices.Contains(l.endingTerms, id) {
			l.endingTerms = append(l.endingTerms, id)
		}
	}
}

// takeEndingTerms returns the requests since the last call. A home repeats those that have no effect.
func (l *Leader) takeEndingTerms() (ending []clustermap.HomeTermID) {
	ending, l.endingTerms = l.endingTerms, nil
	return ending
}
