package integration

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
	"github.com/roamkv/roamkv/roamkvtest"
)

func TestApplyReturnsEachResultOnce(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	handle := acquireHandle(t, cluster.Node(0), "key")
	changes := []roamkv.Change{
		roamkv.Enqueue("a"), roamkv.Enqueue("b"), roamkv.Increment("count", 7), roamkv.DeleteField("absent"), {},
		roamkv.TakeLock("lock", "holder", time.Hour),
	}
	for index := range cluster.Len() {
		results, err := cluster.Node(index).Apply(ctx, "key", changes, testcluster.WithRequestID(t, "id"))
		require.NoError(t, err)
		lock, _ := getRecord(t, cluster.Node(0), "key").Lock("lock")
		require.Equal(t, []roamkv.Result{
			{Changed: true, Sequence: 1}, {Changed: true, Sequence: 2}, {Changed: true, Sum: 7}, {}, {}, {Changed: true, Lock: lock},
		}, results)
	}
	changes[1] = roamkv.Enqueue("other")
	_, err := handle.Apply(ctx, changes, testcluster.WithRequestID(t, "id"))
	require.ErrorIs(t, err, roamkv.ErrRequestIDReused)

	removedCount, err := handle.TrimQueueThrough(ctx, testcluster.FindCursor(t, getRecord(t, cluster.Node(0), "key"), 1))
	require.NoError(t, err)
	require.Equal(t, 1, removedCount)
	sequence, err := cluster.Node(1).Enqueue(ctx, "key", "c")
	require.NoError(t, err)
	require.EqualValues(t, 3, sequence)

	acquireHandle(t, cluster.Node(1), "key")
	for _, late := range [][]roamkv.Change{nil, {roamkv.TrimQueueThrough(roamkv.QueueEnd())}} {
		_, err = handle.Apply(ctx, late)
		require.ErrorIs(t, err, roamkv.ErrFenced)
	}
	record := getRecord(t, cluster.Node(2), "key")
	require.Equal(t, map[uint64]string{2: "b", 3: "c"}, testcluster.CollectQueue(record))
	entries, _, err := record.ReadQueue(testcluster.FindCursor(t, record, 2))
	require.NoError(t, err)
	require.Equal(t, map[roamkv.QueueCursor]string{testcluster.FindCursor(t, record, 3): "c"}, maps.Collect(entries))
}

func describeRecord(record roamkv.Record) string {
	lock, _ := record.Lock("lock")
	ttl := max(0, time.Until(record.ExpiresAt()).Round(time.Hour))
	return fmt.Sprintln(record.Exists(), record.Value(), maps.Collect(record.Fields()),
		testcluster.CollectQueue(record), record.LastSequence(), lock.Holder, ttl)
}

func TestChangesHaveSameEffectInEveryCall(t *testing.T) {
	node := testcluster.Start(t, testcluster.Options{Durability: roamkv.MemoryDurability}).Node(0)
	choices := []roamkv.Change{
		{}, roamkv.Set("a"), roamkv.SetWithTTL("b", time.Hour), roamkv.CompareAndSwap("a", "c"), roamkv.Delete(), roamkv.Delete(),
		roamkv.SetField("x", "text"), roamkv.SetFields(map[string]string{"x": "1"}), roamkv.DeleteField("x"),
		roamkv.CompareAndSwapField("x", "1", "2"), roamkv.Increment("x", 1), roamkv.Enqueue("entry"), roamkv.TrimQueueThrough(roamkv.QueueEnd()),
		roamkv.TakeLock("lock", "first", time.Hour), roamkv.TakeLock("lock", "second", time.Hour), roamkv.Unlock("lock", "stale"),
		roamkv.Expire(2 * time.Hour), roamkv.Expire(0), roamkv.ExpireWhenIdle(3 * time.Hour), roamkv.Persist(),
	}
	applyWith := func(ctx context.Context, call string, handle *roamkv.Handle, changes []roamkv.Change) (err error) {
		switch call {
		case "Handle.Apply":
			_, err = handle.Apply(ctx, changes)
		case "Node.Apply":
			_, err = node.Apply(ctx, handle.Key(), changes)
		case "Draft.Apply":
			err = handle.Update(ctx, func(draft *roamkv.Draft) error { draft.Apply(changes...); return nil })
		case "AcquireAndApply":
			_, _, err = node.AcquireAndApply(ctx, handle.Key(), changes)
		}
		return err
	}
	runSteps := func(call string, seed uint64) (outcomes []string) {
		random, key := rand.New(rand.NewPCG(seed, 0)), fmt.Sprint(call, seed)
		for range 5 {
			changes := make([]roamkv.Change, 1+random.IntN(3))
			for index := range changes {
				changes[index] = choices[random.IntN(len(choices))]
			}
			previous := describeRecord(getRecord(t, node, key))
			err := applyWith(t.Context(), call, acquireHandle(t, node, key), changes)
			require.NoError(t, acquireHandle(t, node, key).Release(t.Context())) // starts the idle expiry
			current := describeRecord(getRecord(t, node, key))
			if err != nil {
				require.Equal(t, previous, current, "%s failed with %v", call, err)
			}
			outcomes = append(outcomes, fmt.Sprint(current, err != nil)) // Of two failures, a draft can report the later one.
		}
		return outcomes
	}
	for seed := range uint64(100) {
		expected := runSteps("Handle.Apply", seed)
		for _, call := range []string{"Node.Apply", "Draft.Apply", "AcquireAndApply"} {
			require.Equal(t, expected, runSteps(call, seed), "%s with seed %d", call, seed)
		}
	}
}

func TestUnmetConditionFailsAllChanges(t *testing.T) {
	node, ctx := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), t.Context()
	_, err := node.Lock(ctx, "key", "lock", "first", time.Hour)
	require.NoError(t, err)
	for expected, condition := range map[error]roamkv.Change{
		roamkv.ErrMismatch: roamkv.CompareAndSwapField("state", "online", "online"),
		roamkv.ErrLocked:   roamkv.TakeLock("lock", "second", time.Hour),
	} {
		_, err := node.Apply(ctx, "key", []roamkv.Change{roamkv.Enqueue("before"), condition, roamkv.Enqueue("after")})
		require.ErrorIs(t, err, expected)
		require.False(t, getRecord(t, node, "key").Exists())
	}
}

func TestRepeatedUpdateMayApplyOtherChanges(t *testing.T) {
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
	for _, modify := range []func(*roamkv.Draft) error{
		func(draft *roamkv.Draft) error {
			draft.Apply(roamkv.Enqueue("a"), roamkv.Expire(time.Hour))
			return nil
		},
		func(draft *roamkv.Draft) error { draft.Apply(roamkv.Enqueue("a")); return nil },
		func(draft *roamkv.Draft) error { draft.Apply(roamkv.Persist()); return nil },
		func(*roamkv.Draft) error { return errors.New("already queued") },
	} {
		require.NoError(t, node.Update(t.Context(), "key", modify, testcluster.WithRequestID(t, "id")))
		require.Equal(t, 1, getRecord(t, node, "key").QueueLength())
		require.NotZero(t, getRecord(t, node, "key").ExpiresAt())
	}
}

func TestQueueReplicatesAsPatches(t *testing.T) {
	const entryCount, entryBytes, writeCount = 100, 1000, 200
	cluster := testcluster.Start(t, testcluster.Options{})
	handle, random, entry := acquireHandle(t, cluster.Node(0), "key"), rand.NewChaCha8([32]byte{}), make([]byte, entryBytes)
	for index := range entryCount + writeCount {
		_, _ = random.Read(entry)
		var trimmed roamkv.QueueCursor
		if index > entryCount {
			trimmed = testcluster.FindCursor(t, getRecord(t, cluster.Node(0), "key"), uint64(index-entryCount))
		}
		_, err := handle.Apply(t.Context(), []roamkv.Change{roamkv.Enqueue(string(entry)), roamkv.TrimQueueThrough(trimmed)})
		require.NoError(t, err)
	}
	sentBytes := cluster.Internal(0).Monitor().ReadStats().Transport.BytesSent
	require.Greater(t, sentBytes, uint64(writeCount*entryBytes))
	require.Less(t, sentBytes, uint64(writeCount*entryCount*entryBytes/2))
}

func TestQueueCursorDetectsQueueThatWasRecreatedWithoutToken(t *testing.T) {
	cluster, ctx := roamkvtest.Start(t, roamkvtest.Options{}), t.Context()
	reader, writer := cluster.Node(0), cluster.Node(1)
	recreateQueue := func(values ...string) (last roamkv.QueueCursor) {
		_, err := writer.Delete(ctx, "key")
		require.NoError(t, err)
		for _, value := range values {
			_, err = writer.Enqueue(ctx, "key", value)
			require.NoError(t, err)
		}
		entries, _, err := getRecord(t, reader, "key").ReadQueue(roamkv.QueueCursor{})
		require.NoError(t, err)
		for cursor := range entries {
			require.NoError(t, last.UnmarshalText([]byte(cursor.String())))
		}
		require.EqualValues(t, len(values), last.Sequence())
		return last
	}
	oldCursor, newCursor := recreateQueue("old"), recreateQueue("first", "second")

	entries, _, err := getRecord(t, reader, "key").ReadQueue(oldCursor)
	require.ErrorIs(t, err, roamkv.ErrQueueReset)
	require.Empty(t, maps.Collect(entries))
	_, err = reader.TrimQueueThrough(ctx, "key", oldCursor)
	require.ErrorIs(t, err, roamkv.ErrQueueReset)
	removedCount, err := reader.TrimQueueThrough(ctx, "key", newCursor)
	require.NoError(t, err)
	require.Equal(t, 2, removedCount)
}

func TestQueueLimitRejectsOrDropsEntries(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	enqueue := func(value string, limit roamkv.QueueLimit) error {
		_, err := cluster.Node(1).Apply(ctx, "key", []roamkv.Change{roamkv.Increment("sent", 1), roamkv.EnqueueWithLimit(value, limit)})
		return err
	}
	require.NoError(t, enqueue("first", roamkv.QueueLimit{MaxEntries: 2}))
	require.NoError(t, enqueue("second", roamkv.QueueLimit{MaxEntries: 2}))
	require.ErrorIs(t, enqueue("rejected", roamkv.QueueLimit{MaxEntries: 2}), roamkv.ErrQueueFull)
	require.ErrorIs(t, enqueue("rejected", roamkv.QueueLimit{MaxBytes: 16}), roamkv.ErrQueueFull)
	require.ErrorIs(t, enqueue("rejected", roamkv.QueueLimit{MaxBytes: 4, DropOldest: true}), roamkv.ErrTooLarge)
	require.ErrorContains(t, enqueue("rejected", roamkv.QueueLimit{MaxEntries: -1}), "must not be negative")
	require.NoError(t, enqueue("third", roamkv.QueueLimit{MaxEntries: 2, DropOldest: true}))

	record := getRecord(t, cluster.Node(0), "key")
	sentCount, _ := record.Field("sent")
	require.Equal(t, "3", sentCount, "a rejected entry must fail the other changes of its call")
	entries, _, err := record.ReadQueue(roamkv.QueueCursor{})
	require.NoError(t, err)
	var values []string
	for _, value := range entries {
		values = append(values, value)
	}
	require.Equal(t, []string{"second", "third"}, values)
}
