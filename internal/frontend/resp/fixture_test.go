package resp

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// The reply types that have no natural Go type. A bulk string is a string, an
// integer an int64, an array a []any and a RESP3 or bulk null is nil.
type (
	statusReply string
	errorReply  string
	nullArray   struct{}
	mapReply    []any
)

const okReply = statusReply("OK")

// startServer serves the node at index on a free loopback port.
func startServer(t testing.TB, cluster *testcluster.Cluster, index int, config Config) *Server {
	t.Helper()
	config.Address, config.Logger = "127.0.0.1:0", slog.New(slog.NewTextHandler(t.Output(), nil))
	server, err := Listen(config, cluster.Internal(index))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	return server
}

func startSingleNode(t testing.TB, config Config) *Server {
	t.Helper()
	return startServer(t, testcluster.Start(t, testcluster.Options{Nodes: 1}), 0, config)
}

// startThreeNodes returns a cluster and the server of each node.
func startThreeNodes(t testing.TB) (*testcluster.Cluster, []*Server) {
	t.Helper()
	cluster := testcluster.Start(t, testcluster.Options{})
	var servers []*Server
	for index := range cluster.Len() {
		servers = append(servers, startServer(t, cluster, index, Config{}))
	}
	return cluster, servers
}

// createSocketPath returns a path that is short enough for a Unix socket.
func createSocketPath(t testing.TB) string {
	t.Helper()
	directory, err := os.MkdirTemp("", "resp")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return filepath.Join(directory, "socket")
}

// skipIfMissing skips a test whose dependency is missing, except in CI.
func skipIfMissing(t testing.TB, dependency string, err error) {
	t.Helper()
	if err != nil && os.Getenv("CI") != "true" {
		t.Skipf("%s is not installed: %v", dependency, err)
	}
	require.NoError(t, err, "CI must install %s", dependency)
}

func findProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	skipIfMissing(t, name, err)
	return path
}

// testClient is a Redis client that shows the exact type of every reply.
type testClient struct {
	net.Conn
	t      testing.TB
	reader *bufio.Reader
}

func connectClient(t testing.TB, server *Server) *testClient {
	return dialAddress(t, "tcp", server.Address())
}

func dialAddress(t testing.TB, network, address string) *testClient {
	t.Helper()
	dialed, err := net.Dial(network, address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = dialed.Close() })
	return &testClient{Conn: dialed, t: t, reader: bufio.NewReader(dialed)}
}

func encodeCommand(arguments ...string) string {
	var encoded replyWriter
	encoded.writeBulkArray(arguments...)
	return string(encoded.buffer)
}

func (c *testClient) sendRaw(data string) {
	c.t.Helper()
	require.NoError(c.t, c.SetDeadline(time.Now().Add(testcluster.Timeout)))
	_, err := io.WriteString(c, data)
	require.NoError(c.t, err)
}

// sendCommands sends commands, whose arguments are separated by spaces, in one write.
func (c *testClient) sendCommands(commands ...string) {
	c.t.Helper()
	var encoded strings.Builder
	for _, line := range commands {
		encoded.WriteString(encodeCommand(c.resolveRequestIDs(strings.Split(line, " "))...))
	}
	c.sendRaw(encoded.String())
}

// resolveRequestIDs replaces each short name that follows ROAM.ONCE with its request id.
func (c *testClient) resolveRequestIDs(arguments []string) []string {
	const maxNameBytes = 64
	for index := 1; index < len(arguments); index++ {
		if name := arguments[index]; arguments[index-1] == "ROAM.ONCE" && name != "" && len(name) <= maxNameBytes && !strings.HasPrefix(name, "once@") {
			arguments[index] = testcluster.GetRequestID(c.t, name).String()
		}
	}
	return arguments
}

// closeOutput half-closes the connection.
func (c *testClient) closeOutput() {
	c.t.Helper()
	require.NoError(c.t, c.Conn.(interface{ CloseWrite() error }).CloseWrite())
}

func (c *testClient) callCommand(line string) any {
	c.t.Helper()
	c.sendCommands(line)
	return c.receiveReply()
}

func (c *testClient) requireReply(line string, expected any) {
	c.t.Helper()
	require.Equal(c.t, expected, c.callCommand(line), line)
}

func (c *testClient) requireError(line, prefix string) {
	c.t.Helper()
	requireErrorReply(c.t, c.callCommand(line), prefix)
}

func requireErrorReply(t testing.TB, reply any, prefix string) {
	t.Helper()
	text, _ := reply.(errorReply)
	require.True(t, strings.HasPrefix(string(text), prefix), "expected the error %q, got %#v", prefix, reply)
}

// callForString returns the bulk string reply of a command, such as a token.
func (c *testClient) callForString(line string) string {
	c.t.Helper()
	reply := c.callCommand(line)
	require.IsType(c.t, "", reply, "%s: %v", line, reply)
	return reply.(string)
}

// runTransaction sends commands between MULTI and EXEC, and returns the reply of EXEC.
func (c *testClient) runTransaction(commands ...string) any {
	c.t.Helper()
	c.requireReply("MULTI", okReply)
	for _, line := range commands {
		c.requireReply(line, statusReply("QUEUED"))
	}
	return c.callCommand("EXEC")
}

func (c *testClient) requireClosed() {
	c.t.Helper()
	_, err := c.reader.ReadByte()
	require.ErrorIs(c.t, err, io.EOF)
}

// receiveReply gives each reply of a pipeline its own timeout.
func (c *testClient) receiveReply() any {
	c.t.Helper()
	if c.Conn != nil {
		require.NoError(c.t, c.SetDeadline(time.Now().Add(testcluster.Timeout)))
	}
	line, err := c.reader.ReadString('\n')
	require.NoError(c.t, err)
	text := strings.TrimSuffix(line[1:], lineEnd)
	switch line[0] {
	case '+':
		return statusReply(text)
	case '-':
		return errorReply(text)
	case '_':
		return nil
	}
	number, err := strconv.ParseInt(text, 10, 64)
	require.NoError(c.t, err)
	switch {
	case line[0] == ':':
		return number
	case line == "$-1\r\n":
		return nil
	case line == "*-1\r\n":
		return nullArray{}
	case line[0] == '*':
		return c.receiveElements(number)
	case line[0] == '%':
		return mapReply(c.receiveElements(2 * number))
	}
	require.Contains(c.t, "$=", line[:1])
	value := make([]byte, number+2)
	_, err = io.ReadFull(c.reader, value)
	require.NoError(c.t, err)
	return string(value[:number])
}

func (c *testClient) receiveElements(count int64) []any {
	elements := make([]any, count)
	for index := range elements {
		elements[index] = c.receiveReply()
	}
	return elements
}
