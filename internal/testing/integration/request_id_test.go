package integration

import (
	"encoding/json"
	"errors"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestRequestIDs(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	for name, run := range map[string]func(t *testing.T, first, second *roamkv.Node, key string){
		"refusal is not replayed":                 testRefusalIsNotReplayed,
		"timed id":                                testTimedID,
		"reused id is rejected":                   testReusedIDIsRejected,
		"repeat with a relative TTL matches":      testRepeatWithRelativeTTLMatches,
		"repeated update ignores closure error":   testRepeatedUpdateIgnoresClosureError,
		"repeated update outlasts its lock":       testRepeatedUpdateOutlastsItsLock,
		"repeated update returns first output":    testRepeatedUpdateReturnsFirstOutput,
		"repeated acquire applies changes once":   testRepeatedAcquireAppliesChangesOnce,
		"refused acquire reports applied changes": testRefusedAcquireReportsAppliedChanges,
	} {
		t.Run(name, func(t *testing.T) { run(t, cluster.Node(0), cluster.Node(1), name) })
	}
}

func testRefusalIsNotReplayed(t *testing.T, first, second *roamkv.Node, key string) {
	ctx := t.Context()
	previous, current := acquireHandle(t, first, key), acquireHandle(t, second, key)
	lock, err := current.Lock(ctx, "lock", "holder", time.Minute)
	require.NoError(t, err)
	_, err = previous.Increment(ctx, "count", 1, testcluster.WithRequestID(t, "id"), roamkv.WithLock(lock))
	require.ErrorIs(t, err, roamkv.ErrFenced)
	_, err = current.Increment(ctx, "count", 1, testcluster.WithRequestID(t, "id"), roamkv.WithLock(roamkv.Lock{Name: "lock", Token: "ended"}))
	require.ErrorIs(t, err, roamkv.ErrLockNotHeld)

	for _, handle := range []*roamkv.Handle{current, previous, current} {
		requireResult(t, int64(1))(handle.Increment(ctx, "count", 1, testcluster.WithRequestID(t, "id"), roamkv.WithLock(lock)))
	}
}

func testTimedID(t *testing.T, first, second *roamkv.Node, key string) {
	ctx := t.Context()
	for expected := range int64(2) {
		once := roamkv.WithRequestID(first.NewRequestID())
		requireResult(t, expected+1)(first.Increment(ctx, key, "count", 1, once))
		requireResult(t, expected+1)(second.Increment(ctx, key, "count", 1, once))
	}
	microseconds := strconv.FormatInt(time.Now().UnixMicro(), 10)
	for _, id := range []string{"", "plain", "1:a", "once@", "once@1", "once@1:", "once@0:a", "once@-1:a", "once@1.5:a", "once@" + microseconds + ":a"} {
		_, err := roamkv.ParseRequestID(id)
		require.ErrorIs(t, err, roamkv.ErrInvalidRequestID, id)
	}
	ahead, err := roamkv.ParseRequestID("once@" + strconv.FormatInt(time.Now().Add(time.Hour).UnixMilli(), 10) + ":a")
	require.NoError(t, err)
	require.ErrorContains(t, second.Set(ctx, key, "", roamkv.WithRequestID(ahead)), "ahead of cluster time")
}

func testReusedIDIsRejected(t *testing.T, first, second *roamkv.Node, key string) {
	ctx, lockID := t.Context(), testcluster.WithRequestID(t, "lock")
	handle := acquireHandle(t, first, key)
	require.NoError(t, handle.SetField(ctx, "state", "open", testcluster.WithRequestID(t, "id")))
	_, err := handle.Lock(ctx, "lock", "first", time.Minute, lockID)
	require.NoError(t, err)

	for _, node := range []*roamkv.Node{first, second} {
		_, lockErr := node.Lock(ctx, key, "lock", "second", time.Minute, lockID)
		_, deleteErr := node.Delete(ctx, key, testcluster.WithRequestID(t, "id"))
		for _, err := range []error{
			lockErr, deleteErr,
			node.SetField(ctx, key, "state", "closed", testcluster.WithRequestID(t, "id")),
			node.SetField(ctx, key, "other", "open", testcluster.WithRequestID(t, "id")),
			node.Update(ctx, key, incrementCount, testcluster.WithRequestID(t, "id")),
		} {
			require.ErrorIs(t, err, roamkv.ErrRequestIDReused)
		}
	}
	requireField(t, first, key, "state", "open")
}

func testRepeatWithRelativeTTLMatches(t *testing.T, first, second *roamkv.Node, key string) {
	require.NoError(t, first.SetWithTTL(t.Context(), key, "value", time.Hour, testcluster.WithRequestID(t, "id")))
	require.NoError(t, first.Set(t.Context(), key, "later"))

	require.NoError(t, acquireHandle(t, second, key).SetWithTTL(t.Context(), "value", time.Hour, testcluster.WithRequestID(t, "id")))

	require.Equal(t, "later", getRecord(t, first, key).Value())
}

func testRepeatedUpdateIgnoresClosureError(t *testing.T, first, second *roamkv.Node, key string) {
	ctx, errInsufficient := t.Context(), errors.New("insufficient balance")
	withdrawBalance := func(draft *roamkv.Draft) error {
		if draft.Increment("balance", -100) < 0 {
			return errInsufficient
		}
		return nil
	}
	require.ErrorIs(t, first.Update(ctx, key, withdrawBalance, testcluster.WithRequestID(t, "id")), errInsufficient)
	require.NoError(t, first.SetField(ctx, key, "balance", "100"))

	require.NoError(t, first.Update(ctx, key, withdrawBalance, testcluster.WithRequestID(t, "id")))
	require.NoError(t, second.Update(ctx, key, withdrawBalance, testcluster.WithRequestID(t, "id")))

	requireField(t, first, key, "balance", "0")
}

func testRepeatedUpdateOutlastsItsLock(t *testing.T, first, second *roamkv.Node, key string) {
	ctx := t.Context()
	lock, err := first.Lock(ctx, key, "lock", "holder", time.Minute)
	require.NoError(t, err)
	require.NoError(t, first.Update(ctx, key, incrementCount, testcluster.WithRequestID(t, "id"), roamkv.WithLock(lock)))
	requireResult(t, true)(first.Unlock(ctx, key, lock.Name, lock.Token))

	require.NoError(t, second.Update(ctx, key, incrementCount, testcluster.WithRequestID(t, "id"), roamkv.WithLock(lock)))

	require.ErrorIs(t, second.Update(ctx, key, incrementCount, testcluster.WithRequestID(t, "new"), roamkv.WithLock(lock)), roamkv.ErrLockNotHeld)
	requireField(t, first, key, "count", "1")
}

func testRepeatedUpdateReturnsFirstOutput(t *testing.T, first, second *roamkv.Node, key string) {
	require.NoError(t, first.SetField(t.Context(), key, "message", "hello"))
	for _, node := range []*roamkv.Node{first, second, first} {
		var sequenceNumber int64
		requireResult(t, "hello")(node.UpdateWithResult(t.Context(), key, func(draft *roamkv.Draft) (string, error) {
			message, _ := draft.Field("message")
			draft.DeleteField("message")
			sequenceNumber = draft.Increment("count", 1)
			return message, nil
		}, testcluster.WithRequestID(t, "id")))
		require.Equal(t, int64(1), sequenceNumber)
	}
	requireField(t, first, key, "count", "1")
}

func testRepeatedAcquireAppliesChangesOnce(t *testing.T, first, second *roamkv.Node, key string) {
	ctx, id := t.Context(), roamkv.WithAcquireRequestID(testcluster.GetRequestID(t, "id"))
	for _, node := range []*roamkv.Node{first, second} {
		handle, previous, err := node.AcquireAndApply(ctx, key, []roamkv.Change{roamkv.Increment("count", 1)}, id)
		require.NoError(t, err)
		require.False(t, previous.Exists())
		requireResult(t, int64(1))(handle.Increment(ctx, "count", 0))
	}
	_, _, err := first.AcquireAndApply(ctx, key, []roamkv.Change{roamkv.Increment("count", 2)}, id)
	require.ErrorIs(t, err, roamkv.ErrRequestIDReused)
	requireField(t, first, key, "count", "1")
}

func testRefusedAcquireReportsAppliedChanges(t *testing.T, first, second *roamkv.Node, key string) {
	ctx, changes := t.Context(), []roamkv.Change{roamkv.Increment("count", 1)}
	condition, generation := roamkv.IfToken(acquireHandle(t, first, key).Token()), roamkv.WithGeneration(1)
	_, _, err := first.AcquireAndApply(ctx, key, changes, roamkv.WithAcquireRequestID(testcluster.GetRequestID(t, "id")), condition, generation)
	require.NoError(t, err)
	current, err := second.Acquire(ctx, key, roamkv.WithGeneration(2))
	require.NoError(t, err)

	for option, refusal := range map[roamkv.AcquireOption]error{condition: roamkv.ErrFenced, generation: roamkv.ErrStaleGeneration} {
		_, _, err = first.AcquireAndApply(ctx, key, changes, roamkv.WithAcquireRequestID(testcluster.GetRequestID(t, "id")), option)
		require.ErrorIs(t, err, roamkv.ErrAlreadyApplied)
		require.NotErrorIs(t, err, refusal)
		_, _, err = first.AcquireAndApply(ctx, key, changes, roamkv.WithAcquireRequestID(testcluster.GetRequestID(t, "new")), option)
		require.ErrorIs(t, err, refusal)
	}
	requireResult(t, int64(2))(current.Increment(ctx, "count", 1))
}

func TestWritesWithRequestIDsSendOnlyTheirOwnIDs(t *testing.T) {
	const writeCount = 1000
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	handle := acquireHandle(t, cluster.Node(0), "key")
	require.NoError(t, handle.SetField(ctx, "payload", strings.Repeat("x", 1000)))
	measureSentBytes := func(field string, makeOption func(index int) roamkv.Option) uint64 {
		before := cluster.Internal(0).Stats().Transport.BytesSent
		for index := range writeCount {
			requireResult(t, int64(index+1))(handle.Increment(ctx, field, 1, makeOption(index)))
		}
		return cluster.Internal(0).Stats().Transport.BytesSent - before
	}
	plainBytes := measureSentBytes("plain", func(int) roamkv.Option { return roamkv.Option{} })
	selectID := func(index int) roamkv.Option { return testcluster.WithRequestID(t, strconv.Itoa(index)) }
	require.Less(t, measureSentBytes("count", selectID), 3*plainBytes)

	cluster.RestartAll()

	for _, index := range []int{writeCount - 100, writeCount - 1} {
		requireResult(t, int64(index+1))(cluster.Node(1).Increment(ctx, "key", "count", 1, testcluster.WithRequestID(t, strconv.Itoa(index))))
	}
}

func TestZeroRequestIDAppliesNothing(t *testing.T) {
	node, ctx := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), t.Context()
	handle, zero := acquireHandle(t, node, "key"), roamkv.WithRequestID(roamkv.RequestID{})
	changes := []roamkv.Change{roamkv.Set("value")}

	_, applyErr := node.Apply(ctx, "key", changes, zero)
	_, _, acquireErr := node.AcquireAndApply(ctx, "key", changes, roamkv.WithAcquireRequestID(roamkv.RequestID{}))
	for _, err := range []error{applyErr, acquireErr, handle.Set(ctx, "value", zero), node.Update(ctx, "key", incrementCount, zero)} {
		require.ErrorIs(t, err, roamkv.ErrInvalidRequestID)
	}

	record, err := handle.Get(ctx, zero)
	require.NoError(t, err)
	require.False(t, record.Exists())
}

func TestRequestIDAndCursorCanBeStoredAsText(t *testing.T) {
	type checkpoint struct {
		ID     roamkv.RequestID
		Cursor roamkv.QueueCursor
	}
	node := startNodeWithRecreatedQueue(t)
	cursor := testcluster.FindCursor(t, getRecord(t, node, "key"), 1)
	for _, stored := range []checkpoint{{}, {node.NewRequestID(), cursor}, {Cursor: roamkv.QueueEnd()}} {
		encoded, err := json.Marshal(stored)
		require.NoError(t, err)
		loaded := checkpoint{node.NewRequestID(), cursor}
		require.NoError(t, json.Unmarshal(encoded, &loaded))
		require.Equal(t, stored, loaded)
	}
	require.ErrorIs(t, json.Unmarshal([]byte(`{"ID": "plain"}`), new(checkpoint)), roamkv.ErrInvalidRequestID)
	require.ErrorIs(t, json.Unmarshal([]byte(`{"Cursor": "1"}`), new(checkpoint)), roamkv.ErrCursorRequired)
}
