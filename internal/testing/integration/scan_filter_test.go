package integration

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/roamkvtest"
)

func TestScanWhereYieldsOnlyMatchingRecords(t *testing.T) {
	cluster, ctx := roamkvtest.Start(t, roamkvtest.Options{Partitions: 600}), t.Context()
	for index := range 12 {
		key := fmt.Sprint("device:", index)
		require.NoError(t, cluster.Node(0).SetField(ctx, key, "firmware", fmt.Sprint(index%3)))
		require.NoError(t, cluster.Node(0).SetField(ctx, key, "model", fmt.Sprint(index%2)))
		if index < 4 {
			_, err := cluster.Node(index%2).Acquire(ctx, key)
			require.NoError(t, err)
		}
	}
	require.NoError(t, cluster.Node(0).SetField(ctx, "other", "firmware", "0"))
	require.NoError(t, cluster.Node(0).Set(ctx, "text", "firmware"))
	scanKeys := func(filter roamkv.ScanFilter) (keys []string) {
		for entry, err := range cluster.Node(2).ScanWhere(ctx, filter) {
			require.NoError(t, err)
			require.True(t, entry.Record.Exists())
			keys = append(keys, entry.Key)
		}
		return keys
	}
	firmware := map[string]string{"firmware": "0"}
	require.Len(t, scanKeys(roamkv.ScanFilter{}), 14)
	require.ElementsMatch(t, []string{"device:0", "device:3", "device:6", "device:9", "other"}, scanKeys(roamkv.ScanFilter{Fields: firmware}))
	require.ElementsMatch(t, []string{"device:3", "device:9"}, scanKeys(roamkv.ScanFilter{Fields: map[string]string{"firmware": "0", "model": "1"}}))
	require.ElementsMatch(t, []string{"device:0", "device:1", "device:2", "device:3"}, scanKeys(roamkv.ScanFilter{OnlyHeld: true}))
	require.ElementsMatch(t, []string{"device:6", "device:9"}, scanKeys(roamkv.ScanFilter{Prefix: "device:", Fields: firmware, OnlyUnheld: true}))
	require.Empty(t, scanKeys(roamkv.ScanFilter{Fields: map[string]string{"absent": ""}}))

	var errs []error
	for _, err := range cluster.Node(2).ScanWhere(ctx, roamkv.ScanFilter{OnlyHeld: true, OnlyUnheld: true}) {
		errs = append(errs, err)
	}
	require.Len(t, errs, 1)
	require.ErrorContains(t, errs[0], "both")
}
