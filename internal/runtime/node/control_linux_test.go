//go:build !roamkv_portable

package node_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// The control loop and the control lane's reader never run, as if they were behind
// thousands of callers in the run queue.
func TestCallersRenewLeaseWhileControlGoroutinesStarve(t *testing.T) {
	const leaseCount = 4
	cluster, ctx := testcluster.Start(t, testcluster.Options{Durability: roamkv.MemoryDurability}), t.Context()
	public, internal := cluster.Node(0), cluster.Internal(0)
	writeUntil := func(condition func() bool) {
		t.Helper()
		for deadline := time.Now().Add(testcluster.Timeout); !condition(); {
			require.NoError(t, public.Set(ctx, "key", "value"))
			require.Less(t, time.Now(), deadline)
		}
	}

	incarnation := internal.Self()
	var blockedCount atomic.Int32
	internal.SetControlHook(func() {
		blockedCount.Add(1)
		<-ctx.Done()
	})
	writeUntil(func() bool { return blockedCount.Load() == 2 })
	end := time.Now().Add(leaseCount * public.Status().Settings.LeaseDuration)
	writeUntil(func() bool { return time.Now().After(end) && internal.HasLease() })
	require.Equal(t, incarnation, internal.Self())
}
