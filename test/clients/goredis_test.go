// Package clients tests the Redis protocol with the Go client libraries that the
// main module must not require.
package clients

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/access/accesstest"
	"github.com/roamkv/roamkv/internal/frontend/resp"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func startServer(t *testing.T, cluster *testcluster.Cluster, index int, policy access.Policy) *resp.Server {
	server, err := resp.Listen(resp.Config{Address: "127.0.0.1:0", Access: policy}, cluster.Internal(index))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	return server
}

func TestGoRedis(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	policy := access.Policy{Password: "secret"}
	tlsConfig := accesstest.WriteCertificate(t, &policy)
	plain, secured := startServer(t, cluster, 0, access.Policy{}), startServer(t, cluster, 1, policy)
	for _, protocol := range []int{0, 2} {
		first := redis.NewClient(&redis.Options{Addr: plain.Address(), Protocol: protocol})
		second := redis.NewClient(&redis.Options{Addr: secured.Address(), Protocol: protocol, Password: "secret", TLSConfig: tlsConfig})
		runGoRedisSession(t.Context(), t, first, second, fmt.Sprint("device:", protocol))
		require.NoError(t, first.Close())
		require.NoError(t, second.Close())
	}
}

func runGoRedisSession(ctx context.Context, t *testing.T, first, second *redis.Client, key string) {
	token, err := first.Do(ctx, "ROAM.ACQUIRE", key).Text()
	require.NoError(t, err)
	require.NoError(t, first.Do(ctx, "ROAM.FENCED", token, "HSET", key, "count", 1, "resume", "abc").Err())
	require.NoError(t, second.Do(ctx, "ROAM.ACQUIRE", key).Err())
	require.ErrorContains(t, first.Do(ctx, "ROAM.FENCED", token, "HINCRBY", key, "count", 1).Err(), "FENCED")

	increment := func(pipeline redis.Pipeliner) error {
		pipeline.HIncrBy(ctx, key, "count", 1)
		return pipeline.Expire(ctx, key, time.Hour).Err()
	}
	_, err = second.TxPipelined(ctx, increment)
	require.NoError(t, err)
	require.ErrorIs(t, first.Watch(ctx, func(transaction *redis.Tx) error {
		_, err := second.Pipelined(ctx, increment)
		require.NoError(t, err)
		_, err = transaction.TxPipelined(ctx, increment)
		return err
	}, key), redis.TxFailedErr)

	require.Equal(t, map[string]string{"count": "3", "resume": "abc"}, first.HGetAll(ctx, key).Val())
	require.Positive(t, first.TTL(ctx, key).Val())
	require.ErrorIs(t, first.Get(ctx, "missing").Err(), redis.Nil)
	keys, cursor, err := first.Scan(ctx, 0, key, 0).Result()
	require.NoError(t, err)
	require.Equal(t, []string{key}, keys)
	require.Zero(t, cursor)
	commands, err := first.Command(ctx).Result()
	require.NoError(t, err)
	require.True(t, commands["get"].ReadOnly)
}
