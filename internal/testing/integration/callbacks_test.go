package integration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func receiveValue[T any](t *testing.T, values <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(testcluster.Timeout):
		t.Fatalf("no value arrived within %v", testcluster.Timeout)
	}
	return value
}

func TestCallbacksMergeAndBlockedOneDelaysLossBriefly(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	calls, proceed := make(chan string, 10), make(chan struct{})
	_, err := cluster.Node(0).Acquire(ctx, "key",
		roamkv.OnLost(func(lost *roamkv.Handle) { calls <- lost.LossReason().String() }),
		roamkv.OnChange(func(changed *roamkv.Handle) {
			current, err := changed.Get(ctx)
			assert.NoError(t, err)
			calls <- current.Value()
			<-proceed
		}))
	require.NoError(t, err)

	require.NoError(t, cluster.Node(1).Set(ctx, "key", "first"))
	require.Equal(t, "first", receiveValue(t, calls))
	require.NoError(t, cluster.Node(0).Set(ctx, "key", "merged"))
	require.NoError(t, cluster.Node(2).Set(ctx, "key", "last"))
	proceed <- struct{}{}
	require.Equal(t, "last", receiveValue(t, calls))

	// OnLost waits for the blocked OnChange, but not for ever.
	takeoverStartedAt := time.Now()
	acquireHandle(t, cluster.Node(1), "key")
	require.Equal(t, "takeover", receiveValue(t, calls))
	require.GreaterOrEqual(t, time.Since(takeoverStartedAt), 500*time.Millisecond)
	proceed <- struct{}{}
	require.Never(t, func() bool { return len(calls) > 0 }, 100*time.Millisecond, time.Millisecond, "OnLost ran twice")
}

func TestOnLostReportsClose(t *testing.T) {
	cluster, reasons := testcluster.Start(t, testcluster.Options{Nodes: 1}), make(chan roamkv.LossReason, 1)
	_, err := cluster.Node(0).Acquire(t.Context(), "key", roamkv.OnLost(func(lost *roamkv.Handle) { reasons <- lost.LossReason() }))
	require.NoError(t, err)
	require.NoError(t, cluster.Node(0).Set(t.Context(), "key", "value"))
	cluster.Stop(0)

	require.Equal(t, roamkv.LostByClose, receiveValue(t, reasons))
}

func TestLocateNamesHolder(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	handle := acquireHandle(t, cluster.Node(1), "key")
	location := locateKey(t, cluster.Node(0), "key")
	require.Equal(t, "node-1", location.Holder)
	require.Equal(t, handle.Token(), location.Token)
	require.WithinDuration(t, time.Now(), location.AcquiredAt, 2*testcluster.Timeout)
	require.NoError(t, handle.Set(t.Context(), string(make([]byte, 1000))))
	require.InDelta(t, 1050, locateKey(t, cluster.Node(0), "key").RecordBytes, 50)

	handle.Detach()
	require.Empty(t, locateKey(t, cluster.Node(0), "key").Holder)
}
