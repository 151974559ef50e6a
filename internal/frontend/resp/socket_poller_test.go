package resp

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

// connectInPauseSeries returns a connection that has been idle for the whole series.
func connectInPauseSeries(t *testing.T, latestPauseAge time.Duration) (*testClient, *virtualStore) {
	store := &virtualStore{timeout: defaultNodeTimeout, pauseAge: latestPauseAge, seriesAge: time.Minute, pauseEnds: make(chan struct{})}
	client := connectInVirtualTime(t, store, "go-redis(read_timeout=5s,go1.26)")
	time.Sleep(store.seriesAge)
	return client, store
}

func (s *virtualStore) endPause() {
	s.pauseEnds <- struct{}{}
	synctest.Wait()
}

func TestBudgetIncludesPausesSinceSocketWasLastEmpty(t *testing.T) {
	for name, test := range map[string]struct{ latestPauseAge, waitTime, expectedTimeout time.Duration }{
		"fresh input":    {500 * time.Millisecond, 0, 3200 * time.Millisecond},
		"several pauses": {500 * time.Millisecond, 2500 * time.Millisecond, 1600 * time.Millisecond},
		"exhausted":      {500 * time.Millisecond, 10 * time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client, store := connectInPauseSeries(t, test.latestPauseAge)
				store.endPause()
				socket := client.Conn.(*virtualConn)
				_, err := socket.UnixConn.Write([]byte(encodeCommand("INCR", blockedKey))) // does not wake the reader
				require.NoError(t, err)
				time.Sleep(test.waitTime)
				store.endPause()

				readAt := time.Now()
				socket.peer.readable.Raise()
				requireErrorReply(t, client.receiveReply(), retryPrefix)

				require.Equal(t, test.expectedTimeout, time.Since(readAt))
			})
		})
	}
}

func TestBudgetOfUnpolledSocketIncludesWholePauseSeries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _ := connectInPauseSeries(t, minCountedPause)

		client.requireReply("INCR counter", errorReply(retryPrefix))
		client.requireReply("INCR counter", int64(0))
	})
}

func TestPollerRemovesClosedSocket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, store := connectInPauseSeries(t, minCountedPause)
		server, socket := store.connection.server, store.connection.socket
		_, isRegistered := server.poller.sockets.Load(socket)
		require.True(t, isRegistered)

		require.NoError(t, server.Close())

		_, isRegistered = server.poller.sockets.Load(socket)
		require.False(t, isRegistered)
	})
}

func TestBudgetIncludesPauseSeriesIfPolledInputIsReadAfterResumeWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, store := connectInPauseSeries(t, minCountedPause)
		store.endPause()
		socket := client.Conn.(*virtualConn)
		_, err := socket.UnixConn.Write([]byte(encodeCommand("INCR", blockedKey))) // does not wake the reader
		require.NoError(t, err)
		time.Sleep(1500 * time.Millisecond)
		store.pauseAge, store.seriesAge = 1500*time.Millisecond, 1500*time.Millisecond
		store.endPause()
		time.Sleep(time.Second)
		store.pauseAge, store.seriesAge = 0, 0

		for _, expectedTimeout := range []time.Duration{1600 * time.Millisecond, 3600 * time.Millisecond} {
			readAt := time.Now()
			socket.peer.readable.Raise()
			requireErrorReply(t, client.receiveReply(), retryPrefix)
			require.Equal(t, expectedTimeout, time.Since(readAt))

			time.Sleep(time.Minute)
			client.sendCommands("INCR " + blockedKey) // has not waited in the series
		}
	})
}

func TestBudgetOnUnixSocketIncludesDelayWithoutDetectedPause(t *testing.T) {
	var replyTime time.Duration
	synctest.Test(t, func(t *testing.T) {
		client := connectInVirtualTime(t, &virtualStore{timeout: defaultNodeTimeout}, "go-redis(read_timeout=5s,go1.26)")
		time.Sleep(time.Minute)
		socket, sentAt := client.Conn.(*virtualConn), time.Now()
		_, err := socket.UnixConn.Write([]byte(encodeCommand("INCR", blockedKey))) // does not wake the reader
		require.NoError(t, err)
		time.Sleep(2 * time.Second)

		socket.peer.readable.Raise()
		requireErrorReply(t, client.receiveReply(), retryPrefix)
		replyTime = time.Since(sentAt)
	})

	knownissue.ExpectFailure(t, "K791", func(t knownissue.T) { require.Less(t, replyTime, goRedisReadTimeout) })
}
