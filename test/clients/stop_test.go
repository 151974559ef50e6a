package clients

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
	"github.com/roamkv/roamkv/server"
)

// incrementCounters sends pipelines until isDone, and checks that each reply counts the increments that were not refused.
func incrementCounters(ctx context.Context, client *redis.Client, prefix string, length int, isDone func() bool) error {
	for counts := make([]int64, length); !isDone(); {
		pipeline := client.Pipeline()
		for index := range length {
			pipeline.Incr(ctx, fmt.Sprint(prefix, index))
		}
		commands, _ := pipeline.Exec(ctx) // each command has its error
		for index, command := range commands {
			value, err := command.(*redis.IntCmd).Result()
			if err != nil && err.Error() == "TRYAGAIN" {
				continue
			}
			if counts[index]++; err != nil || value != counts[index] {
				return fmt.Errorf("%v, but %d increments were sent", command, counts[index])
			}
		}
	}
	return nil
}

func TestGoRedisAppliesEachCommandOnceInDrain(t *testing.T) {
	ctx, cluster := t.Context(), testcluster.Start(t, testcluster.Options{Nodes: 4, Settings: testcluster.LongLease})
	listeners, err := server.Listen(cluster.Node(0), server.Config{ClientAddress: ":0", NoPassword: true})
	require.NoError(t, err)
	defer listeners.Close()
	fallback := startServer(t, cluster, 1, access.Policy{})
	client := redis.NewClient(&redis.Options{Dialer: func(context.Context, string, string) (net.Conn, error) {
		if dialed, err := net.Dial("tcp", listeners.ClientAddress()); err == nil {
			return dialed, nil
		}
		return net.Dial("tcp", fallback.Address())
	}})
	defer client.Close()
	var senders errgroup.Group
	var isStopped atomic.Bool
	for _, length := range []int{1, 50, 2000} {
		senders.Go(func() error { return incrementCounters(ctx, client, fmt.Sprint(length, ":"), length, isStopped.Load) })
	}
	require.Eventually(t, func() bool { return client.Exists(ctx, "2000:1999").Val() == 1 }, testcluster.Timeout, testcluster.PollInterval)

	require.NoError(t, cluster.Node(0).Drain(ctx))
	require.NoError(t, listeners.Close())

	isStopped.Store(true)
	require.NoError(t, senders.Wait())
}
