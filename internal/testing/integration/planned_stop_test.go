package integration

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/rueidis"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
	"github.com/roamkv/roamkv/server"
)

func startStoppableNode(t *testing.T) (*testcluster.Cluster, *server.Server) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4})
	listeners, err := server.Listen(cluster.Node(0), server.Config{ClientAddress: ":0", HTTPAddress: ":0", NoPassword: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listeners.Close()) })
	return cluster, listeners
}

func TestPlannedStopLeavesNoOutcomeUnknown(t *testing.T) {
	const writerCount = 16
	for name, stop := range map[string]func(*roamkv.Node, context.Context) error{
		"Drain": (*roamkv.Node).Drain,
		"Close": func(node *roamkv.Node, _ context.Context) error { return node.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			cluster, listeners := startStoppableNode(t)
			node, ctx := cluster.Node(0), t.Context()
			httpClient, err := admin.NewClient(admin.ClientConfig{Address: listeners.HTTPAddress()})
			require.NoError(t, err)
			var writers errgroup.Group
			var writtenCounts [writerCount]atomic.Int64
			for index := range writerCount {
				writers.Go(func() (err error) {
					for key := strconv.Itoa(index); ; writtenCounts[index].Add(1) {
						value := fmt.Sprint(writtenCounts[index].Load() + 1)
						if index%2 == 0 {
							err = node.Set(ctx, key, value)
						} else {
							_, err = httpClient.SetRecord(ctx, url.Values{"key": {key}}, value)
						}
						if refusal, isHTTP := errors.AsType[*admin.Error](err); errors.Is(err, roamkv.ErrUnavailable) || isHTTP && refusal.Code == admin.CodeUnavailable {
							return nil
						} else if err != nil {
							return err
						}
					}
				})
			}
			for index := range writerCount {
				require.Eventually(t, func() bool { return writtenCounts[index].Load() > 0 }, testcluster.Timeout, testcluster.PollInterval)
			}

			require.NoError(t, stop(node, ctx))

			require.NoError(t, writers.Wait())
			for index := range writerCount {
				var stored roamkv.Record
				require.Eventually(t, func() bool {
					stored, err = cluster.Node(1).Get(ctx, strconv.Itoa(index))
					return err == nil
				}, testcluster.Timeout, testcluster.PollInterval)
				require.Equal(t, fmt.Sprint(writtenCounts[index].Load()), stored.Value())
			}
		})
	}
}

func TestErrorTellsDrainFromTakeover(t *testing.T) {
	cluster, listeners := startStoppableNode(t)
	node, other, ctx := cluster.Node(0), cluster.Node(1), t.Context()
	drained, err := node.Acquire(ctx, "drained")
	require.NoError(t, err)
	replaced, err := node.Acquire(ctx, "replaced")
	require.NoError(t, err)
	_, err = other.Acquire(ctx, "replaced")
	require.NoError(t, err)
	<-replaced.Lost()

	require.NoError(t, node.Drain(ctx))

	require.ErrorIs(t, drained.Set(ctx, "value"), roamkv.ErrDrained)
	require.ErrorIs(t, drained.Set(ctx, "value"), roamkv.ErrFenced)
	require.NotErrorIs(t, replaced.Set(ctx, "value"), roamkv.ErrDrained)
	require.ErrorIs(t, replaced.Set(ctx, "value"), roamkv.ErrFenced)
	err = drained.Set(ctx, "value", testcluster.WithRequestID(t, "write"))
	require.ErrorIs(t, err, roamkv.ErrDrained)
	require.NotErrorIs(t, err, roamkv.ErrUnavailable)
	require.NotErrorIs(t, err, roamkv.ErrFenced, "an earlier attempt could have been applied")
	_, err = other.Acquire(ctx, "drained", roamkv.IfToken(drained.Token()))
	require.NoError(t, err)

	// The drain has closed the first port.
	_, err = net.Dial("tcp", listeners.ClientAddress())
	require.ErrorContains(t, err, "connection refused")
	reopened, err := server.Listen(node, server.Config{ClientAddress: ":0", NoPassword: true})
	require.NoError(t, err)
	defer reopened.Close()
	client, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{reopened.ClientAddress()}, ForceSingleClient: true, DisableCache: true})
	require.NoError(t, err)
	defer client.Close()
	for handle, prefix := range map[*roamkv.Handle]string{drained: "FENCED drained: ", replaced: "FENCED fenced"} {
		err := client.Do(ctx, client.B().Arbitrary("ROAM.FENCED", fmt.Sprint(handle.Token()), "INCR", handle.Key()).Build()).Error()
		require.True(t, strings.HasPrefix(err.Error(), prefix), err)
	}
}

func TestEphemeralNodeAwaitsItsName(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	first := cluster.Node(cluster.AddEphemeral())
	config := cluster.Config(cluster.Len() - 1)
	config.Name, config.ListenAddress = node.From(first).Name(), testcluster.PickAddress(t)
	second, err := roamkv.Start(config)
	require.NoError(t, err)
	defer second.Close()
	ready := make(chan error, 1)
	go func() { ready <- second.WaitUntilReady(ctx) }()
	require.Eventually(t, func() bool { return node.From(second).Status().JoinError != nil }, testcluster.Timeout, testcluster.PollInterval)
	waitCtx, cancel := context.WithTimeout(ctx, time.Millisecond)
	defer cancel()
	require.ErrorIs(t, second.WaitUntilReady(waitCtx), context.DeadlineExceeded)

	require.NoError(t, first.Drain(ctx))

	require.NoError(t, receiveValue(t, ready))
}
