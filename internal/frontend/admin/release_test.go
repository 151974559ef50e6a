package admin

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestReleaseEndsHandleOfNodeOutsideCluster(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 3, Configure: func(config *roamkv.Config) { config.Timeout = testcluster.Timeout }})
	_, client := startServerWithSmallBudget(t, cluster)
	handle, err := cluster.Node(2).Acquire(t.Context(), "key")
	require.NoError(t, err)
	cluster.Isolate(2)
	require.Eventually(t, func() bool { return cluster.Internal(0).Map().FindMemberByName("node-2") == nil }, testcluster.Timeout, testcluster.PollInterval)

	released, err := client.ReleaseHandle(t.Context(), url.Values{"key": {"key"}})

	require.NoError(t, err)
	require.Equal(t, handle.Token(), released.Token)
	for _, key := range []string{"key", "absent"} {
		_, err = client.ReleaseHandle(t.Context(), url.Values{"key": {key}})
		require.Equal(t, CodeNotFound, classifyError(err), key)
	}
	cluster.Heal(2)
	require.Eventually(t, func() bool { return handle.LossReason() != roamkv.NotLost }, testcluster.Timeout, testcluster.PollInterval)
}
