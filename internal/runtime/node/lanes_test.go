package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// B8: whoever delivers the node's data frames to itself must not also serve its scans.
func TestScanOfOwnVoterBypassesDataLane(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	require.NoError(t, cluster.Node(0).Set(t.Context(), "key", "value"))
	scanned := cluster.Internal(0)
	waitUntil(t, func() bool { return scanned.SetDataLoopbackBusy(true) })
	defer scanned.SetDataLoopbackBusy(false)

	count, err := scanned.Count(t.Context())
	require.NoError(t, err)
	require.Equal(t, 1, count)
}
