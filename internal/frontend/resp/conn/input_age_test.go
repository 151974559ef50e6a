package conn

import (
	"errors"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// pausedStore blocks each connection after its first write until resume, as a pause of the process does.
type pausedStore struct {
	*node.Node
	paused, resumed chan struct{}

	mutex sync.Mutex
	// sentAfter is the latest time from which an acquire has counted its age.
	sentAfter    time.Time
	acquireCount int
}

func startPausedServer(t *testing.T) (*Server, *pausedStore) {
	store := &pausedStore{Node: testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0), paused: make(chan struct{}), resumed: make(chan struct{})}
	return serveStore(t, store), store
}

func (s *pausedStore) Flush() {
	select {
	case s.paused <- struct{}{}:
		<-s.resumed
	case <-s.resumed:
	}
	s.Node.Flush()
}

func (s *pausedStore) Submit(request *node.Request) {
	if isAcquire(request) {
		s.mutex.Lock()
		s.sentAfter = getLaterTime(s.sentAfter, time.Now().Add(-request.AsAcquire().MaxInputAge))
		s.acquireCount++
		s.mutex.Unlock()
	}
	s.Node.Submit(request)
}

// connectPausedClient returns a connection whose next command stays unread until resume.
func (s *pausedStore) connectPausedClient(t *testing.T, server *Server) *resptest.Client {
	client := resptest.ConnectClient(t, server)
	client.SendCommands("DEL absent")
	<-s.paused
	return client
}

func TestAcquiresCarryTheirAgeAfterPause(t *testing.T) {
	t.Parallel()
	server, store := startPausedServer(t)
	server.budget.usedBytes.Add(server.budget.maxBytes / 4) // prevents reading ahead
	// The client stays connected, like one whose close is hidden.
	client := store.connectPausedClient(t, server)
	sentCount := sendLongPipeline(t, client, "ROAM.ACQUIRE")
	time.Sleep(2 * halfCloseTimeout)
	resumedAt := time.Now()

	close(store.resumed)

	client.ReceiveElements(1 + int64(sentCount))
	require.Positive(t, sentCount)
	require.Equal(t, sentCount, store.acquireCount)
	require.Greater(t, resumedAt.Sub(store.sentAfter), halfCloseTimeout)
}

// The client has given up, but a proxy or the network still has its close.
func TestAcquireWithDelayedCloseDoesNotFenceRetry(t *testing.T) {
	t.Parallel()
	server, store := startPausedServer(t)
	abandoned := store.connectPausedClient(t, server)
	abandoned.SendCommands("ROAM.ACQUIRE device", "ROAM.ACQUIRE other")
	time.Sleep(2 * maxPromptReadDelay)
	retrying := resptest.ConnectClient(t, serveStore(t, store.Node))
	token := retrying.CallForString("ROAM.ACQUIRE device")

	close(store.resumed)

	replies := abandoned.ReceiveElements(3)
	resptest.RequireErrorReply(t, replies[1], codec.RetryPrefix)
	require.IsType(t, "", replies[2], "nobody has acquired that record since")
	retrying.RequireReply("ROAM.FENCED "+token+" SET device value", resptest.OKReply)
}

func TestAgeOfAcquireOmitsOnlyShortDelayBeforeFirstRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		firstReadAt := time.Now().Add(-time.Second)
		require.Equal(t, time.Second, arrival{firstReadAt.Add(-pollInterval), firstReadAt}.getAcquireAge())
		require.Equal(t, 2*time.Second, arrival{firstReadAt.Add(-time.Second), firstReadAt}.getAcquireAge())
	})
}

func TestLongPauseDropsCommandsOfClosedConnections(t *testing.T) {
	t.Parallel()
	server, store := startPausedServer(t)
	open, short := store.connectPausedClient(t, server), store.connectPausedClient(t, server)
	open.SendCommands("SET key current")
	short.SendCommands("SET short stale")
	require.NoError(t, short.Close())
	sendLongPipelineAndClose(t, store.connectPausedClient(t, server), "INCR")
	sendLongPipelineAndClose(t, store.connectPausedClient(t, server), "ROAM.ACQUIRE")
	time.Sleep(halfCloseTimeout)

	close(store.resumed)

	require.Equal(t, []any{int64(0), resptest.OKReply}, open.ReceiveElements(2))
	waitForConnectionCount(t, server, 1)
	open.RequireReply("DBSIZE", int64(1))
	require.Zero(t, store.acquireCount)
	requireEmptyBudgetAfterClose(t, server)
}

func TestEmptySocketCountsOnlyWithoutBacklogOfSender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		age := &inputAge{roundTime: minRoundTime, sentAfter: startedAt}
		receiveInput := func(size, count int) {
			for range count {
				time.Sleep(minRoundTime / 4)
				age.recordInput(size)
				age.recordEmptySocket(time.Now())
			}
		}

		receiveInput(backlogBytes, 1)
		receiveInput(backlogBytes/2, 100)
		require.Equal(t, startedAt, age.sentAfter)

		age.recordInput(backlogBytes)
		time.Sleep(time.Second)
		receiveInput(1, 1)
		require.Equal(t, startedAt, age.sentAfter, "the last read of a backlog opens the window")

		receiveInput(backlogBytes/8, 100)
		require.Equal(t, time.Now(), age.sentAfter, "a steady sender has no backlog")

		backlogAt := time.Now()
		receiveInput(maxKernelInputBytes/4, 12)
		require.True(t, age.sentAfter.After(backlogAt), "no kernel holds that much")
		require.GreaterOrEqual(t, time.Since(age.sentAfter), minRoundTime)
	})
}

func TestInputInReceiveBufferIsOlderThanCheckpoint(t *testing.T) {
	const bufferedBytes = 1000
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	require.NoError(t, err)
	defer func() { require.NoError(t, errors.Join(syscall.Close(descriptors[0]), syscall.Close(descriptors[1]))) }()
	_, err = syscall.Write(descriptors[1], make([]byte, bufferedBytes))
	require.NoError(t, err)
	age := &inputAge{descriptor: int32(descriptors[0])}
	age.recordInput(maxKernelInputBytes)
	checkpointAt := age.checkpointAt

	age.recordInput(maxKernelInputBytes + bufferedBytes - 1)
	require.Zero(t, age.sentAfter)
	age.recordInput(1)
	require.Equal(t, checkpointAt, age.sentAfter)
}

func TestBudgetIncludesAnyDelayBeforeRead(t *testing.T) {
	for _, value := range []string{"small", strings.Repeat("x", 2*backlogBytes)} {
		for delay, expectedTimeout := range map[time.Duration]time.Duration{
			0: 3600 * time.Millisecond, 2500 * time.Millisecond: 1600 * time.Millisecond, time.Minute: 0,
		} {
			synctest.Test(t, func(t *testing.T) {
				client := connectInVirtualTime(t, &virtualStore{timeout: defaultNodeTimeout}, "go-redis(read_timeout=5s,go1.26)")
				time.Sleep(time.Minute)

				sendAndDelayRead(client, delay, "SET "+blockedKey+" "+value)

				readAt := time.Now()
				resptest.RequireErrorReply(t, client.ReceiveReply(), codec.RetryPrefix)
				require.InDelta(t, expectedTimeout, time.Since(readAt), float64(2*pollInterval))
				time.Sleep(goRedisReadTimeout)
				client.RequireReply("INCR counter", int64(0))
			})
		}
	}
}

func TestPollerRemovesClosedSockets(t *testing.T) {
	server := startSingleNode(t, Config{})
	resptest.ConnectClient(t, server).RequireReply("PING", resptest.StatusReply("PONG"))

	require.NoError(t, server.Close())

	for range server.poller.sockets.Range {
		require.Fail(t, "a socket is still registered")
	}
}

func BenchmarkPollOfIdleSockets(b *testing.B) {
	server := startSingleNode(b, Config{})
	for range 1000 {
		resptest.ConnectClient(b, server).CallCommand("PING")
	}
	var poller socketPoller
	for age := range server.poller.sockets.Range {
		poller.addSocket(age.(*inputAge))
	}
	for b.Loop() {
		poller.pollSockets()
	}
}
