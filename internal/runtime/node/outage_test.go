package node_test

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// K1960: in an outage, the application's own CPU time delayed failures for up to 20 s (B7).
func TestIsolatedNodeHasCapacityForFailuresUnderLoad(t *testing.T) {
	t.Parallel()
	const callerCount = 4000
	cluster := testcluster.Start(t, testcluster.Options{Configure: func(config *roamkv.Config) { config.Timeout = time.Hour }})
	isolated := cluster.Internal(0)
	cluster.Isolate(0)
	var callers sync.WaitGroup
	defer callers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	public := cluster.Node(0)
	for index := range callerCount {
		callers.Go(func() {
			for ctx.Err() == nil {
				_ = public.Set(ctx, strconv.Itoa(index), "value")
				time.Sleep(testcluster.PollInterval)
			}
		})
	}

	waitUntil(t, func() bool { return node.LacksMembers(isolated) && node.IsBacklogged(isolated) })

	require.True(t, node.HasCapacityUnderLoad(isolated))
}
