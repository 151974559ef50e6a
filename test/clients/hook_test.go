package clients

import (
	"context"
	"crypto/rand"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/clients/goredis"
	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/resp"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// lossyConnection closes instead of reading, if losesReply is set.
type lossyConnection struct {
	net.Conn
	losesReply *atomic.Bool
	// waitForCommit returns once the write has been applied.
	waitForCommit func()
}

func (c lossyConnection) Read(buffer []byte) (int, error) {
	if !c.losesReply.Swap(false) {
		return c.Conn.Read(buffer)
	}
	c.waitForCommit()
	_ = c.Close()
	return 0, io.EOF
}

func TestHookAppliesResentWritesOnce(t *testing.T) {
	ctx, cluster := t.Context(), testcluster.Start(t, testcluster.Options{Settings: testcluster.LongLease})
	addresses := []string{startServer(t, cluster, 0, access.Policy{}).Address(), startServer(t, cluster, 1, access.Policy{}).Address()}
	observer := redis.NewClient(&redis.Options{Addr: addresses[1]})
	defer observer.Close()
	incrementIn := func(run func(context.Context, func(redis.Pipeliner) error) ([]redis.Cmder, error), key string) (int64, error) {
		commands, err := run(ctx, func(pipeline redis.Pipeliner) error {
			pipeline.Exists(ctx, key)
			pipeline.IncrBy(ctx, key, 1)
			pipeline.IncrBy(ctx, key, 9)
			return nil
		})
		return commands[2].(*redis.IntCmd).Val(), err
	}
	writes := map[string]func(client *redis.Client, key string) (int64, error){
		"command":  func(client *redis.Client, key string) (int64, error) { return client.IncrBy(ctx, key, 10).Result() },
		"pipeline": func(client *redis.Client, key string) (int64, error) { return incrementIn(client.Pipelined, key) },
		"pipeline with one write for each key": func(client *redis.Client, key string) (int64, error) {
			pipeline := client.Pipeline()
			pipeline.Incr(ctx, key+":other")
			increment := pipeline.IncrBy(ctx, key, 10)
			pipeline.Exists(ctx, key)
			_, err := pipeline.Exec(ctx)
			return increment.Val(), err
		},
		"transaction": func(client *redis.Client, key string) (int64, error) { return incrementIn(client.TxPipelined, key) },
	}
	// runWithLostReply returns the value of key after a write whose first reply is lost, and whose resend reaches another node.
	runWithLostReply := func(name, key string, hooks ...redis.Hook) (value string, err error) {
		var losesReply atomic.Bool
		var dialCount atomic.Int32
		waitForCommit := func() {
			require.Eventually(t, func() bool { return observer.Get(ctx, key).Val() == "10" }, testcluster.Timeout, testcluster.PollInterval)
		}
		client := redis.NewClient(&redis.Options{
			ReadTimeout: testcluster.Timeout, IdentitySuffix: "read_timeout=" + testcluster.Timeout.String(),
			Dialer: func(context.Context, string, string) (net.Conn, error) {
				dialed, err := net.Dial("tcp", addresses[min(dialCount.Add(1)-1, 1)])
				return lossyConnection{dialed, &losesReply, waitForCommit}, err
			},
		})
		defer client.Close()
		for _, hook := range hooks {
			client.AddHook(hook)
		}
		_, err = writes[name](client, key+":warm-up")
		require.NoError(t, err)
		losesReply.Store(true)
		reply, err := writes[name](client, key)
		value = observer.Get(ctx, key).Val()
		if err == nil {
			require.Equal(t, value, strconv.FormatInt(reply, 10), name)
		}
		return value, err
	}
	for name := range writes {
		value, err := runWithLostReply(name, "hooked:"+name, goredis.RequestIDHook{})
		require.Equal(t, "10", value, name)
		// go-redis does not resend a transaction that it has written. In a resend of the pipeline, EXISTS would see the later writes.
		if name == "transaction" || name == "pipeline" {
			require.Regexp(t, "^UNKNOWN ", err, name)
		} else {
			require.NoError(t, err, name)
		}
	}
	value, err := runWithLostReply("command", "unhooked")
	require.NoError(t, err)
	require.Equal(t, "20", value, "the lost reply must cause a resend")
}

// connectLossyClient returns a hooked client whose first connection leads to firstAddress, and any other to laterAddress.
// After a call of loseReply, that connection closes once a reply has arrived.
func connectLossyClient(t *testing.T, firstAddress, laterAddress string) (client *redis.Client, loseReply func()) {
	var losesReply, hasDialed atomic.Bool
	client = redis.NewClient(&redis.Options{
		ReadTimeout: testcluster.Timeout, IdentitySuffix: "read_timeout=" + testcluster.Timeout.String(),
		Dialer: func(context.Context, string, string) (net.Conn, error) {
			address := firstAddress
			if hasDialed.Swap(true) {
				address = laterAddress
			}
			dialed, err := net.Dial("tcp", address)
			return lossyConnection{dialed, &losesReply, func() { _, _ = dialed.Read(make([]byte, 1)) }}, err
		},
	})
	t.Cleanup(func() { _ = client.Close() })
	client.AddHook(goredis.RequestIDHook{})
	return client, func() { losesReply.Store(true) }
}

func TestHookReportsNoRefusalOfAppliedWrite(t *testing.T) {
	ctx, cluster := t.Context(), testcluster.Start(t, testcluster.Options{Nodes: 1})
	address := startServer(t, cluster, 0, access.Policy{}).Address()
	// The name of each key makes the second server refuse it.
	refusingAddress := serveStore(t, resp.Config{}, &faultyStore{Node: cluster.Internal(0)})
	for name, increment := range map[string]func(client *redis.Client, key string) error{
		"command": func(client *redis.Client, key string) error { return client.Incr(ctx, key).Err() },
		"pipeline": func(client *redis.Client, key string) error {
			commands, err := client.Pipelined(ctx, func(pipeline redis.Pipeliner) error { return pipeline.Incr(ctx, key).Err() })
			require.Equal(t, err, commands[0].Err())
			return err
		},
	} {
		client, loseReply := connectLossyClient(t, address, refusingAddress)
		require.NoError(t, increment(client, "refused:"+name))
		loseReply()

		err := increment(client, "refused:"+name)

		require.True(t, redis.HasErrorPrefix(err, "UNKNOWN"), "%s: %v", name, err)
		require.EqualError(t, increment(client, "refused:"+name), "TRYAGAIN", "a write with one attempt keeps its reply")
	}

	client, loseReply := connectLossyClient(t, address, address)
	token := client.Do(ctx, "ROAM.ACQUIRE", "key").Val()
	loseReply()
	require.Regexp(t, "^UNKNOWN ", client.Do(ctx, "ROAM.RELEASE", "key", token).Err())
	require.Regexp(t, "^FENCED ", client.Do(ctx, "ROAM.RELEASE", "key", token).Err())
}

func TestHookFailsOnlyWritesOfFullDuplexAutoPipeline(t *testing.T) {
	address := startServer(t, testcluster.Start(t, testcluster.Options{Nodes: 1}), 0, access.Policy{}).Address()
	for _, isFullDuplex := range []bool{false, true} {
		client, _ := connectLossyClient(t, address, address)
		options := &redis.AutoPipelineOptions{FullDuplex: isFullDuplex}
		for _, open := range []func(*redis.AutoPipelineOptions) (*redis.AutoPipeliner, error){client.AutoPipelineWithOptions, client.AsyncAutoPipelineWithOptions} {
			pipeline, err := open(options)
			require.NoError(t, err)

			key := rand.Text()
			if err := pipeline.Incr(t.Context(), key).Err(); isFullDuplex {
				require.ErrorContains(t, err, "set FullDuplex to false")
				require.ErrorIs(t, pipeline.Get(t.Context(), key).Err(), redis.Nil)
			} else {
				require.NoError(t, err)
				require.Equal(t, "1", pipeline.Get(t.Context(), key).Val())
			}
		}
	}
}

func TestHookKeepsErrorOfHandshake(t *testing.T) {
	client := redis.NewClient(&redis.Options{
		Addr: startServer(t, testcluster.Start(t, testcluster.Options{Nodes: 1}), 0, access.Policy{}).Address(), DB: 1, ReadTimeout: testcluster.Timeout,
	})
	defer client.Close()
	client.AddHook(goredis.RequestIDHook{})

	require.EqualError(t, client.Incr(t.Context(), "key").Err(), "ERR DB index is out of range")
}

// discardingConnection accepts all output.
type discardingConnection struct{ net.Conn }

func (discardingConnection) Write(data []byte) (int, error) { return len(data), nil }

func TestConnectionOfHookRefusesWritesWithoutIDInPiecesOfAnySize(t *testing.T) {
	dial := goredis.RequestIDHook{}.DialHook(func(context.Context, string, string) (net.Conn, error) { return discardingConnection{}, nil })
	encode := resptest.EncodeCommand
	allowed := encode("ROAM.FENCED", "set", "roam.once", "id", "set", "", encode("incr", "key")) + encode(strings.Repeat("x", 100), "incr") +
		encode("multi") + encode("roam.once", "id", "incr", "key") + encode("incr", "key") + encode("exec")
	for _, refused := range []string{encode("INCR", "key"), encode("roam.fenced", "7", "roam.confirmed", "del", "key")} {
		for size := 1; size <= len(allowed); size++ {
			connection, err := dial(t.Context(), "", "")
			require.NoError(t, err)
			writePieces := func(data string) (err error) {
				for piece := range slices.Chunk([]byte(data), size) {
					_, err = connection.Write(piece)
				}
				return err
			}
			require.NoError(t, writePieces(allowed))
			require.ErrorContains(t, writePieces(refused), "without a request id")
		}
	}
}

// listRequestIDIndexes returns the indexes of the commands to which the hook adds a request id.
func listRequestIDIndexes(t *testing.T, lines ...[]any) (indexes []int) {
	var commands []redis.Cmder
	for _, line := range lines {
		commands = append(commands, redis.NewCmd(t.Context(), line...))
	}
	require.NoError(t, goredis.RequestIDHook{}.ProcessPipelineHook(func(_ context.Context, sent []redis.Cmder) error {
		for index, command := range sent {
			if len(command.Args()) > len(lines[index]) {
				require.Equal(t, lines[index], command.Args()[2:])
				indexes = append(indexes, index)
			}
		}
		return nil
	})(t.Context(), commands))
	return indexes
}

func TestHookGivesOneRequestIDToEachCommit(t *testing.T) {
	multi, exec, read, write := []any{"MULTI"}, []any{"exec"}, []any{"get", "key"}, []any{[]byte("INCR"), "key"}
	require.Equal(t, []int{0, 3, 6}, listRequestIDIndexes(t, write, multi, read, write, write, exec, write))
	require.Empty(t, listRequestIDIndexes(t, multi, read, exec, []any{"ROAM.FENCED"}, []any{}))
	require.Empty(t, listRequestIDIndexes(t, multi, write, []any{"ROAM.ONCE", "id", "exec"}))
	require.Equal(t, []int{0}, listRequestIDIndexes(t,
		[]any{"ROAM.FENCED", 7, "ROAM.CONFIRMED", "incr", "key"}, []any{"ROAM.FENCED", 7, "ROAM.ONCE", "id", "incr", "key"}))
}

func TestHookCoversEveryWriteOfServer(t *testing.T) {
	client := redis.NewClient(&redis.Options{Addr: startServer(t, testcluster.Start(t, testcluster.Options{Nodes: 1}), 0, access.Policy{}).Address()})
	defer client.Close()
	commands, err := client.Command(t.Context()).Result()
	require.NoError(t, err)
	require.Contains(t, commands, "incr")
	for name, info := range commands {
		acceptsRequestID := info.FirstKeyPos == 1 && !slices.Contains([]string{"roam.acquire", "roam.release", "roam.ack"}, name)
		require.Equal(t, acceptsRequestID && slices.Contains(info.Flags, "write"), listRequestIDIndexes(t, []any{name, "key"}) != nil, name)
	}
}
