package integration

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// TestMain checks that Close ends every goroutine of every node.
func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// shortTimeout is for calls that are expected to time out.
const shortTimeout = 100 * time.Millisecond

func withShortTimeout(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), shortTimeout)
	t.Cleanup(cancel)
	return ctx
}

func acquireHandle(t testing.TB, node *roamkv.Node, key string) *roamkv.Handle {
	t.Helper()
	handle, err := node.Acquire(t.Context(), key)
	require.NoError(t, err)
	return handle
}

func getRecord(t *testing.T, node *roamkv.Node, key string) roamkv.Record {
	t.Helper()
	record, err := node.Get(t.Context(), key)
	require.NoError(t, err)
	return record
}

func requireField(t *testing.T, node *roamkv.Node, key, field, expected string) {
	t.Helper()
	value, found := getRecord(t, node, key).Field(field)
	require.True(t, found, "field %q is missing", field)
	require.Equal(t, expected, value)
}

func locateKey(t *testing.T, node *roamkv.Node, key string) roamkv.Location {
	t.Helper()
	location, err := node.Locate(t.Context(), key)
	require.NoError(t, err)
	return location
}

func waitUntil(t *testing.T, check func(t *assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, testcluster.Timeout, testcluster.PollInterval)
}

func waitUntilLost(t *testing.T, handle *roamkv.Handle) {
	t.Helper()
	select {
	case <-handle.Lost():
	case <-time.After(testcluster.Timeout):
		require.Fail(t, "the handle was not lost")
	}
}

func requireNotLost(t *testing.T, handle *roamkv.Handle) {
	t.Helper()
	select {
	case <-handle.Lost():
		require.Fail(t, "the handle was lost")
	default:
	}
}

func waitUntilAbsent(t *testing.T, node *roamkv.Node, key string) {
	t.Helper()
	ctx := t.Context()
	waitUntil(t, func(t *assert.CollectT) {
		record, err := node.Get(ctx, key)
		require.NoError(t, err)
		require.False(t, record.Exists())
	})
}
