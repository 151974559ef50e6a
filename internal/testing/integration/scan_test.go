package integration

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/roamkvtest"
)

func TestScanPrefixYieldsOnlyMatchingKeys(t *testing.T) {
	cluster, ctx := roamkvtest.Start(t, roamkvtest.Options{Partitions: 11}), t.Context()
	keys := []string{"", "a", "a:", "a;", "a:\xff", "\xff"}
	for index := range 40 {
		keys = append(keys, fmt.Sprint("a:", index), fmt.Sprint("b:", index))
	}
	value := strings.Repeat("v", 200_000) // so that a partition has several pages
	for _, key := range keys {
		require.NoError(t, cluster.Node(0).Set(ctx, key, value))
	}
	for _, prefix := range []string{"", "a:", "b:1", "\xff", "absent"} {
		var scanned []string
		for entry, err := range cluster.Node(1).ScanPrefix(ctx, prefix) {
			require.NoError(t, err)
			require.Len(t, entry.Record.Value(), len(value))
			scanned = append(scanned, entry.Key)
		}
		require.ElementsMatch(t, slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !strings.HasPrefix(key, prefix) }), scanned)
	}
}
