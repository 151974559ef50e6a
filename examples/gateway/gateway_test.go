package main

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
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
	require.Equal(t, "ACK 1", first.sendCommand("MESSAGE 1"))

	// The device moves, and its old connection is closed.
	second := connectDevice(t, addresses[1])
	require.Equal(t, "WELCOME 1", second.sendCommand("HELLO phone 2"))
	require.Equal(t, "BYE "+errSessionLost.Error(), first.readLine())
	first.requireClosed()

	// A delayed older connection cannot take the session back.
	delayed := connectDevice(t, addresses[2])
	require.Contains(t, delayed.sendCommand("HELLO phone 1"), "BYE stale generation")
	require.Equal(t, "ACK 2", second.sendCommand("MESSAGE 2"))

	// The gateway crashes. The device resumes and repeats its last message.
	cluster.Stop(1)
	third := connectDevice(t, addresses[2])
	require.Equal(t, "WELCOME 2", third.sendCommand("HELLO phone 3"))
	require.Equal(t, "ACK 2", third.sendCommand("MESSAGE 2"))
	require.Equal(t, "ACK 3", third.sendCommand("MESSAGE 3"))
}

func TestDistinctNamesAreNeverMerged(t *testing.T) {
	address := startGateway(t, roamkvtest.Start(t, roamkvtest.Options{Nodes: 1}).Node(0))
	for _, name := range []string{"m\xe4x", "m\xf6x", "m\u00a01", "m\u00a02"} {
		connected := connectDevice(t, address)
		require.Equal(t, "WELCOME 0", connected.sendCommand("HELLO "+name+" 1"))
		require.Equal(t, "ACK 1", connected.sendCommand("MESSAGE 1"))
	}
}

// Every released gateway has stored the count, whatever else it kept of a message.
func TestMessageThatEarlierVersionCountedCountsOnce(t *testing.T) {
	node := roamkvtest.Start(t, roamkvtest.Options{Nodes: 1}).Node(0)
	_, err := node.Increment(t.Context(), "device:phone", "messages", 2000)
	require.NoError(t, err)

	connected := connectDevice(t, startGateway(t, node))
	require.Equal(t, "WELCOME 2000", connected.sendCommand("HELLO phone 1"))
	for _, number := range []string{"1", "2000", "2001", "2001", "2000", "2002"} {
		require.Equal(t, "ACK "+number, connected.sendCommand("MESSAGE "+number))
	}
	record, err := node.Get(t.Context(), "device:phone")
	require.NoError(t, err)
	messageCount, _ := record.Field("messages")
	require.Equal(t, "2002", messageCount)
}

func TestGatewayRejectsMalformedCommands(t *testing.T) {
	address := startGateway(t, roamkvtest.Start(t, roamkvtest.Options{Nodes: 1}).Node(0))
	for _, line := range []string{"HI", "HELLO phone 1 2", "HELLO phone 1x", "HELLO phone", ""} {
		require.Equal(t, "BYE expected HELLO device generation", connectDevice(t, address).sendCommand(line))
	}

	const syntaxError = "BYE expected MESSAGE number"
	for line, expectedReply := range map[string]string{
		"SEND a": syntaxError, "MESSAGE": syntaxError, "MESSAGE 0": syntaxError, "MESSAGE -1": syntaxError, "MESSAGE 1x": syntaxError,
		"MESSAGE 1 2": syntaxError, "MESSAGE 9223372036854775808": syntaxError, "MESSAGE 2": "BYE message number is 2, expected at most 1",
	} {
		connected := connectDevice(t, address)
		require.Equal(t, "WELCOME 0", connected.sendCommand("HELLO phone 1"))
		require.Equal(t, expectedReply, connected.sendCommand(line))
		connected.requireClosed()
	}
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
	sendTruncated(first, "MESSAGE 1")
	first.requireClosed()

	second := connectDevice(t, address)
	sendTruncated(second, "HELLO phone 2")
	require.Equal(t, "BYE expected HELLO device generation", second.readLine())
	require.Equal(t, "WELCOME 0", connectDevice(t, address).sendCommand("HELLO phone 21"))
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
