package bulk

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// pairSource returns two of its sorted keys in each page.
type pairSource struct {
	Source
	keys []string
}

func (s pairSource) Scan(_ context.Context, _ clustermap.PartitionID, afterKey string, _ node.ScanOptions) (page node.ScanPage, _ error) {
	rest := slices.DeleteFunc(slices.Clone(s.keys), func(key string) bool { return key <= afterKey })
	for _, key := range rest[:min(2, len(rest))] {
		page.Entries, page.NextKey = append(page.Entries, node.ScanEntry{Key: key}), key
	}
	page.Done = len(rest) <= 2
	return page, nil
}

func TestLimitedSourceNamesNoOtherKeyInCursor(t *testing.T) {
	scope := clientapi.NewKeyScope("b", "d")
	source := LimitSource(pairSource{keys: []string{"a1", "a2", "a3", "b1", "b2", "c1", "c2", "c3", "d1", "e1", "e2", "e3"}}, scope)
	var keys []string
	for page := (node.ScanPage{}); !page.Done; {
		var err error
		page, err = source.Scan(t.Context(), 0, page.NextKey, node.ScanOptions{})
		require.NoError(t, err)
		require.True(t, page.Done || scope.ContainsKey(page.NextKey), page.NextKey)
		for _, entry := range page.Entries {
			keys = append(keys, entry.Key)
		}
	}
	require.Equal(t, []string{"b1", "b2", "d1"}, keys)
}
