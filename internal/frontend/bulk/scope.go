package bulk

import (
	"context"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// LimitSource returns source without the keys outside scope.
func LimitSource(source Source, scope clientapi.KeyScope) Source {
	if scope == clientapi.AllKeys {
		return source
	}
	return scopedSource{source, scope}
}

type scopedSource struct {
	Source
	scope clientapi.KeyScope
}

// Scan also keeps other keys out of NextKey, which reaches the client in a cursor.
func (s scopedSource) Scan(ctx context.Context, partition clustermap.PartitionID, afterKey string, options node.ScanOptions) (node.ScanPage, error) {
	options.Prefix = s.scope.NarrowPrefix(options.Prefix)
	isExcluded := func(entry node.ScanEntry) bool { return !s.scope.ContainsKey(entry.Key) }
	for {
		page, err := s.Source.Scan(ctx, partition, afterKey, options)
		page.Entries, page.Retained = slices.DeleteFunc(page.Entries, isExcluded), slices.DeleteFunc(page.Retained, isExcluded)
		if err != nil || page.Done || s.scope.ContainsKey(page.NextKey) {
			return page, err
		}
		// Pages are in the order of keys, so the scan can continue after the highest one that it returns.
		afterKey, page.NextKey = page.NextKey, ""
		for _, entry := range slices.Concat(page.Entries, page.Retained) {
			page.NextKey = max(page.NextKey, entry.Key)
		}
		if page.NextKey != "" {
			return page, nil
		}
	}
}
