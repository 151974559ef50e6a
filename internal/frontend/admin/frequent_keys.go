package admin

import (
	"slices"

	"github.com/roamkv/roamkv/internal/runtime/monitor"
)

// FrequentKey counts a key's acquires or failures on all nodes, in the last 30 to 60 seconds.
type FrequentKey struct {
	Key   Text `json:"key"`
	Count int  `json:"count"`
	// Error is that of a recent failure.
	Error Text `json:"error,omitempty"`
}

func mergeFrequentKeys(totals []FrequentKey, reported []monitor.FrequentKey) []FrequentKey {
	for _, added := range reported {
		if index := slices.IndexFunc(totals, func(total FrequentKey) bool { return total.Key == Text(added.Key) }); index >= 0 {
			totals[index].Count += added.Count
		} else {
			totals = append(totals, FrequentKey{Text(added.Key), added.Count, Text(added.Error)})
		}
	}
	return totals
}

func selectMostFrequent(keys []FrequentKey) []FrequentKey {
	slices.SortStableFunc(keys, func(a, b FrequentKey) int { return b.Count - a.Count })
	return keys[:min(len(keys), DefaultHotKeyCount)]
}
