package roamkv

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestKeyQueueAdmitsInOrderAndSkipsCancelledWaiters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newKeyQueue()
		require.NoError(t, queue.enter(t.Context(), "key"))
		cancellable, cancel := context.WithCancel(t.Context())
		var admitted []int
		for index, ctx := range []context.Context{t.Context(), cancellable, t.Context()} {
			go func() {
				if queue.enter(ctx, "key") == nil {
					admitted = append(admitted, index)
					queue.leave("key")
				}
			}()
			synctest.Wait()
		}
		cancel()
		synctest.Wait()
		require.Empty(t, admitted)

		queue.leave("key")
		synctest.Wait()
		require.Equal(t, []int{0, 2}, admitted)
		require.Empty(t, queue.waiters)
	})
}

func TestKeyQueueRefusesWaitersAboveLimit(t *testing.T) {
	queue := newKeyQueue()
	queue.waiters["key"] = make([]chan struct{}, maxWaitersPerKey)
	require.ErrorIs(t, queue.enter(t.Context(), "key"), ErrUnavailable)
	require.NoError(t, queue.enter(t.Context(), "other"))
	longest := queue.findLongest()
	require.Equal(t, "key", longest.Key)
	require.Equal(t, longest.Limit, longest.Used)
}
