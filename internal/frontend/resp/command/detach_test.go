package command

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestDetachDoesNotAcceptTokenThatWasReplacedDuringIsolation(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Configure: func(config *roamkv.Config) {
		if config.Name == "node-0" {
			config.Timeout = 3 * time.Second
		}
	}})
	holder := resptest.ConnectClient(t, startServer(t, cluster, 0, conn.Config{}))
	var token string
	require.Eventually(t, func() bool {
		var isAcquired bool
		token, isAcquired = holder.CallCommand("ROAM.ACQUIRE d").(string)
		return isAcquired
	}, testcluster.Timeout, testcluster.PollInterval)
	cluster.Isolate(0)
	_, err := cluster.Node(1).Acquire(t.Context(), "d")
	require.NoError(t, err)

	require.Regexp(t, "^(UNKNOWN|FENCED) ", holder.CallCommand("ROAM.RELEASE d "+token+" DETACH"))
}
