package conn

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/frontend/resp/goredis"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestOnlyGoRedisGetsTryAgainWithoutReason(t *testing.T) {
	server := startSingleNode(t, Config{})
	refused := fmt.Sprintf("ROAM.ONCE once@%d:id INCR key", time.Now().Add(time.Hour).UnixMilli())
	for library, expected := range map[string]string{"go-redis(,go1.26)": "^TRYAGAIN$", "redis-py": "^TRYAGAIN unavailable: "} {
		client := resptest.ConnectClient(t, server)
		client.SendCommands("SET other value", "CLIENT SETINFO LIB-NAME "+library, refused, "INCR", refused)
		require.Equal(t, []any{resptest.OKReply, resptest.OKReply}, client.ReceiveElements(2))
		require.Regexp(t, expected, client.ReceiveReply())
		resptest.RequireErrorReply(t, client.ReceiveReply(), "ERR wrong number of arguments")
		require.Regexp(t, expected, client.ReceiveReply())
	}
}

func TestHelloOfGoRedisOmitsReasonUnlessAnotherLibraryIsNamed(t *testing.T) {
	const withoutReason, withReason = "^TRYAGAIN$", "^TRYAGAIN unavailable: "
	server := startSingleNode(t, Config{})
	refused := fmt.Sprintf("ROAM.ONCE once@%d:id INCR key", time.Now().Add(time.Hour).UnixMilli())
	for handshake, expected := range map[string]string{
		"hello 2":                          withoutReason,
		"hello 3":                          withoutReason,
		"hello 3,CLIENT SETINFO LIB-VER 1": withoutReason,
		"hello 3,CLIENT SETINFO LIB-NAME go-redis": withoutReason,
		"HELLO 3": withReason,
		"hello":   withReason,
		"hello 3,CLIENT SETINFO LIB-NAME ioredis": withReason,
		"CLIENT SETINFO LIB-NAME ioredis,hello 3": withReason,
	} {
		client := resptest.ConnectClient(t, server)
		for command := range strings.SplitSeq(handshake, ",") {
			client.CallCommand(command)
		}
		require.Regexp(t, expected, client.CallCommand(refused), handshake)
	}
}

// timeoutRecorder fails each request for blockedKey once its timeout has passed, and starts one for slowKey after slowLatency.
type timeoutRecorder struct {
	*node.Node
	totalTimeout, latestTimeout atomic.Int64
}

const (
	blockedKey, fencedKey, slowKey = "blocked", "fenced", "slow"
	slowLatency                    = 2 * time.Second
)

func (s *timeoutRecorder) waitForTimeout(timeout time.Duration) error {
	s.totalTimeout.Add(int64(timeout))
	time.Sleep(timeout)
	return clientapi.ErrUnavailable
}

func (s *timeoutRecorder) Submit(request *node.Request) {
	s.latestTimeout.Store(int64(request.Timeout))
	if request.Key == fencedKey {
		request.Err = clientapi.ErrFenced
		request.Done(request)
		return
	}
	if request.Key == slowKey {
		s.totalTimeout.Add(int64(slowLatency))
		time.AfterFunc(slowLatency, func() { s.Node.Submit(request); s.Flush() })
		return
	}
	if request.Key != blockedKey {
		s.Node.Submit(request)
		return
	}
	go func() {
		request.Err = s.waitForTimeout(cmp.Or(request.Timeout, defaultNodeTimeout))
		request.Done(request)
	}()
}

func (s *timeoutRecorder) waitForDeadline(ctx context.Context) error {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return s.waitForTimeout(max(time.Until(deadline), 0))
	}
	return s.waitForTimeout(defaultNodeTimeout)
}

func (s *timeoutRecorder) CountKeys(ctx context.Context, _ clientapi.KeyScope) (int, error) {
	return 0, s.waitForDeadline(ctx)
}

func (s *timeoutRecorder) WaitForContact(ctx context.Context) error { return s.waitForDeadline(ctx) }

func (s *timeoutRecorder) WaitForClusterTime(ctx context.Context) (time.Time, error) {
	return time.Time{}, s.waitForDeadline(ctx)
}

func (s *timeoutRecorder) ListClientEndpoints(ctx context.Context) ([]node.ClientEndpoint, error) {
	return nil, s.waitForDeadline(ctx)
}

func (s *timeoutRecorder) FindAppliedChanges(ctx context.Context, _ *node.Request, _ error) ([]record.Result, error) {
	return nil, s.waitForDeadline(ctx)
}

const (
	defaultNodeTimeout, goRedisReadTimeout = 5 * time.Second, 5 * time.Second
	// minSplitBytes is the smallest write buffer of go-redis.
	minSplitBytes = 4096
)

func connectGoRedis(t *testing.T, version string) (*resptest.Client, *timeoutRecorder) {
	store := &timeoutRecorder{Node: testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0)}
	client := resptest.ConnectClient(t, serveStore(t, store))
	client.RequireReply("CLIENT SETINFO LIB-NAME go-redis(,go1.26)", resptest.OKReply)
	client.RequireReply("CLIENT SETINFO LIB-VER "+version, resptest.OKReply)
	return client, store
}

func TestTimeoutsOfGoRedisPipelineEndBeforeItsReadTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		version, blockedCommand string
		blockedCount            int
		readTimeout             time.Duration
	}{
		"one read":           {"9.24.0", "GET blocked", 1, 5 * time.Second},
		"earlier version":    {"9.7.3", "GET blocked", 1, 3 * time.Second},
		"consecutive rounds": {"9.24.0", "ROAM.LOCATE blocked", 5, 5 * time.Second},
		"scan":               {"9.24.0", "DBSIZE", 1, 5 * time.Second},
		"time":               {"9.24.0", "TIME", 3, 5 * time.Second},
		"lease":              {"9.24.0", "ROAM.LEASE 10000", 1, 5 * time.Second},
		"nodes":              {"9.24.0", "ROAM.NODES", 1, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client, store := connectGoRedis(t, test.version)

			client.SendCommands(append([]string{"INCR counter"}, slices.Repeat([]string{test.blockedCommand}, test.blockedCount)...)...)

			client.ReceiveReply()
			require.Equal(t, slices.Repeat([]any{resptest.ErrorReply(codec.RetryPrefix)}, test.blockedCount), client.ReceiveElements(int64(test.blockedCount)))
			require.Less(t, time.Duration(store.totalTimeout.Load()), test.readTimeout)
			require.Eventually(t, func() bool { return client.CallCommand("SET other value") == resptest.OKReply }, testcluster.Timeout, testcluster.PollInterval)
		})
	}
}

func TestWaitsOfGoRedisPipelineShareOneBudget(t *testing.T) {
	for name, commands := range map[string]string{
		"queries for applied changes": strings.Repeat("MULTI,ROAM.ONCE id ROAM.ACQUIRE fenced,INCR fenced,EXEC,", 3),
		"slow successful call":        "WATCH slow,GET blocked,",
		"new version":                 "GET blocked,CLIENT SETINFO LIB-VER 9.24.0,GET blocked,",
		"new name":                    "CLIENT SETINFO LIB-NAME application,GET blocked,",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client, store := connectGoRedis(t, "9.24.0")
			pipeline := strings.Split(strings.TrimSuffix(commands, ","), ",")

			client.SendCommands(pipeline...)

			require.Equal(t, resptest.ErrorReply(codec.RetryPrefix), client.ReceiveElements(int64(len(pipeline)))[len(pipeline)-1])
			require.Less(t, time.Duration(store.totalTimeout.Load()), goRedisReadTimeout)
		})
	}
}

func TestScanInLaterPieceOfGoRedisPipelineHasDeadline(t *testing.T) {
	t.Parallel()
	client, store := connectGoRedis(t, "9.24.0")
	client.SendRaw(resptest.EncodeCommand("INCR", "counter"))
	client.ReceiveReply()
	time.Sleep(goredis.MinStallTime) // lets the server find the socket empty

	client.RequireReply("DBSIZE", resptest.ErrorReply(codec.RetryPrefix))

	require.Less(t, time.Duration(store.totalTimeout.Load()), goRedisReadTimeout)
}

func TestDeclaredReadTimeoutLengthensBudget(t *testing.T) {
	t.Parallel()
	client, store := connectGoRedis(t, "9.24.0")
	client.RequireReply("CLIENT SETINFO LIB-NAME go-redis(read_timeout=10m,go1.26)", resptest.OKReply)

	client.RequireReply("SET key value", resptest.OKReply)

	require.Greater(t, store.GetTimeout(), goRedisReadTimeout)
	require.Equal(t, store.GetTimeout(), time.Duration(store.latestTimeout.Load()))
}

func TestWaitForMemoryEndsWithBudgetOfGoRedisPipeline(t *testing.T) {
	t.Parallel()
	server := startSingleNode(t, Config{})
	client := resptest.ConnectClient(t, server)
	client.SendRaw(resptest.EncodeCommand("SET", "large", strings.Repeat("x", 2*smallBytes)))
	require.Equal(t, resptest.OKReply, client.ReceiveReply())
	require.IsType(t, "", client.CallCommand("GET large"))
	client.RequireReply("CLIENT SETINFO LIB-NAME go-redis(read_timeout=1s,go1.26)", resptest.OKReply)
	server.budget.queue <- struct{}{} // as while another connection waits for memory
	defer func() { <-server.budget.queue }()

	client.RequireReply("GET large", resptest.ErrorReply(codec.RetryPrefix))
}

func TestLaterPieceOfGoRedisPipelineKeepsBudget(t *testing.T) {
	t.Parallel()
	client, store := connectGoRedis(t, "9.24.0")
	blocked := resptest.EncodeCommand("GET", blockedKey)
	client.SendRaw(blocked + blocked[:5])
	require.Equal(t, resptest.ErrorReply(codec.RetryPrefix), client.ReceiveReply())
	time.Sleep(goredis.MinStallTime) // lets the server find the socket empty

	client.SendRaw(blocked[5:])

	require.Equal(t, resptest.ErrorReply(codec.RetryPrefix), client.ReceiveReply())
	require.Less(t, time.Duration(store.totalTimeout.Load()), goRedisReadTimeout)
}

// connectSocket returns both ends of a Unix socket, whose writes are readable at once.
func connectSocket(t *testing.T) (*resptest.Client, *socket) {
	listener, err := net.Listen("unix", resptest.CreateSocketPath(t))
	require.NoError(t, err)
	defer listener.Close()
	client := resptest.DialAddress(t, "unix", listener.Addr().String())
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { accepted.Close() })
	socket, err := newSocket(accepted, time.Now(), DefaultMaxOutputBytes, newBudget(&Config{MaxMemoryBytes: DefaultMaxMemoryBytes}, new(atomic.Int64)))
	require.NoError(t, err)
	return client, socket
}

func TestInputAfterStallStartsNewPipelineEvenIfReadDoesNotWait(t *testing.T) {
	client, socket := connectSocket(t)
	readByte := func() (emptyReadCount uint64) {
		_, err := socket.Read(make([]byte, 1))
		require.NoError(t, err)
		return socket.emptyReadCount
	}

	client.SendRaw("a")
	socket.readAhead()
	client.SendRaw("bc")

	require.Equal(t, []uint64{0, 1, 1}, []uint64{readByte(), readByte(), readByte()})
}

func TestRefusalOfResentWriteSaysThatItMayHaveRun(t *testing.T) {
	t.Parallel()
	store := &timeoutRecorder{Node: testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0)}
	server := serveStore(t, store)
	original, resent := resptest.ConnectClient(t, server), resptest.ConnectClient(t, server)
	original.SendCommands("incr counter", "get "+blockedKey)
	require.Equal(t, int64(1), original.ReceiveReply())
	resent.RequireReply("CLIENT SETINFO LIB-NAME go-redis(read_timeout=500ms,go1.26)", resptest.OKReply)
	resent.SendRaw("*") // uses up the budget of the resend
	time.Sleep(500 * time.Millisecond)
	require.NoError(t, original.Close())
	resent.SendRaw(resptest.EncodeCommand("get", blockedKey)[1:] + resptest.EncodeCommand("incr", "counter") + resptest.EncodeCommand("incr", "other"))

	resptest.RequireErrorReply(t, resent.ReceiveReply(), codec.RetryPrefix)
	resptest.RequireErrorReply(t, resent.ReceiveReply(), "UNKNOWN")
	resptest.RequireErrorReply(t, resent.ReceiveReply(), codec.RetryPrefix)
}
