package knownissues

import (
	"context"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

type command = []any

// client talks to one node. A failed command returns its error as the reply.
type client struct {
	*redis.Client
	cluster *cluster
}

func (n *node) connect() client {
	connected := redis.NewClient(&redis.Options{
		Addr: n.clientAddress, Protocol: 2, DisableIdentity: true, MaxRetries: -1, ReadTimeout: waitTimeout, WriteTimeout: waitTimeout, PoolSize: 256,
		OnConnect: func(ctx context.Context, connection *redis.Conn) error {
			return connection.Do(ctx, "CLIENT", "SETINFO", "LIB-NAME", "knownissues").Err()
		},
	})
	n.cluster.t.Cleanup(func() { connected.Close() })
	return client{connected, n.cluster}
}

func (c client) attemptPipeline(commands ...command) (replies []any) {
	pipeline := c.Pipeline()
	for _, arguments := range commands {
		pipeline.Do(c.cluster.t.Context(), arguments...)
	}
	results, _ := pipeline.Exec(c.cluster.t.Context()) // each result has its own error
	for _, result := range results {
		reply, err := result.(*redis.Cmd).Result()
		if err != nil && err != redis.Nil { //nolint:errorlint // go-redis does not wrap it
			reply = err
		}
		replies = append(replies, reply)
	}
	return replies
}

func (c client) attemptCommand(arguments ...any) any { return c.attemptPipeline(arguments)[0] }

var retryablePattern = regexp.MustCompile(`^(TRYAGAIN|UNKNOWN)`)

func isError(reply any) bool {
	_, hasFailed := reply.(error)
	return hasFailed
}

func isRetryable(reply any) bool {
	return isError(reply) && retryablePattern.MatchString(fmt.Sprint(reply))
}

// runUntilAnswered repeats each command that fails retryably.
func (c client) runUntilAnswered(commands ...command) (replies []any) {
	c.cluster.t.Helper()
	for batch := range slices.Chunk(commands, 500) {
		for index, reply := range c.attemptPipeline(batch...) {
			c.cluster.waitUntil(fmt.Sprint(batch[index][0], " is answered"), func() bool {
				if isRetryable(reply) {
					reply = c.attemptCommand(batch[index]...)
				}
				return !isRetryable(reply)
			})
			replies = append(replies, reply)
		}
	}
	return replies
}

// runCommands requires every command to succeed in the end.
func (c client) runCommands(commands ...command) []any {
	c.cluster.t.Helper()
	replies := c.runUntilAnswered(commands...)
	if index := slices.IndexFunc(replies, isError); index >= 0 {
		c.cluster.t.Fatalf("%s failed: %v", commands[index][0], replies[index])
	}
	return replies
}

func (c client) runCommand(arguments ...any) any {
	c.cluster.t.Helper()
	return c.runCommands(arguments)[0]
}

// runForEach runs the command name on each key, and returns the replies.
func (c client) runForEach(name string, keys []string, arguments ...any) []any {
	c.cluster.t.Helper()
	return c.runCommands(buildCommands(name, keys, arguments...)...)
}

// listRows runs a command whose reply is nil or a list of lists.
func (c client) listRows(arguments ...any) []command {
	c.cluster.t.Helper()
	return convertRows(c.runCommand(arguments...))
}

// readPage runs a command whose reply is a cursor and a list of lists.
func (c client) readPage(arguments ...any) (cursor any, rows []command) {
	c.cluster.t.Helper()
	reply := c.runCommand(arguments...).([]any)
	return reply[0], convertRows(reply[1])
}

func convertRows(reply any) (rows []command) {
	elements, _ := reply.([]any)
	for _, element := range elements {
		rows = append(rows, element.([]any))
	}
	return rows
}

func buildCommands(name string, keys []string, arguments ...any) (commands []command) {
	for _, key := range keys {
		commands = append(commands, append(command{name, key}, arguments...))
	}
	return commands
}

// sendInline opens a connection and sends one inline command for each line. It reads no reply.
func (n *node) sendInline(lines ...string) net.Conn {
	t := n.cluster.t
	connection, err := net.Dial("tcp", n.clientAddress)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	_, err = connection.Write([]byte(strings.Join(lines, "\r\n") + "\r\n"))
	require.NoError(t, err)
	return connection
}
