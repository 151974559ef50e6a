package integration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestConfirmReadsCoversLocalAndForwardedReads(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Configure: func(config *roamkv.Config) { config.ConfirmReads = true }})
	handle := acquireHandle(t, cluster.Node(0), "key")
	require.NoError(t, handle.Set(t.Context(), "value"))
	countBefore := cluster.Internal(0).Stats().Ownership.Confirmations
	_, err := handle.Get(t.Context())
	require.NoError(t, err)
	for index := range 2 {
		require.Equal(t, "value", getRecord(t, cluster.Node(index), "key").Value())
	}
	require.GreaterOrEqual(t, cluster.Internal(0).Stats().Ownership.Confirmations, countBefore+3)
}
