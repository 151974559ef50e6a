package resp

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/runtime/node"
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

const blockedKey = "blocked"

func (s *timeoutRecorder) waitForTimeout(timeout time.Duration) error {
	s.totalTimeout.Add(int64(timeout))
	time.Sleep(timeout)
	return clientapi.ErrUnavailable
}

func (s *timeoutRecorder) Submit(request *node.Request) {
	if request.Key != blockedKey {
		s.Store.Submit(request)
		return
	}
	go func() {
		request.Err = s.waitForTimeout(cmp.Or(request.Timeout, defaultNodeTimeout))
		request.Done(request)
	}()
}

func (s *timeoutRecorder) Count(ctx context.Context) (int, error) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return 0, s.waitForTimeout(time.Until(deadline))
	}
	return 0, s.waitForTimeout(defaultNodeTimeout)
}

const defaultNodeTimeout = 5 * time.Second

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
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := &timeoutRecorder{Store: testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0)}
			client := connectClient(t, serveStore(t, store))
			client.requireReply("CLIENT SETINFO LIB-NAME go-redis(,go1.26)", okReply)
			client.requireReply("CLIENT SETINFO LIB-VER "+test.version, okReply)

			client.sendCommands(append([]string{"INCR counter"}, slices.Repeat([]string{test.blockedCommand}, test.blockedCount)...)...)

			client.receiveReply()
			require.Equal(t, slices.Repeat([]any{errorReply(retryPrefix)}, test.blockedCount), client.receiveElements(int64(test.blockedCount)))
			require.Less(t, time.Duration(store.totalTimeout.Load()), test.readTimeout)
			require.Eventually(t, func() bool { return client.callCommand("SET other value") == okReply }, testcluster.Timeout, testcluster.PollInterval)
		})
	}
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
