package resp

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// T8: the others may have stepped cluster time.
func TestNodeWithoutContactDoesNotAnswerTime(t *testing.T) {
	t.Parallel()
	cluster, servers := startThreeNodes(t)
	client := connectClient(t, servers[0])
	hasTime := func() bool {
		_, isTime := client.callCommand("TIME").([]any)
		return isTime
	}
	cluster.Isolate(0)
	require.Eventually(t, func() bool { return !hasTime() }, testcluster.Timeout, testcluster.PollInterval)
	client.requireError("TIME", "TRYAGAIN")
	cluster.Heal(0)
	require.Eventually(t, hasTime, testcluster.Timeout, testcluster.PollInterval)
}
