package main

import (
	"bufio"
	"context"
	"fmt"
	"maps"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
	"github.com/roamkv/roamkv/roamkvtest"
	"github.com/roamkv/roamkv/server"
)

// startGateway serves devices from node, and returns their address.
func startGateway(t *testing.T, node *roamkv.Node) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return serveListener(t, listener, node)
}

func serveListener(t *testing.T, listener net.Listener, node *roamkv.Node) string {
	done := make(chan error)
	go func() { done <- serveDevices(listener, node) }()
	t.Cleanup(func() {
		assert.NoError(t, listener.Close())
		assert.NoError(t, <-done)
	})
	return listener.Addr().String()
}

type device struct {
	t          *testing.T
	connection net.Conn
	lines      *bufio.Scanner
}

func connectDevice(t *testing.T, address string) device {
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(roamkvtest.Timeout)))
	return device{t, connection, bufio.NewScanner(connection)}
}

func (d device) sendCommand(command string) (reply string) {
	_, err := fmt.Fprintln(d.connection, command)
	require.NoError(d.t, err)
	return d.readLine()
}

func (d device) readLine() string {
	require.True(d.t, d.lines.Scan(), "connection ended: %v", d.lines.Err())
	return d.lines.Text()
}

func (d device) requireClosed() {
	require.False(d.t, d.lines.Scan())
	require.NoError(d.t, d.lines.Err())
}

func TestSessionFollowsDeviceThroughMoveAndCrash(t *testing.T) {
	cluster := roamkvtest.Start(t, roamkvtest.Options{})
	var addresses []string
	for index := range cluster.Len() {
		addresses = append(addresses, startGateway(t, cluster.Node(index)))
	}

	first := connectDevice(t, addresses[0])
	require.Equal(t, "WELCOME 0", first.sendCommand("HELLO phone 1"))
	require.Equal(t, "ACK 1", first.sendCommand("SEND a"))

	// The device moves, and its old connection is closed.
	second := connectDevice(t, addresses[1])
	require.Equal(t, "WELCOME 1", second.sendCommand("HELLO phone 2"))
	require.Equal(t, "BYE "+errSessionLost.Error(), first.readLine())
	first.requireClosed()

	// A delayed older connection cannot take the session back.
	delayed := connectDevice(t, addresses[2])
	require.Contains(t, delayed.sendCommand("HELLO phone 1"), "BYE stale generation")
	require.Equal(t, "ACK 2", second.sendCommand("SEND b"))

	// The gateway crashes. The device resumes and repeats its last message.
	cluster.Stop(1)
	third := connectDevice(t, addresses[2])
	require.Equal(t, "WELCOME 2", third.sendCommand("HELLO phone 3"))
	require.Equal(t, "ACK 2", third.sendCommand("SEND b"))
	require.Equal(t, "ACK 3", third.sendCommand("SEND c"))
}

func TestDistinctIDsAreNeverMerged(t *testing.T) {
	address := startGateway(t, roamkvtest.Start(t, roamkvtest.Options{Nodes: 1}).Node(0))
	for _, name := range []string{"m\xe4x", "m\xf6x"} {
		connected := connectDevice(t, address)
		require.Equal(t, "WELCOME 0", connected.sendCommand("HELLO "+name+" 1"))
		for range 2 {
			for index, messageID := range []string{"m\x80", "m\x81", "order\u00a01", "order\u00a02"} {
				require.Equal(t, fmt.Sprint("ACK ", index+1), connected.sendCommand("SEND "+messageID))
			}
		}
		require.Equal(t, "BYE expected SEND message_id", connected.sendCommand("SEND order 1"))
	}
	for _, line := range []string{"HELLO phone 1 2", "HELLO phone 1x", "HELLO phone", ""} {
		require.Equal(t, "BYE expected HELLO device generation", connectDevice(t, address).sendCommand(line))
	}
}

func TestMessageThatEarlierVersionCountedIsAcknowledged(t *testing.T) {
	node := roamkvtest.Start(t, roamkvtest.Options{Nodes: 1}).Node(0)
	earlier, err := node.Acquire(t.Context(), "device:phone")
	require.NoError(t, err)
	_, err = earlier.Increment(t.Context(), "messages", 1, roamkv.WithRequestID("a"))
	require.NoError(t, err)

	connected := connectDevice(t, startGateway(t, node))
	require.Equal(t, "WELCOME 1", connected.sendCommand("HELLO phone 1"))
	require.Equal(t, "ACK 1", connected.sendCommand("SEND a"))
	require.Equal(t, "ACK 2", connected.sendCommand("SEND b"))
	// Only the stored id gives the first count, and outlasts the request id.
	require.Equal(t, "ACK 1", connected.sendCommand("SEND a"))
}

func TestResendsAreAcknowledgedWithTheirCountsBesideEarlierVersion(t *testing.T) {
	handle, err := roamkvtest.Start(t, roamkvtest.Options{Nodes: 1}).Node(0).Acquire(t.Context(), "device:phone")
	require.NoError(t, err)
	countInEarlierVersion := func(messageID string) {
		_, err := handle.Increment(t.Context(), "messages", 1, roamkv.WithRequestID(messageID))
		require.NoError(t, err)
	}
	requireCount := func(messageID string, expected int64) {
		messageCount, err := countMessage(t.Context(), handle, "SEND "+messageID)
		require.NoError(t, err)
		require.Equal(t, expected, messageCount, messageID)
	}

	countInEarlierVersion("a")
	requireCount("b", 2)
	requireCount("a", 2)
	requireCount("b", 2)
	countInEarlierVersion("c")
	countInEarlierVersion("d")
	requireCount("b", 2)
}

// expiredIDSession refuses each request id, as a node does whose first attempt with it failed over 70 s ago.
type expiredIDSession struct{ *roamkv.Handle }

func (s expiredIDSession) Apply(ctx context.Context, changes []roamkv.Change, options ...roamkv.Option) ([]roamkv.Result, error) {
	if len(options) > 0 {
		return nil, roamkv.ErrRequestIDExpired
	}
	return s.Handle.Apply(ctx, changes)
}

func TestMessageWhoseRequestIDHasExpiredCountsOnce(t *testing.T) {
	handle, err := roamkvtest.Start(t, roamkvtest.Options{Nodes: 1}).Node(0).Acquire(t.Context(), "device:phone")
	require.NoError(t, err)

	for range 2 {
		messageCount, err := countMessage(t.Context(), expiredIDSession{handle}, "SEND a")
		require.NoError(t, err)
		require.EqualValues(t, 1, messageCount)
	}
}

// A node also answers ErrRequestIDExpired for a request id that data directory format 2 has stored.
func TestMessageThatFirstReleaseCountedCountsOnce(t *testing.T) {
	handle, err := roamkvtest.Start(t, roamkvtest.Options{Nodes: 1}).Node(0).Acquire(t.Context(), "device:phone")
	require.NoError(t, err)
	_, err = handle.Increment(t.Context(), "messages", 1, roamkv.WithRequestID("a"))
	require.NoError(t, err)

	messageCount, err := countMessage(t.Context(), expiredIDSession{handle}, "SEND a")

	require.NoError(t, err)
	knownissue.ExpectFailure(t, "K720", func(t knownissue.T) { require.EqualValues(t, 1, messageCount) })
}

func TestInvalidUTF8IDThatEarlierVersionCountedCountsOnce(t *testing.T) {
	handle, err := roamkvtest.Start(t, roamkvtest.Options{Nodes: 1}).Node(0).Acquire(t.Context(), "device:phone")
	require.NoError(t, err)
	// An earlier version replaced each invalid byte of the message id.
	_, err = handle.Increment(t.Context(), "messages", 1, roamkv.WithRequestID("m\ufffd"))
	require.NoError(t, err)

	messageCount, err := countMessage(t.Context(), handle, "SEND m\xe4")

	require.NoError(t, err)
	knownissue.ExpectFailure(t, "K781", func(t knownissue.T) { require.EqualValues(t, 1, messageCount) })
}

func TestGatewayRejectsMalformedCommands(t *testing.T) {
	cluster := roamkvtest.Start(t, roamkvtest.Options{Nodes: 1})
	address := startGateway(t, cluster.Node(0))

	require.Equal(t, "BYE expected HELLO device generation", connectDevice(t, address).sendCommand("HI"))

	connected := connectDevice(t, address)
	require.Equal(t, "WELCOME 0", connected.sendCommand("HELLO phone 1"))
	require.Equal(t, "BYE expected SEND message_id", connected.sendCommand("SEND"))
	connected.requireClosed()
}

func TestGatewayServesProbesMetricsAndStatus(t *testing.T) {
	node := roamkvtest.Start(t, roamkvtest.Options{Nodes: 1}).Node(0)
	httpConfig := server.Config{HTTPAddress: roamkvtest.PickAddress(t), NoPassword: true}
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error, 1)
	go func() { done <- serveUntilDrained(ctx, node, httpConfig, "127.0.0.1:0") }()
	for _, path := range []string{"/probe", "/readyz", "/metrics", "/v1/status"} {
		require.Eventually(t, func() bool {
			response, err := http.Get("http://" + httpConfig.HTTPAddress + path)
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		}, roamkvtest.Timeout, roamkvtest.PollInterval, path)
	}
	cancel()
	require.NoError(t, <-done)
}

func TestTruncatedLineIsIgnored(t *testing.T) {
	address := startGateway(t, roamkvtest.Start(t, roamkvtest.Options{Nodes: 1}).Node(0))
	sendTruncated := func(d device, text string) {
		_, err := fmt.Fprint(d.connection, text)
		require.NoError(t, err)
		require.NoError(t, d.connection.(*net.TCPConn).CloseWrite())
	}
	first := connectDevice(t, address)
	require.Equal(t, "WELCOME 0", first.sendCommand("HELLO phone 1"))
	sendTruncated(first, "SEND message-10")
	first.requireClosed()

	second := connectDevice(t, address)
	sendTruncated(second, "HELLO phone 2")
	require.Equal(t, "BYE expected HELLO device generation", second.readLine())
	require.Equal(t, "WELCOME 0", connectDevice(t, address).sendCommand("HELLO phone 21"))
}

func TestMessageCountsOnceAfterItsRequestIDIsForgotten(t *testing.T) {
	const messageCount = maxRememberedIDs + 2
	node := roamkvtest.Start(t, roamkvtest.Options{Nodes: 1}).Node(0)
	address := startGateway(t, node)
	first := connectDevice(t, address)
	require.Equal(t, "WELCOME 0", first.sendCommand("HELLO phone 1"))
	for count := 1; count <= messageCount; count++ {
		require.NoError(t, first.connection.SetDeadline(time.Now().Add(roamkvtest.Timeout)))
		require.Equal(t, fmt.Sprint("ACK ", count), first.sendCommand(fmt.Sprint("SEND m", count)))
	}

	// A copy of the contents has no request ids, like the record itself after a minute.
	record, err := node.Get(t.Context(), "device:phone")
	require.NoError(t, err)
	require.LessOrEqual(t, record.QueueLength(), maxRememberedIDs)
	require.NoError(t, node.SetFields(t.Context(), "device:copy", maps.Collect(record.Fields())))
	for _, entry := range record.QueueAfter(0) {
		_, err := node.Enqueue(t.Context(), "device:copy", entry)
		require.NoError(t, err)
	}
	second := connectDevice(t, address)
	require.Equal(t, fmt.Sprint("WELCOME ", messageCount), second.sendCommand("HELLO copy 1"))
	require.Equal(t, "ACK 3", second.sendCommand("SEND m3"))
	require.Equal(t, fmt.Sprint("ACK ", messageCount), second.sendCommand(fmt.Sprint("SEND m", messageCount)))
	require.Equal(t, fmt.Sprint("ACK ", messageCount+1), second.sendCommand("SEND new"))
}

// failingListener fails its first Accept.
type failingListener struct {
	net.Listener
	hasFailed bool
}

func (l *failingListener) Accept() (net.Conn, error) {
	if !l.hasFailed {
		l.hasFailed = true
		return nil, syscall.EMFILE
	}
	return l.Listener.Accept()
}

func TestAcceptContinuesAfterError(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address := serveListener(t, &failingListener{Listener: listener}, roamkvtest.Start(t, roamkvtest.Options{Nodes: 1}).Node(0))
	require.Equal(t, "WELCOME 0", connectDevice(t, address).sendCommand("HELLO phone 1"))
}
