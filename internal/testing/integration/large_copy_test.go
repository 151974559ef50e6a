package integration

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// Each copy has a value of the largest size, and holds it three more times: as a logged
// result, as an undo entry and as the result of a forwarded batch.
func TestLargestCopiesCanBeScannedAndMoved(t *testing.T) {
	if testing.Short() {
		t.Skip("sends several hundred MB, which takes half a minute under the race detector")
	}
	settings := testcluster.LongLease
	settings.MaxRecordBytes = clustermap.RecordBytesLimit
	cluster, ctx := testcluster.Start(t, testcluster.Options{Nodes: 4, Partitions: 1, Settings: settings}), t.Context()
	execute := func(nodeIndex int, key, requestID string, operations ...record.Operation) {
		request := &owner.Request{Key: key, Payload: &owner.Execute{Step: owner.Step{RequestID: requestID, Operations: operations}}}
		require.NoError(t, cluster.Internal(nodeIndex).Execute(ctx, request))
		require.NoError(t, request.GetResults()[len(operations)-1].Err())
	}
	keys, small, large := []string{"first", "second"}, strings.Repeat("s", 1000), strings.Repeat("v", clustermap.RecordBytesLimit-2000)
	for _, key := range keys {
		acquireHandle(t, cluster.Node(0), key)
		execute(0, key, "", record.SetField("small", small))
		execute(0, key, cluster.Node(0).NewRequestID().String(), record.Read(), record.SetField("large", large), record.GetField("large"))
		execute(0, key, "", record.SetField("state", "initial"))
		reads := []record.Operation{record.GetField("large")}
		for range 100 {
			reads = append(reads, record.GetField("small"))
		}
		execute(1, key, "", append(reads, record.SetField("state", "final"))...)
	}

	var scanned []string
	for entry, err := range cluster.Node(2).Scan(ctx) {
		require.NoError(t, err)
		scanned = append(scanned, entry.Key)
	}
	require.ElementsMatch(t, keys, scanned)
	for nodeIndex := 1; nodeIndex < cluster.Len(); nodeIndex++ {
		acquireHandle(t, cluster.Node(nodeIndex), keys[0])
		requireField(t, cluster.Node(nodeIndex), keys[0], "state", "final")
	}
}
