package integration

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// subscribeToEvents fails the events whose data is "fail", and acknowledges the others.
func subscribeToEvents(t *testing.T, node *roamkv.Node) <-chan roamkv.Event {
	events, result := make(chan roamkv.Event, 100), make(chan error, 1)
	go func() {
		result <- node.HandleEvents(t.Context(), func(ctx context.Context, event roamkv.Event) error {
			select {
			case events <- event:
			case <-ctx.Done():
			}
			if event.Data == "fail" {
				return errors.New("injected failure")
			}
			return nil
		})
	}()
	t.Cleanup(func() { require.ErrorIs(t, <-result, context.Canceled) })
	return events
}

func TestEventsReachSubscriberOnAnotherNode(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{Nodes: 4}), t.Context()
	events := subscribeToEvents(t, cluster.Node(0))
	for _, ending := range []struct {
		expected roamkv.Event
		run      func(*roamkv.Handle)
	}{
		{roamkv.Event{Kind: roamkv.RecordExpired, Key: "released"}, func(handle *roamkv.Handle) {
			require.NoError(t, handle.SetWithTTL(ctx, "value", shortTimeout))
			require.NoError(t, handle.Release(ctx))
		}},
		{roamkv.Event{Kind: roamkv.HolderLost, Key: "abandoned", Data: "will"}, func(handle *roamkv.Handle) { require.NoError(t, handle.Abandon(ctx)) }},
		{roamkv.Event{Kind: roamkv.HolderLost, Key: "detached", Data: "will"}, (*roamkv.Handle).Detach},
		{roamkv.Event{Kind: roamkv.HolderLost, Key: "crashed", Data: "will"}, func(*roamkv.Handle) { cluster.Stop(3) }},
	} {
		handle, err := cluster.Node(3).Acquire(ctx, ending.expected.Key,
			roamkv.WithHolderLossEvent("will"), roamkv.WithExpiryEvent(), roamkv.WithGracePeriod(shortTimeout))
		require.NoError(t, err)
		ending.expected.Token = handle.Token()
		ending.run(handle)

		require.Equal(t, ending.expected, receiveValue(t, events))
		_, err = cluster.Node(1).Acquire(ctx, handle.Key(), roamkv.IfToken(handle.Token()))
		require.ErrorIs(t, err, roamkv.ErrFenced)
	}
}

func TestOnlyFailedEventIsRepeated(t *testing.T) {
	if testing.Short() {
		t.Skip("an event is repeated after 15 s")
	}
	node, ctx := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), t.Context()
	events := subscribeToEvents(t, node)
	for _, data := range []string{"succeed", "fail"} {
		handle, err := node.Acquire(ctx, data, roamkv.WithHolderLossEvent(data))
		require.NoError(t, err)
		require.NoError(t, handle.Abandon(ctx))
		require.Equal(t, data, receiveValue(t, events).Key)
	}

	require.Equal(t, "fail", receiveValue(t, events).Key)
	require.Empty(t, events)
}

func TestEventOutlastsRestartAndInvalidOptions(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Configure: func(config *roamkv.Config) { config.GracePeriod = shortTimeout }})
	ctx, data := t.Context(), strings.Repeat("x", 4096)
	handle, err := cluster.Node(0).Acquire(ctx, "key", roamkv.WithHolderLossEvent(data))
	require.NoError(t, err)
	_, err = cluster.Node(0).Acquire(ctx, "key", roamkv.WithHolderLossEvent(data+"x"))
	require.ErrorContains(t, err, "the event data has 4097 bytes")
	_, err = cluster.Node(0).Acquire(ctx, "key", roamkv.WithGracePeriod(-1))
	require.ErrorContains(t, err, "positive period, not -1ns")
	acquireHandle(t, cluster.Node(0), "unreported")
	cluster.RestartAll()

	expected := roamkv.Event{Kind: roamkv.HolderLost, Key: "key", Token: handle.Token(), Data: data}
	require.Equal(t, expected, receiveValue(t, subscribeToEvents(t, cluster.Node(0))))
}

func TestFailingSubscribersDoNotKeepEvents(t *testing.T) {
	if testing.Short() {
		t.Skip("an event is repeated after 15 s")
	}
	t.Parallel()
	for name, workingIndex := range map[string]int{"same node": 0, "other node": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
			failing := subscribeToEvents(t, cluster.Node(0))
			handle, err := cluster.Node(0).Acquire(ctx, "key", roamkv.WithHolderLossEvent("fail"))
			require.NoError(t, err)
			require.NoError(t, handle.Abandon(ctx))
			event := receiveValue(t, failing)

			require.Equal(t, event, receiveValue(t, subscribeToEvents(t, cluster.Node(workingIndex))))
			require.Empty(t, failing)
		})
	}
}

func TestCloseCommitsQueuedAcknowledgements(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{Nodes: 1}), t.Context()
	handle, err := cluster.Node(0).Acquire(ctx, "key", roamkv.WithHolderLossEvent("will"))
	require.NoError(t, err)
	require.NoError(t, handle.Abandon(ctx))
	stopped := cluster.Internal(0)
	events, err := stopped.ReceiveEvents(ctx, new(node.EventSubscriber), 1)
	require.NoError(t, err)
	// More than one burst of acknowledgements precedes that of the event.
	for range 1200 {
		require.NoError(t, stopped.StartAcknowledgement("key", clientapi.EventID{Kind: clientapi.RecordExpired, Token: 1}))
	}
	require.NoError(t, stopped.StartAcknowledgement("key", events[0].ID))

	cluster.Restart(0)

	_, err = cluster.Node(0).Get(ctx, "key") // The load adopts any event.
	require.NoError(t, err)
	waitCtx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	events, _ = cluster.Internal(0).ReceiveEvents(waitCtx, new(node.EventSubscriber), 1)
	require.Empty(t, events)
}
