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

// N9. The timeout outlasts the test, so only the isolation can end these acquires.
func TestIsolatedNodeFailsAcquiresAtOnce(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Configure: func(config *roamkv.Config) { config.Timeout = time.Hour }})
	isolated, other := resptest.ConnectClient(t, startServer(t, cluster, 0, conn.Config{})), resptest.ConnectClient(t, startServer(t, cluster, 1, conn.Config{}))
	continuation := "ROAM.ACQUIRE key IFTOKEN " + other.CallForString("ROAM.ACQUIRE key")
	cluster.Isolate(0)

	// The first is in progress when the node notices.
	isolated.RequireError(continuation, "TRYAGAIN")
	isolated.RequireError(continuation, "TRYAGAIN")
	_, err := cluster.Node(0).Acquire(t.Context(), "key")

	require.ErrorIs(t, err, roamkv.ErrUnavailable)
	other.CallForString(continuation)
}
