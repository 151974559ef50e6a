package integration

import (
	"maps"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// requireResult returns a function that checks the two results of an operation.
func requireResult[T any](t *testing.T, expected T) func(T, error) {
	return func(actual T, err error) {
		t.Helper()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func getError[T any](_ T, err error) error { return err }

// TestOperations runs each scenario on node 0 against a record that it owns,
// and against one that a handle keeps on another node.
func TestOperations(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	for name, scenario := range map[string]func(*testing.T, *roamkv.Node, string){
		"byte string": testByteString,
		"fields":      testFields,
		"rejections":  testRejections,
		"size limits": testSizeLimits,
		"locks":       testLocks,
		"lock expiry": testLockExpiry,
		"expiry":      testExpiry,
		"update":      testUpdate,
		"update once": testUpdateWithRequestID,
	} {
		t.Run(name+"/local", func(t *testing.T) { scenario(t, cluster.Node(0), t.Name()) })
		t.Run(name+"/forwarded", func(t *testing.T) {
			handle := acquireHandle(t, cluster.Node(1), t.Name())
			scenario(t, cluster.Node(0), t.Name())
			requireNotLost(t, handle)
		})
	}
}

func testByteString(t *testing.T, node *roamkv.Node, key string) {
	ctx := t.Context()
	require.False(t, getRecord(t, node, key).Exists())
	requireResult(t, false)(node.CompareAndSwap(ctx, key, "", "value"))

	require.NoError(t, node.Set(ctx, key, ""))
	snapshot := getRecord(t, node, key)
	require.True(t, snapshot.Exists())
	requireResult(t, false)(node.CompareAndSwap(ctx, key, "other", "wrong"))
	requireResult(t, true)(node.CompareAndSwap(ctx, key, "", "\x00\xff"))
	require.Empty(t, snapshot.Value())

	confirmed, err := node.Get(ctx, key, roamkv.WithConfirmedRead())
	require.NoError(t, err)
	require.Equal(t, "\x00\xff", confirmed.Value())

	requireResult(t, true)(node.Delete(ctx, key))
	requireResult(t, false)(node.Delete(ctx, key))
	require.False(t, getRecord(t, node, key).Exists())
}

func testFields(t *testing.T, node *roamkv.Node, key string) {
	ctx := t.Context()
	require.NoError(t, node.SetFields(ctx, key, nil))
	require.False(t, getRecord(t, node, key).Exists())
	require.NoError(t, node.SetField(ctx, key, "a", "1"))
	require.NoError(t, node.SetFields(ctx, key, map[string]string{"b": "2", "c": "3"}))
	requireResult(t, int64(-4))(node.Increment(ctx, key, "a", -5))
	requireResult(t, false)(node.CompareAndSwapField(ctx, key, "b", "1", "wrong"))
	requireResult(t, true)(node.CompareAndSwapField(ctx, key, "b", "2", "swapped"))
	requireResult(t, true)(node.DeleteField(ctx, key, "c"))
	requireResult(t, false)(node.DeleteField(ctx, key, "c"))

	record := getRecord(t, node, key)
	require.Equal(t, map[string]string{"a": "-4", "b": "swapped"}, maps.Collect(record.Fields()))
	require.Equal(t, 2, record.FieldCount())
}

func testRejections(t *testing.T, node *roamkv.Node, key string) {
	ctx := t.Context()
	require.NoError(t, node.SetField(ctx, key, "text", "x"))
	requireResult(t, int64(math.MaxInt64))(node.Increment(ctx, key, "count", math.MaxInt64))
	before := getRecord(t, node, key)

	require.ErrorIs(t, getError(node.Increment(ctx, key, "text", 1)), roamkv.ErrNotInteger)
	require.ErrorIs(t, getError(node.Increment(ctx, key, "count", 1)), roamkv.ErrOverflow)
	require.ErrorIs(t, getError(node.CompareAndSwap(ctx, key, "a", "b")), roamkv.ErrWrongType)
	require.ErrorIs(t, getError(node.Expire(ctx, key, 0)), roamkv.ErrInvalidExpiry)
	require.ErrorIs(t, node.SetWithTTL(ctx, key, "value", -time.Second), roamkv.ErrInvalidExpiry)
	require.Equal(t, before, getRecord(t, node, key))
}

func testSizeLimits(t *testing.T, node *roamkv.Node, key string) {
	ctx := t.Context()
	const maxKeyBytes, maxRecordBytes = 1 << 10, 1 << 20
	longestKey := key + strings.Repeat("k", maxKeyBytes-len(key))
	require.NoError(t, node.Set(ctx, longestKey, "value"))
	require.ErrorIs(t, node.Set(ctx, longestKey+"k", "value"), roamkv.ErrTooLarge)
	require.ErrorIs(t, getError(node.Acquire(ctx, longestKey+"k")), roamkv.ErrTooLarge)
	_, idErr := roamkv.ParseRequestID("once@1:" + strings.Repeat("i", 122))
	require.ErrorIs(t, idErr, roamkv.ErrTooLarge)

	largestValue := strings.Repeat("v", maxRecordBytes)
	require.NoError(t, node.Set(ctx, key, largestValue))
	require.ErrorIs(t, node.Set(ctx, key, largestValue+"v"), roamkv.ErrTooLarge)
	require.ErrorIs(t, node.Set(ctx, key, strings.Repeat(largestValue, 20)), roamkv.ErrTooLarge)
	require.ErrorIs(t, node.Update(ctx, key, func(draft *roamkv.Draft) error {
		draft.SetKeepingExpiry(draft.Value() + "v")
		return nil
	}), roamkv.ErrTooLarge)
	require.True(t, getRecord(t, node, key).Value() == largestValue)
}

func testLocks(t *testing.T, node *roamkv.Node, key string) {
	ctx := t.Context()
	first, err := node.Lock(ctx, key, "upload", "alice", time.Hour)
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(time.Hour), first.ExpiresAt, time.Minute)
	require.NoError(t, node.Set(ctx, key, "first", roamkv.WithLock(first)))

	other, err := node.Lock(ctx, key, "upload", "bob", time.Hour)
	require.ErrorIs(t, err, roamkv.ErrLocked)
	require.Equal(t, roamkv.Lock{Name: "upload", Holder: "alice", ExpiresAt: first.ExpiresAt}, other)
	requireResult(t, false)(node.Unlock(ctx, key, "upload", other.Token))
	require.ErrorIs(t, node.Set(ctx, key, "wrong", roamkv.WithLock(other)), roamkv.ErrLockNotHeld)

	renewed, err := node.Lock(ctx, key, "upload", "alice", 2*time.Hour)
	require.NoError(t, err)
	require.Equal(t, first.Token, renewed.Token)
	stored, _ := getRecord(t, node, key).Lock("upload")
	require.Equal(t, renewed, stored)
	requireResult(t, true)(node.Unlock(ctx, key, "upload", first.Token))

	second, err := node.Lock(ctx, key, "upload", "bob", time.Hour)
	require.NoError(t, err)
	require.Greater(t, second.Token, first.Token)
	requireResult(t, false)(node.Unlock(ctx, key, "upload", first.Token))
	require.ErrorIs(t, node.Set(ctx, key, "wrong", roamkv.WithLock(first)), roamkv.ErrLockNotHeld)
	require.Equal(t, "first", getRecord(t, node, key).Value())
}

func testLockExpiry(t *testing.T, node *roamkv.Node, key string) {
	ctx := t.Context()
	_, err := node.Lock(ctx, key, "upload", "alice", shortTimeout)
	require.NoError(t, err)
	waitUntil(t, func(t *assert.CollectT) {
		require.NoError(t, getError(node.Lock(ctx, key, "upload", "bob", time.Hour)))
	})
}

func testExpiry(t *testing.T, node *roamkv.Node, key string) {
	ctx := t.Context()
	requireResult(t, false)(node.Expire(ctx, key, time.Hour))
	require.NoError(t, node.SetWithTTL(ctx, key, "value", time.Hour))
	require.WithinDuration(t, time.Now().Add(time.Hour), getRecord(t, node, key).ExpiresAt(), time.Minute)
	require.NoError(t, node.Persist(ctx, key))
	require.Zero(t, getRecord(t, node, key).ExpiresAt())
	requireResult(t, true)(node.Expire(ctx, key, time.Nanosecond))
	waitUntilAbsent(t, node, key)
}

func TestLockSurvivesTakeoverAndCrash(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	lock, err := acquireHandle(t, cluster.Node(0), "key").Lock(ctx, "upload", "alice", time.Hour)
	require.NoError(t, err)
	require.ErrorIs(t, getError(acquireHandle(t, cluster.Node(1), "key").Lock(ctx, "upload", "bob", time.Hour)), roamkv.ErrLocked)
	cluster.Stop(1)
	handle := acquireHandle(t, cluster.Node(2), "key")
	require.ErrorIs(t, getError(handle.Lock(ctx, "upload", "bob", time.Hour)), roamkv.ErrLocked)
	requireResult(t, true)(handle.Unlock(ctx, "upload", lock.Token))
}

func TestIdleExpiryStartsAtReleaseOrCrash(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	handles := map[string]*roamkv.Handle{}
	for index, key := range []string{"held", "released", "crashed"} {
		handles[key] = acquireHandle(t, cluster.Node(index), key)
		require.NoError(t, handles[key].Set(ctx, "value"))
		requireResult(t, true)(handles[key].ExpireWhenIdle(ctx, shortTimeout))
	}
	require.NoError(t, handles["released"].Release(ctx))
	cluster.Stop(2)

	// Count touches no record, so the cluster has to notice both by itself.
	waitUntil(t, func(t *assert.CollectT) {
		count, err := cluster.Node(0).Count(ctx)
		require.NoError(t, err)
		require.Equal(t, 1, count)
	})
	require.False(t, getRecord(t, cluster.Node(0), "released").Exists())
	require.False(t, getRecord(t, cluster.Node(0), "crashed").Exists())
	require.True(t, getRecord(t, cluster.Node(1), "held").Exists())
}
