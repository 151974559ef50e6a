package resp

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

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestOnlyGoRedisGetsTryAgainWithoutReason(t *testing.T) {
	server := startSingleNode(t, Config{})
	refused := fmt.Sprintf("ROAM.ONCE once@%d:id INCR key", time.Now().Add(time.Hour).UnixMilli())
	for library, expected := range map[string]string{"go-redis(,go1.26)": "^TRYAGAIN$", "redis-py": "^TRYAGAIN unavailable: "} {
		client := connectClient(t, server)
		client.sendCommands("SET other value", "CLIENT SETINFO LIB-NAME "+library, refused, "INCR", refused)
		require.Equal(t, []any{okReply, okReply}, client.receiveElements(2))
		require.Regexp(t, expected, client.receiveReply())
		requireErrorReply(t, client.receiveReply(), "ERR wrong number of arguments")
		require.Regexp(t, expected, client.receiveReply())
	}
}

// timeoutRecorder fails each request for blockedKey once its timeout has passed.
type timeoutRecorder struct {
	Store
	totalTimeout atomic.Int64
}

const blockedKey, fencedKey = "blocked", "fenced"

func (s *timeoutRecorder) waitForTimeout(timeout time.Duration) error {
	s.totalTimeout.Add(int64(timeout))
	time.Sleep(timeout)
	return clientapi.ErrUnavailable
}

func (s *timeoutRecorder) Submit(request *node.Request) {
	if request.Key == fencedKey {
		request.Err = clientapi.ErrFenced
		request.Done(request)
		return
	}
	if request.Key != blockedKey {
		s.Store.Submit(request)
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

func (s *timeoutRecorder) Count(ctx context.Context) (int, error) { return 0, s.waitForDeadline(ctx) }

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

const defaultNodeTimeout = 5 * time.Second

func connectGoRedis(t *testing.T, version string) (*testClient, *timeoutRecorder) {
	store := &timeoutRecorder{Store: testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0)}
	client := connectClient(t, serveStore(t, store))
	client.requireReply("CLIENT SETINFO LIB-NAME go-redis(,go1.26)", okReply)
	client.requireReply("CLIENT SETINFO LIB-VER "+version, okReply)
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

			client.sendCommands(append([]string{"INCR counter"}, slices.Repeat([]string{test.blockedCommand}, test.blockedCount)...)...)

			client.receiveReply()
			require.Equal(t, slices.Repeat([]any{errorReply(retryPrefix)}, test.blockedCount), client.receiveElements(int64(test.blockedCount)))
			require.Less(t, time.Duration(store.totalTimeout.Load()), test.readTimeout)
			require.Eventually(t, func() bool { return client.callCommand("SET other value") == okReply }, testcluster.Timeout, testcluster.PollInterval)
		})
	}
}

func TestWaitsOfGoRedisPipelineShareOneBudget(t *testing.T) {
	for name, commands := range map[string]string{
		"queries for applied changes": strings.Repeat("MULTI,ROAM.ONCE id ROAM.ACQUIRE fenced,INCR fenced,EXEC,", 3),
		"new version":                 "GET blocked,CLIENT SETINFO LIB-VER 9.24.0,GET blocked,",
		"new name":                    "CLIENT SETINFO LIB-NAME application,GET blocked,",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client, store := connectGoRedis(t, "9.24.0")
			pipeline := strings.Split(strings.TrimSuffix(commands, ","), ",")

			client.sendCommands(pipeline...)

			require.Equal(t, errorReply(retryPrefix), client.receiveElements(int64(len(pipeline)))[len(pipeline)-1])
			require.Less(t, time.Duration(store.totalTimeout.Load()), goRedisReadTimeout)
		})
	}
}

func TestScanInLaterPieceOfGoRedisPipelineHasDeadline(t *testing.T) {
	t.Parallel()
	client, store := connectGoRedis(t, "9.24.0")
	client.sendRaw(encodeCommand("INCR", "counter"))
	client.receiveReply()
	time.Sleep(minStallTime) // lets the server find the socket empty

	client.requireReply("DBSIZE", errorReply(retryPrefix))

	require.Less(t, time.Duration(store.totalTimeout.Load()), goRedisReadTimeout)
}

func TestBudgetCountsTimeBetweenStalls(t *testing.T) {
	newBudget := func(duration time.Duration) *stallBudget {
		return &stallBudget{readTimeout: goRedisReadTimeout, startedAt: time.Now().Add(-duration)}
	}
	require.GreaterOrEqual(t, newBudget(time.Minute).getMaxTimeout(), 3*time.Second, "a long pipeline without a timeout continues")

	timedOut := newBudget(goRedisReadTimeout)
	timedOut.recordError(clientapi.ErrUnavailable, time.Now().Add(-minStallTime))

	require.Less(t, timedOut.getMaxTimeout(), minStallTime)
}

// newSlowPipeline returns a connection whose pipeline has taken roundCount rounds of successful calls with the given latency.
func newSlowPipeline(roundCount int, latency time.Duration) *connection {
	c := new(connection)
	c.pipeline.stalls = stallBudget{readTimeout: goRedisReadTimeout, startedAt: time.Now().Add(-time.Duration(roundCount) * latency)}
	for range roundCount {
		c.stalledAt = time.Now().Add(-latency)
		c.recordStall(&call{startedAt: c.stalledAt})
	}
	return c
}

func TestTimeoutExceedsLatencyOfPipelineThatMakesProgress(t *testing.T) {
	for _, latency := range []time.Duration{200 * time.Millisecond, 1500 * time.Millisecond} {
		for roundCount := range 30 {
			require.Greater(t, newSlowPipeline(roundCount, latency).pipeline.stalls.getMaxTimeout(), 2*latency, "after %d rounds", roundCount)
		}
	}
}

func TestBlockedCallAfterSlowCallEndsBeforeReadTimeout(t *testing.T) {
	const latency = 2 * time.Second
	timeout := newSlowPipeline(1, latency).pipeline.stalls.getMaxTimeout()

	knownissue.ExpectFailure(t, "K455", func(t knownissue.T) { require.Less(t, latency+timeout, goRedisReadTimeout) })
}

func TestLaterPieceOfGoRedisPipelineKeepsBudget(t *testing.T) {
	t.Parallel()
	client, store := connectGoRedis(t, "9.24.0")
	blocked := encodeCommand("GET", blockedKey)
	client.sendRaw(blocked + blocked[:5])
	require.Equal(t, errorReply(retryPrefix), client.receiveReply())
	time.Sleep(minStallTime) // lets the server find the socket empty

	client.sendRaw(blocked[5:])

	require.Equal(t, errorReply(retryPrefix), client.receiveReply())
	require.Less(t, time.Duration(store.totalTimeout.Load()), goRedisReadTimeout)
}

func TestOnlyLargePipelineWithTimeoutContinuesAfterItsReplies(t *testing.T) {
	mayContinue := func(inputBytes int, hasTimedOut bool, duration time.Duration) bool {
		c := new(connection)
		c.pipeline.stalls = stallBudget{readTimeout: time.Hour, startedAt: time.Now().Add(-duration), inputBytes: inputBytes, hasTimedOut: hasTimedOut}
		return c.mayContinuePipeline(false)
	}
	require.True(t, mayContinue(minSplitBytes, true, 0))
	require.False(t, mayContinue(minSplitBytes-1, true, 0))
	require.False(t, mayContinue(minSplitBytes, false, 0))
	require.False(t, mayContinue(minSplitBytes, true, time.Hour))
}

// connectSocket returns both ends of a Unix socket, whose writes are readable at once.
func connectSocket(t *testing.T) (*testClient, *socket) {
	listener, err := net.Listen("unix", createSocketPath(t))
	require.NoError(t, err)
	defer listener.Close()
	client := dialAddress(t, "unix", listener.Addr().String())
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { accepted.Close() })
	socket, err := newSocket(accepted, DefaultMaxOutputBytes, newBudget(&Config{MaxMemoryBytes: DefaultMaxMemoryBytes}, new(atomic.Int64)))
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

	client.sendRaw("a")
	socket.readAhead()
	client.sendRaw("bc")

	require.Equal(t, []uint64{0, 1, 1}, []uint64{readByte(), readByte(), readByte()})
}
