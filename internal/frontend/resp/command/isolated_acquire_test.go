package command

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/runtime/node"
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

// leaderlessStore reports that most coordinators are silent until hasLeader is set.
type leaderlessStore struct {
	*node.Node
	hasLeader atomic.Bool
}

func (s *leaderlessStore) CheckIsolation() error {
	if s.hasLeader.Load() {
		return nil
	}
	return node.ErrLacksCoordinators
}

// N9
func TestLeaseOutlastsSilenceOfMostCoordinators(t *testing.T) {
	t.Parallel()
	store := &leaderlessStore{Node: testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0)}
	client := resptest.ConnectClient(t, serveStore(t, store, conn.Config{}))
	token := client.CallForString("ROAM.ACQUIRE key LEASE " + client.CallForString("ROAM.LEASE 100"))

	time.Sleep(5 * minLeaseDuration)

	client.RequireReply("ROAM.FENCED "+token+" INCR key", int64(1))
	store.hasLeader.Store(true)
	client.WaitForHolder(nil)
}
