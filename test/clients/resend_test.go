package clients

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	redisv8 "github.com/go-redis/redis/v8"
	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/resp"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// blockingStore lets each request for the key "blocked" time out, as if its owner were paused.
type blockingStore struct{ resp.Store }

func (s blockingStore) Submit(request *node.Request) {
	if request.Key != "blocked" {
		s.Store.Submit(request)
		return
	}
	time.AfterFunc(cmp.Or(request.Timeout, s.GetTimeout()), func() {
		request.Err = roamkv.ErrUnavailable
		request.Done(request)
	})
}

func (blockingStore) Cancel(*node.Request) {}

func (blockingStore) GetTimeout() time.Duration { return 5 * time.Second }

// runPipeline sends commands, and returns the error of the pipeline.
type runPipeline func(ctx context.Context, address string, commands [][]any) error

func useVersion8(options redisv8.Options) runPipeline {
	return func(ctx context.Context, address string, commands [][]any) error {
		options := options
		options.Addr = address
		client := redisv8.NewClient(&options)
		defer client.Close()
		pipeline := client.Pipeline()
		for _, command := range commands {
			pipeline.Do(ctx, command...)
		}
		_, err := pipeline.Exec(ctx)
		return err
	}
}

func useVersion9(options redis.Options) runPipeline {
	return func(ctx context.Context, address string, commands [][]any) error {
		options := options
		options.Addr = address
		client := redis.NewClient(&options)
		defer client.Close()
		pipeline := client.Pipeline()
		for _, command := range commands {
			pipeline.Do(ctx, command...)
		}
		_, err := pipeline.Exec(ctx)
		return err
	}
}

func repeatCommand(count int, command ...any) (commands [][]any) {
	for range count {
		commands = append(commands, command)
	}
	return commands
}

// inUpperCase spells the names of all commands as callers of Do usually do.
func inUpperCase(run runPipeline) runPipeline {
	return func(ctx context.Context, address string, commands [][]any) error {
		for index, command := range commands {
			commands[index] = append([]any{strings.ToUpper(command[0].(string))}, command[1:]...)
		}
		return run(ctx, address, commands)
	}
}

// withTransaction puts the first command between MULTI and EXEC.
func withTransaction(run runPipeline) runPipeline {
	return func(ctx context.Context, address string, commands [][]any) error {
		return run(ctx, address, append([][]any{{"multi"}, commands[0], {"exec"}}, commands[1:]...))
	}
}

// requireAtMostOnce runs INCR and then commands on pipelineCount connections at once.
func requireAtMostOnce(t *testing.T, store resp.Store, config resp.Config, run runPipeline, pipelineCount int, commands [][]any) {
	config.Address = "127.0.0.1:0"
	server, err := resp.Listen(config, store)
	require.NoError(t, err)
	defer server.Close()
	var senders errgroup.Group
	for index := range pipelineCount {
		senders.Go(func() error {
			return run(t.Context(), server.Address(), append([][]any{{"incr", fmt.Sprint(t.Name(), index)}}, commands...))
		})
	}
	t.Log("first error:", senders.Wait())
	observer := redis.NewClient(&redis.Options{Addr: server.Address()})
	defer observer.Close()
	for index := range pipelineCount {
		require.Equal(t, "1", observer.Get(t.Context(), fmt.Sprint(t.Name(), index)).Val())
	}
}

func TestGoRedisAppliesBlockedPipelineOnce(t *testing.T) {
	store := blockingStore{testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0)}
	for name, run := range map[string]runPipeline{
		"8":                                    useVersion8(redisv8.Options{}),
		"8 with a lower timeout":               useVersion8(redisv8.Options{ReadTimeout: time.Second}),
		"8 in upper case":                      inUpperCase(useVersion8(redisv8.Options{})),
		"8 in upper case with a lower timeout": inUpperCase(useVersion8(redisv8.Options{ReadTimeout: time.Second})),
		"9 with a transaction and a lower timeout": withTransaction(useVersion9(redis.Options{ReadTimeout: time.Second})),
		"9":                      useVersion9(redis.Options{}),
		"9.0":                    useVersion9(redis.Options{DisableIdentity: true, ReadTimeout: 3 * time.Second}),
		"9 with a lower timeout": useVersion9(redis.Options{ReadTimeout: time.Second}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// Of 300 reads, 64 are in progress at a time.
			for _, blockedCount := range []int{1, 300} {
				t.Run(fmt.Sprint(blockedCount), func(t *testing.T) {
					t.Parallel()
					requireAtMostOnce(t, store, resp.Config{}, run, 3, repeatCommand(blockedCount, "get", "blocked"))
				})
			}
		})
	}
}

func TestGoRedisAppliesPipelineWithLargeRepliesOnce(t *testing.T) {
	cluster, value := testcluster.Start(t, testcluster.Options{Nodes: 1}), strings.Repeat("x", 100_000)
	require.NoError(t, cluster.Node(0).Set(t.Context(), "large", value))
	commands := append(repeatCommand(100, "get", "large"), repeatCommand(150, "set", "target", value)...)
	for name, run := range map[string]runPipeline{"8": useVersion8(redisv8.Options{}), "9": useVersion9(redis.Options{})} {
		t.Run(name+" at its limit", func(t *testing.T) {
			requireAtMostOnce(t, cluster.Internal(0), resp.Config{MaxOutputBytes: 4 << 20}, run, 1, commands)
		})
		t.Run(name+" at its share", func(t *testing.T) {
			requireAtMostOnce(t, cluster.Internal(0), resp.Config{MaxMemoryBytes: 32 << 20}, run, 4, commands)
		})
	}
}

// throttledConn delays each write, so that a small pipeline takes as long to send as one of millions of commands.
type throttledConn struct{ net.Conn }

func (c throttledConn) Write(data []byte) (int, error) {
	defer time.Sleep(100 * time.Millisecond)
	return c.Conn.Write(data)
}

func TestGoRedisAppliesPipelineOnceThatOutlastsItsTimeouts(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	first, second := startServer(t, cluster, 0, access.Policy{}), startServer(t, cluster, 0, access.Policy{})
	for name, test := range map[string]struct {
		commands    [][]any
		isThrottled bool
	}{
		"slow link":     {repeatCommand(200, "set", "key", strings.Repeat("x", 1000)), true},
		"long wait":     {[][]any{{"roam.departures", 0, 10_000}}, false},
		"large command": {[][]any{{"set", "key", strings.Repeat("x", 5<<20)}, {"ping"}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dialCount := 0
			dialNextServer := func(context.Context, string, string) (net.Conn, error) {
				if dialCount++; dialCount > 1 {
					return net.Dial("tcp", second.Address())
				}
				dialed, err := net.Dial("tcp", first.Address())
				if test.isThrottled {
					return throttledConn{dialed}, err
				}
				return dialed, err
			}

			t.Log("error:", useVersion8(redisv8.Options{Dialer: dialNextServer})(t.Context(), "", append([][]any{{"incr", name}}, test.commands...)))

			require.True(t, dialCount > 1 || !test.isThrottled)
			observer := redis.NewClient(&redis.Options{Addr: second.Address()})
			defer observer.Close()
			counter, err := observer.IncrBy(t.Context(), name, 0).Result()
			require.NoError(t, err)
			require.LessOrEqual(t, counter, int64(1))
		})
	}
}

func TestFailedTransactionKeepsConnectionOfGoRedis(t *testing.T) {
	ctx := t.Context()
	client := redis.NewClient(&redis.Options{Addr: startServer(t, testcluster.Start(t, testcluster.Options{Nodes: 1}), 0, access.Policy{}).Address()})
	defer client.Close()
	connection := client.Conn()
	defer connection.Close()
	currentToken, staleToken := connection.Do(ctx, "ROAM.ACQUIRE", "a", "AUTORELEASE").Val(), connection.Do(ctx, "ROAM.ACQUIRE", "b").Val()
	require.NoError(t, connection.Do(ctx, "ROAM.ACQUIRE", "b").Err())
	futureID := fmt.Sprintf("once@%d:id", time.Now().Add(time.Hour).UnixMilli())
	for prefix, commands := range map[string][][]any{
		"FENCED":    {{"ROAM.FENCED", staleToken, "INCR", "b"}, {"GET", "b"}},
		"TRYAGAIN":  {{"ROAM.ONCE", futureID, "INCR", "b"}},
		"ERR":       {{"ROAM.ACQUIRE", "b", "UNKNOWN"}, {"INCR", "b"}},
		"WRONGTYPE": {{"ROAM.ACQUIRE", "b"}, {"INCR", "b"}, {"HSET", "b", "field", 1}},
	} {
		transaction := connection.TxPipeline()
		for _, command := range commands {
			transaction.Do(ctx, command...)
		}

		results, err := transaction.Exec(ctx)

		require.Regexp(t, "^"+prefix, err)
		for _, result := range results {
			require.Equal(t, err, result.Err())
		}
		require.NoError(t, connection.Do(ctx, "ROAM.FENCED", currentToken, "INCR", "a").Err(), prefix)
	}
	require.ErrorIs(t, client.Get(ctx, "b").Err(), redis.Nil)
}

// stalledReader fails all reads with a timeout once isArmed is set, but only after the reply has arrived.
type stalledReader struct {
	*net.TCPConn
	isArmed   *atomic.Bool
	isStalled bool
}

func (c *stalledReader) Read(buffer []byte) (int, error) {
	if c.isStalled {
		return 0, os.ErrDeadlineExceeded
	}
	if c.isStalled = c.isArmed.Swap(false); !c.isStalled {
		return c.TCPConn.Read(buffer)
	}
	// The rest of the reply stays unread, so the close resets the connection.
	_, err := c.TCPConn.Read(buffer[:1])
	return 0, cmp.Or(err, os.ErrDeadlineExceeded)
}

func TestSameNodeRefusesResendOfStalledGoRedis(t *testing.T) {
	var isArmed atomic.Bool
	client := redis.NewClient(&redis.Options{
		Addr:        startServer(t, testcluster.Start(t, testcluster.Options{Nodes: 1}), 0, access.Policy{}).Address(),
		ReadTimeout: testcluster.Timeout, IdentitySuffix: "read_timeout=" + testcluster.Timeout.String(),
		Dialer: func(_ context.Context, network, address string) (net.Conn, error) {
			dialed, err := net.Dial(network, address)
			if err != nil {
				return nil, err
			}
			return &stalledReader{TCPConn: dialed.(*net.TCPConn), isArmed: &isArmed}, nil
		},
	})
	defer client.Close()
	require.NoError(t, client.Ping(t.Context()).Err())
	isArmed.Store(true)

	require.Regexp(t, "^UNKNOWN ", client.Incr(t.Context(), "key").Err())

	require.Equal(t, "1", client.Get(t.Context(), "key").Val())
}
