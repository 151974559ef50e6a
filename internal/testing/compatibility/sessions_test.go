package compatibility

import (
	"context"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// This file covers what format 3 added: queues, tokens that outlast their node, and events.

const firstSessionFormat = 3

func writeSessions(t *testing.T, writer *roamkv.Node) {
	ctx := t.Context()
	for key, trimmedSequence := range map[string]uint64{"queue": 1, "empty queue": 2} {
		require.NoError(t, writer.Update(ctx, key, func(draft *roamkv.Draft) error {
			draft.Apply(roamkv.Enqueue("first"), roamkv.Enqueue(binaryValue))
			draft.Apply(roamkv.TrimQueueThrough(testcluster.FindCursor(t, draft.Record, trimmedSequence)))
			return nil
		}))
	}
	// Each session's value is its token.
	handles := map[string]*roamkv.Handle{}
	for _, key := range []string{"attached", "detached", "released", "abandoned"} {
		handle, err := writer.Acquire(ctx, key, roamkv.WithHolderLossEvent(binaryValue), roamkv.WithGracePeriod(century))
		require.NoError(t, err)
		require.NoError(t, handle.Set(ctx, strconv.FormatUint(handle.Token(), 10)))
		handles[key] = handle
	}
	handles["detached"].Detach()
	require.NoError(t, handles["released"].Release(ctx))
	require.NoError(t, handles["abandoned"].Abandon(ctx))
}

func requireQueues(t *testing.T, reader *roamkv.Node) {
	for key, expected := range map[string]map[uint64]string{"queue": {2: binaryValue, 3: "next"}, "empty queue": {3: "next"}} {
		_, err := reader.Enqueue(t.Context(), key, "next")
		require.NoError(t, err)
		stored, err := reader.Get(t.Context(), key)
		require.NoError(t, err)
		require.Equal(t, expected, testcluster.CollectQueue(stored), key)
	}
}

// requireSessions checks the tokens and the pending events, which a backup omits.
func requireSessions(t *testing.T, reader *roamkv.Node, format int) {
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	readToken := func(key string) uint64 {
		stored, err := reader.Get(ctx, key)
		require.NoError(t, err)
		return parseToken(t, stored.Value())
	}
	for key, expected := range map[string]error{"attached": nil, "detached": nil, "released": roamkv.ErrFenced, "abandoned": roamkv.ErrFenced} {
		_, err := reader.Acquire(ctx, key, roamkv.IfToken(readToken(key)))
		require.ErrorIs(t, err, expected, key)
	}
	if testing.Short() {
		return // A new event is repeated only after 15 s.
	}

	expected := map[roamkv.Event]bool{{Kind: roamkv.HolderLost, Key: "abandoned", Token: readToken("abandoned"), Data: binaryValue}: true}
	if format >= firstUnfinishedFormat {
		expected[roamkv.Event{Kind: roamkv.RecordExpired, Key: "expired", Token: readToken("expired token")}] = true
	}
	var mutex sync.Mutex
	received := map[roamkv.Event]bool{}
	require.Error(t, reader.HandleEvents(ctx, func(_ context.Context, event roamkv.Event) error {
		mutex.Lock()
		defer mutex.Unlock()
		if received[event] = true; len(received) == len(expected) {
			cancel()
		}
		return nil
	}))
	require.Equal(t, expected, received)
}
