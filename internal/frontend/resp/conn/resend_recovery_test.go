package conn

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/frontend/resp/goredis"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/support/nonblocking"
	"github.com/roamkv/roamkv/internal/support/wakeup"
	"github.com/roamkv/roamkv/internal/testing/resptest"
)

// The tests of this file run a connection in the virtual time of synctest.

const (
	probeKey      = "probe"
	probeInterval = 50 * time.Millisecond
	// A request for slowKey takes virtualLatency.
	virtualLatency = 90 * time.Millisecond
)

// virtualStore times out on blockedKey and on every wait for the cluster. Other requests succeed at once.
type virtualStore struct {
	*node.Node
	timeout                             time.Duration
	probeCount, limitedCount, callCount atomic.Int64
	connection                          *Conn
}

func (*virtualStore) PublishClientAddress(string)            {}
func (*virtualStore) Prefetch([]string)                      {}
func (*virtualStore) Flush()                                 {}
func (*virtualStore) Cancel(*node.Request)                   {}
func (*virtualStore) Map() *clustermap.Map                   { return nil }
func (*virtualStore) CheckIsolation() error                  { return nil }
func (*virtualStore) ReadLocal(string) (record.Record, bool) { return "", false }
func (s *virtualStore) GetTimeout() time.Duration            { return s.timeout }

func (*virtualStore) TakeReadTicket() node.ReadTicket { return 1 }

func (*virtualStore) ReadConfirmed(string, uint64, node.ReadTicket) (record.Record, bool) {
	return "", false
}

func (*virtualStore) JoinReadRound(string, uint64, node.ReadTicket, []string) node.ReadRound {
	return nil
}

// ReadMonotonicTime precedes the admission of each call.
func (s *virtualStore) ReadMonotonicTime() time.Duration {
	s.callCount.Add(1)
	return 0
}

func (s *virtualStore) Submit(request *node.Request) {
	if request.Timeout != 0 {
		s.limitedCount.Add(1)
	}
	switch request.Key {
	case blockedKey:
		time.AfterFunc(cmp.Or(request.Timeout, s.timeout), func() { request.Err = clientapi.ErrUnavailable; request.Done(request) })
		return
	case slowKey:
		request.GetStep().Results = make([]record.Result, len(request.GetOperations()))
		time.AfterFunc(min(cmp.Or(request.Timeout, s.timeout), virtualLatency), func() { request.Done(request) })
		return
	case probeKey:
		s.probeCount.Add(1)
	}
	request.GetStep().Results = make([]record.Result, len(request.GetOperations()))
	request.Done(request)
}

func (s *virtualStore) waitForTimeout(ctx context.Context) error {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		s.limitedCount.Add(1)
	}
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	<-ctx.Done()
	return clientapi.ErrUnavailable
}

func (s *virtualStore) CountKeys(ctx context.Context, _ clientapi.KeyScope) (int, error) {
	return 0, s.waitForTimeout(ctx)
}

// WaitForClusterTime releases the connection's mutex, because virtual time stops while a goroutine waits for one.
func (s *virtualStore) WaitForClusterTime(ctx context.Context) (time.Time, error) {
	// Without a wait it keeps the mutex, as a node does, so that no earlier call completes meanwhile.
	if ctx.Err() == nil {
		s.connection.mutex.Unlock()
		defer s.connection.mutex.Lock()
	}
	return time.Time{}, s.waitForTimeout(ctx)
}

func (s *virtualStore) ListClientEndpoints(ctx context.Context) ([]node.ClientEndpoint, error) {
	return nil, s.waitForTimeout(ctx)
}

func (*virtualStore) WaitForIsolation(ctx context.Context, _ bool) bool {
	<-ctx.Done()
	return false
}

func (*virtualStore) ReceiveEvents(ctx context.Context, _ *node.EventSubscriber, _ int) ([]clientapi.Event, error) {
	<-ctx.Done()
	return nil, nil
}

// virtualConn is one end of a Unix socket that waits for input on a channel, because virtual time stops during network I/O.
type virtualConn struct {
	*net.UnixConn
	raw          syscall.RawConn
	readable     wakeup.Signal
	peer         *virtualConn
	readDeadline atomic.Pointer[time.Time]
}

type virtualRawConn struct {
	syscall.RawConn
	conn *virtualConn
}

func (r virtualRawConn) Read(receiveInput func(descriptor uintptr) bool) error {
	var timeout <-chan time.Time
	if deadline := r.conn.readDeadline.Load(); deadline != nil && !deadline.IsZero() {
		timeout = time.After(time.Until(*deadline))
	}
	for isDone := false; ; {
		if err := r.Control(func(descriptor uintptr) { isDone = receiveInput(descriptor) }); isDone || err != nil {
			return err
		}
		select {
		case <-r.conn.readable:
		case <-timeout:
			return os.ErrDeadlineExceeded
		}
	}
}

func (r virtualRawConn) Write(sendOutput func(descriptor uintptr) bool) error {
	defer r.conn.peer.readable.Raise()
	return r.RawConn.Write(sendOutput)
}

func (c *virtualConn) SyscallConn() (syscall.RawConn, error) { return virtualRawConn{c.raw, c}, nil }

// SetDeadline does nothing, because the poller uses real time.
func (*virtualConn) SetDeadline(time.Time) error { return nil }

// SetReadDeadline applies to the reads that start later.
func (c *virtualConn) SetReadDeadline(deadline time.Time) error {
	c.readDeadline.Store(&deadline)
	return nil
}

func (c *virtualConn) Read(buffer []byte) (size int, err error) {
	rawErr := virtualRawConn{c.raw, c}.Read(func(descriptor uintptr) bool {
		size, err = nonblocking.Read(descriptor, buffer)
		return !errors.Is(err, syscall.EAGAIN)
	})
	if size <= 0 {
		return 0, cmp.Or(rawErr, err, io.EOF)
	}
	return size, nil
}

func (c *virtualConn) Write(data []byte) (int, error) {
	synctest.Wait()
	defer c.peer.readable.Raise()
	return c.UnixConn.Write(data)
}

func (c *virtualConn) Close() error {
	defer c.readable.Raise()
	return c.UnixConn.Close()
}

func newVirtualConn(t *testing.T, conn net.Conn) *virtualConn {
	raw, err := conn.(*net.UnixConn).SyscallConn()
	require.NoError(t, err)
	return &virtualConn{UnixConn: conn.(*net.UnixConn), raw: raw, readable: wakeup.NewSignal()}
}

func connectInVirtualTime(t *testing.T, store *virtualStore, library string) *resptest.Client {
	client := connectUnnamedInVirtualTime(t, store)
	client.RequireReply("CLIENT SETINFO LIB-NAME "+library, resptest.OKReply)
	return client
}

// connectUnnamedInVirtualTime connects through a Unix socket, and sends nothing.
func connectUnnamedInVirtualTime(t *testing.T, store *virtualStore) *resptest.Client {
	server, err := ListenWithCommands(Config{UnixSocket: resptest.CreateSocketPath(t), Logger: slog.New(slog.DiscardHandler)}, store)
	require.NoError(t, err)
	require.NoError(t, server.listeners[0].Close())
	server.listeners = nil
	dialed, accepted := connectSocket(t)
	clientEnd, serverEnd := newVirtualConn(t, dialed.Conn), newVirtualConn(t, accepted.Conn)
	clientEnd.peer, serverEnd.peer = serverEnd, clientEnd
	socket, err := newSocket(serverEnd, time.Now(), DefaultMaxOutputBytes, server.budget)
	require.NoError(t, err)
	server.openConnections.Add(1)
	store.connection = newConnection(server, socket, nil)
	server.connections.Go(store.connection.serveClient)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	return &resptest.Client{Conn: clientEnd, T: t, Reader: bufio.NewReader(clientEnd)}
}

// sendAndDelayRead imitates any delay of the server between the arrival of commands and its read.
func sendAndDelayRead(c *resptest.Client, delay time.Duration, commands ...string) {
	synctest.Wait()
	socket := c.Conn.(*virtualConn)
	for _, line := range commands {
		_, err := socket.UnixConn.Write([]byte(resptest.EncodeCommand(strings.Split(line, " ")...))) // does not wake the reader
		require.NoError(c.T, err)
	}
	time.Sleep(delay)
	socket.peer.readable.Raise()
}

func chooseElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// runRandomPipeline sends a pipeline and receives its replies.
func runRandomPipeline(c *resptest.Client, random *rand.Rand) {
	// TIME comes first, so that no call completes while WaitForClusterTime has released the mutex.
	commands := []string{chooseElement(random, "TIME", "PING")}
	for range random.IntN(4) {
		commands = append(commands, strings.Split(chooseElement(random,
			"PING", "UNKNOWN", "INCR available", "GET blocked", "SET blocked "+strings.Repeat("x", minSplitBytes), "ECHO "+strings.Repeat("x", minSplitBytes),
			"ROAM.EVENTS 7000", "ROAM.NODES", "DBSIZE", "MULTI,INCR available,EXEC", "MULTI,INCR blocked,EXEC", "WATCH blocked,UNWATCH",
		), ",")...)
	}
	c.SendCommands(commands...)
	c.ReceiveElements(int64(len(commands)))
}

// startEndlessPipeline leaves a command incomplete or unanswered until the budget is exhausted.
func startEndlessPipeline(c *resptest.Client, style string, readTimeout time.Duration) {
	if style == "partial command" {
		c.SendRaw("*")
	} else {
		c.SendCommands("ROAM.EVENTS 60000")
	}
	time.Sleep(readTimeout)
}

// measureRecovery sends writes of probeKey until one starts or maxTime has passed.
func measureRecovery(c *resptest.Client, store *virtualStore, style string, maxTime time.Duration) time.Duration {
	startedAt, probe := time.Now(), resptest.EncodeCommand("INCR", probeKey)
	if style == "partial command" {
		probe = probe[1:] + "*"
	}
	for ; time.Since(startedAt) <= maxTime; time.Sleep(probeInterval) {
		c.SendRaw(probe)
		if synctest.Wait(); store.probeCount.Load() > 0 {
			break
		}
		if style != "waiting command" {
			c.ReceiveReply()
		}
	}
	return time.Since(startedAt)
}

func TestConnectionServesAgainAfterAnyCommandSequence(t *testing.T) {
	t.Parallel()
	for seed := range uint64(400) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				store := &virtualStore{timeout: chooseElement(random, 200*time.Millisecond, 2*time.Second, defaultNodeTimeout, time.Minute)}
				readTimeout := chooseElement(random, 0, 0, time.Second, goRedisReadTimeout, 20*time.Second)
				library := "redis-py"
				if readTimeout != 0 {
					library = fmt.Sprintf("go-redis(read_timeout=%v,go1.26)", readTimeout)
				}
				client := connectInVirtualTime(t, store, library)
				for range 1 + random.IntN(12) {
					time.Sleep(chooseElement(random, 0, 0, probeInterval, time.Second, 2*time.Minute))
					runRandomPipeline(client, random)
				}

				style, maxTime := chooseElement(random, "separate commands", "partial command", "waiting command"), readTimeout
				if style == "separate commands" {
					maxTime = min(readTimeout, goRedisReadTimeout)
				} else {
					startEndlessPipeline(client, style, readTimeout)
				}
				if style == "partial command" && readTimeout != 0 {
					maxTime += 2 * (goredis.PieceTimeout + probeInterval) // The last two probes each wait for the rest of the command behind them.
				}

				require.LessOrEqual(t, measureRecovery(client, store, style, maxTime), maxTime, "%s with %s", library, style)
				if readTimeout == 0 {
					require.Zero(t, store.limitedCount.Load(), "timeouts that a budget has limited")
				}
			})
		})
	}
}

func TestOnlySingleCommandWithoutWriteWaitsForClusterAfterPause(t *testing.T) {
	for _, command := range []string{"TIME", "ROAM.NODES"} {
		synctest.Test(t, func(t *testing.T) {
			client := connectInVirtualTime(t, &virtualStore{timeout: defaultNodeTimeout}, "go-redis(read_timeout=5s,go1.26)")
			measureAfterPause := func(commands ...string) time.Duration {
				sendAndDelayRead(client, time.Minute, commands...)
				startedAt := time.Now()
				client.ReceiveElements(int64(len(commands)))
				return time.Since(startedAt)
			}

			require.Equal(t, 3600*time.Millisecond, measureAfterPause(command))
			require.Zero(t, measureAfterPause(command, "INCR counter"))
			require.Zero(t, measureAfterPause("INCR counter", command))
		})
	}
}

func TestSeparateCommandsLeaveBudgetOfLargePipeline(t *testing.T) {
	for _, timeout := range []time.Duration{200 * time.Millisecond, 2 * time.Second, defaultNodeTimeout} {
		for _, laterValueBytes := range []int{1, minSplitBytes} {
			synctest.Test(t, func(t *testing.T) {
				client := connectInVirtualTime(t, &virtualStore{timeout: timeout}, "go-redis(read_timeout=1m,go1.26)")
				for startedAt, valueBytes := time.Now(), minSplitBytes; time.Since(startedAt) < 2*time.Minute; valueBytes = laterValueBytes {
					client.RequireError("SET blocked "+strings.Repeat("x", valueBytes), codec.RetryPrefix)
					client.RequireReply("INCR available", int64(0))
				}
			})
		}
	}
}

func TestCommandsAfterBudgetAreRefusedWithoutCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &virtualStore{timeout: defaultNodeTimeout}
		client := connectInVirtualTime(t, store, "go-redis(read_timeout=5s,go1.26)")

		sendAndDelayRead(client, goRedisReadTimeout, "INCR key", "ROAM.ACQUIRE key", "GET key")

		require.Equal(t, slices.Repeat([]any{resptest.ErrorReply(codec.RetryPrefix)}, 3), client.ReceiveElements(3))
		require.EqualValues(t, 1, store.callCount.Load())
	})
}
