package integration

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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

func TestScanOutlastsExpulsionOfItsNode(t *testing.T) {
	t.Parallel()
	cluster := roamkvtest.Start(t, roamkvtest.Options{Nodes: 4, Partitions: 64})
	var keys, scanned []string
	for index := range 200 {
		keys = append(keys, fmt.Sprint(index))
		require.NoError(t, cluster.Node(0).Set(t.Context(), keys[index], "value"))
	}
	for entry, err := range cluster.Node(3).ScanPrefix(t.Context(), "") {
		require.NoError(t, err)
		if scanned = append(scanned, entry.Key); len(scanned) == 1 {
			cluster.Isolate(3)
			waitUntil(t, func(t *assert.CollectT) { require.Len(t, cluster.Node(0).Status().Members, 3) })
			// The next pages are in progress when the node learns of its expulsion.
			defer time.AfterFunc(shortTimeout, func() { cluster.Heal(3) }).Stop()
		}
	}
	require.ElementsMatch(t, keys, scanned)
}

func TestScanOmitsExpiredLock(t *testing.T) {
	cluster, ctx := roamkvtest.Start(t, roamkvtest.Options{}), t.Context()
	require.NoError(t, cluster.Node(0).SetField(ctx, "device", "field", "value"))
	_, err := cluster.Node(0).Lock(ctx, "device", "held", "holder", time.Hour)
	require.NoError(t, err)
	_, err = cluster.Node(0).Lock(ctx, "device", "expired", "holder", 100*time.Millisecond)
	require.NoError(t, err)
	// By then every voter has the write, so the scan has no other reason to ask the owner.
	time.Sleep(3 * time.Second)

	isFound := map[string]bool{}
	for entry, err := range cluster.Node(1).Scan(ctx) {
		require.NoError(t, err)
		for _, name := range []string{"held", "expired"} {
			_, isFound[name] = entry.Record.Lock(name)
		}
	}
	require.Equal(t, map[string]bool{"held": true, "expired": false}, isFound)
}
