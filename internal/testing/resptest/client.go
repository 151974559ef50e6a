// Package resptest is a Redis client for tests, which shows the exact type of every reply.
package resptest

import (
	"bufio"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// The reply types that have no natural Go type. A bulk string is a string, an
// integer an int64, an array a []any and a RESP3 or bulk null is nil.
type (
	// StatusReply is a simple string.
	StatusReply string
	// ErrorReply is the text of an error.
	ErrorReply string
	// NullArray is the null array of RESP2.
	NullArray struct{}
	// MapReply has the keys and values of a map in turn.
	MapReply []any
)

// OKReply is the reply of a command that only succeeds.
const OKReply = StatusReply("OK")

// CreateSocketPath returns a path that is short enough for a Unix socket.
func CreateSocketPath(t testing.TB) string {
	t.Helper()
	directory, err := os.MkdirTemp("", "resp")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return filepath.Join(directory, "socket")
}

// SkipIfMissing skips a test whose dependency is missing, except in CI.
func SkipIfMissing(t testing.TB, dependency string, err error) {
	t.Helper()
	if err != nil && os.Getenv("CI") != "true" {
		t.Skipf("%s is not installed: %v", dependency, err)
	}
	require.NoError(t, err, "CI must install %s", dependency)
}

// FindProgram returns the path of a program, or calls SkipIfMissing.
func FindProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	SkipIfMissing(t, name, err)
	return path
}

// Client is a Redis client that shows the exact type of every reply.
type Client struct {
	net.Conn
	T      testing.TB
	Reader *bufio.Reader
	// needsEmptyLine is set until the first write of a dialed client.
	needsEmptyLine bool
}

// ConnectClient connects to the TCP address of server.
func ConnectClient(t testing.TB, server interface{ Address() string }) *Client {
	return DialAddress(t, "tcp", server.Address())
}

// DialAddress returns a client that closes with the test.
func DialAddress(t testing.TB, network, address string) *Client {
	t.Helper()
	dialed, err := net.Dial(network, address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = dialed.Close() })
	return &Client{Conn: dialed, T: t, Reader: bufio.NewReader(dialed), needsEmptyLine: true}
}

// EncodeCommand returns a command as an array of bulk strings.
func EncodeCommand(arguments ...string) string {
	var encoded codec.Writer
	encoded.WriteBulkArray(arguments...)
	return string(encoded.Buffer)
}

var upperCaseCommandPattern = regexp.MustCompile(`^\*\d+\r\n\$\d+\r\n[A-Z]`)

// SendRaw sends data in one write. An empty line precedes a first command in upper case, so that the server
// does not take the client for go-redis 8, whose time limits would make tests fail on a busy machine.
func (c *Client) SendRaw(data string) {
	c.T.Helper()
	require.NoError(c.T, c.SetDeadline(time.Now().Add(testcluster.Timeout)))
	if c.needsEmptyLine && upperCaseCommandPattern.MatchString(data) {
		data = "\r\n" + data
	}
	c.needsEmptyLine = false
	_, err := io.WriteString(c, data)
	require.NoError(c.T, err)
}

// SendCommands sends commands, whose arguments are separated by spaces, in one write.
func (c *Client) SendCommands(commands ...string) {
	c.T.Helper()
	var encoded strings.Builder
	for _, line := range commands {
		encoded.WriteString(EncodeCommand(c.resolveRequestIDs(strings.Split(line, " "))...))
	}
	c.SendRaw(encoded.String())
}

// resolveRequestIDs replaces each short name that follows ROAM.ONCE with its request id.
func (c *Client) resolveRequestIDs(arguments []string) []string {
	const maxNameBytes = 64
	for index := 1; index < len(arguments); index++ {
		if name := arguments[index]; arguments[index-1] == "ROAM.ONCE" && name != "" && len(name) <= maxNameBytes && !strings.HasPrefix(name, "once@") {
			arguments[index] = testcluster.GetRequestID(c.T, name).String()
		}
	}
	return arguments
}

// CloseOutput half-closes the connection.
func (c *Client) CloseOutput() {
	c.T.Helper()
	require.NoError(c.T, c.Conn.(interface{ CloseWrite() error }).CloseWrite())
}

// CallCommand sends one command and returns its reply.
func (c *Client) CallCommand(line string) any {
	c.T.Helper()
	c.SendCommands(line)
	return c.ReceiveReply()
}

// RequireReply calls a command, which must return expected.
func (c *Client) RequireReply(line string, expected any) {
	c.T.Helper()
	require.Equal(c.T, expected, c.CallCommand(line), line)
}

// RequireError calls a command, which must fail with prefix.
func (c *Client) RequireError(line, prefix string) {
	c.T.Helper()
	RequireErrorReply(c.T, c.CallCommand(line), prefix)
}

// RequireErrorReply requires an error that starts with prefix.
func RequireErrorReply(t testing.TB, reply any, prefix string) {
	t.Helper()
	text, _ := reply.(ErrorReply)
	require.True(t, strings.HasPrefix(string(text), prefix), "expected the error %q, got %#v", prefix, reply)
}

// CallForString returns the bulk string reply of a command, such as a token.
func (c *Client) CallForString(line string) string {
	c.T.Helper()
	reply := c.CallCommand(line)
	require.IsType(c.T, "", reply, "%s: %v", line, reply)
	return reply.(string)
}

// RunTransaction sends commands between MULTI and EXEC, and returns the reply of EXEC.
func (c *Client) RunTransaction(commands ...string) any {
	c.T.Helper()
	c.RequireReply("MULTI", OKReply)
	for _, line := range commands {
		c.RequireReply(line, StatusReply("QUEUED"))
	}
	return c.CallCommand("EXEC")
}

// RequireClosed requires the end of the replies.
func (c *Client) RequireClosed() {
	c.T.Helper()
	_, err := c.Reader.ReadByte()
	require.ErrorIs(c.T, err, io.EOF)
}

// ReceiveReply gives each reply of a pipeline its own timeout.
func (c *Client) ReceiveReply() any {
	c.T.Helper()
	if c.Conn != nil {
		require.NoError(c.T, c.SetDeadline(time.Now().Add(testcluster.Timeout)))
	}
	line, err := c.Reader.ReadString('\n')
	require.NoError(c.T, err)
	text := strings.TrimSuffix(line[1:], codec.LineEnd)
	switch line[0] {
	case '+':
		return StatusReply(text)
	case '-':
		return ErrorReply(text)
	case '_':
		return nil
	}
	number, err := strconv.ParseInt(text, 10, 64)
	require.NoError(c.T, err)
	switch {
	case line[0] == ':':
		return number
	case line == "$-1\r\n":
		return nil
	case line == "*-1\r\n":
		return NullArray{}
	case line[0] == '*':
		return c.ReceiveElements(number)
	case line[0] == '%':
		return MapReply(c.ReceiveElements(2 * number))
	}
	require.Contains(c.T, "$=", line[:1])
	value := make([]byte, number+2)
	_, err = io.ReadFull(c.Reader, value)
	require.NoError(c.T, err)
	return string(value[:number])
}

// ReceiveElements returns the next count replies.
func (c *Client) ReceiveElements(count int64) []any {
	elements := make([]any, count)
	for index := range elements {
		elements[index] = c.ReceiveReply()
	}
	return elements
}

// WaitForHolder waits until the node with that name holds "key", or with nil until none does.
func (c *Client) WaitForHolder(expected any) {
	c.T.Helper()
	const holderIndex = 11
	for deadline := time.Now().Add(testcluster.Timeout); ; time.Sleep(testcluster.PollInterval) {
		if location, isArray := c.CallCommand("ROAM.LOCATE key").([]any); isArray && location[holderIndex] == expected {
			return
		}
		require.True(c.T, time.Now().Before(deadline), "the holder is not %v", expected)
	}
}

// WaitForReply repeats a command until it has the expected reply.
func (c *Client) WaitForReply(line string, expected any) {
	c.T.Helper()
	deadline := time.Now().Add(testcluster.Timeout)
	for ticks := time.Tick(testcluster.PollInterval); c.CallCommand(line) != expected; <-ticks {
		require.True(c.T, time.Now().Before(deadline), "%s never returned %v", line, expected)
	}
}
