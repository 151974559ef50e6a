package command

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// T8: the others may have stepped cluster time.
func TestNodeWithoutContactDoesNotAnswerTime(t *testing.T) {
	t.Parallel()
	cluster, servers := startThreeNodes(t)
	client := resptest.ConnectClient(t, servers[0])
	hasTime := func() bool {
		_, isTime := client.CallCommand("TIME").([]any)
		return isTime
	}
	cluster.Isolate(0)
	require.Eventually(t, func() bool { return !hasTime() }, testcluster.Timeout, testcluster.PollInterval)
	client.RequireError("TIME", "TRYAGAIN")
	cluster.Heal(0)
	require.Eventually(t, hasTime, testcluster.Timeout, testcluster.PollInterval)
}
