package conn

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/access/accesstest"
	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// startShutdown returns once the server is stopping.
func startShutdown(t *testing.T, server *Server) {
	var shutdown sync.WaitGroup
	shutdown.Go(server.Shutdown)
	t.Cleanup(shutdown.Wait)
	<-server.stopping.Done()
}

// runOnEachTransport gives run a new server of store and a client of it.
func runOnEachTransport(t *testing.T, store Store, config Config, run func(t *testing.T, server *Server, client *resptest.Client)) {
	for _, transport := range []string{"tcp", "tls", "unix"} {
		t.Run(transport, func(t *testing.T) {
			var tlsConfig *tls.Config
			config.Address, config.UnixSocket, config.Access = "127.0.0.1:0", resptest.CreateSocketPath(t), access.Policy{}
			if transport == "tls" {
				tlsConfig = accesstest.WriteCertificate(t, &config.Access)
			}
			server, err := ListenWithCommands(config, store)
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, server.Close()) })
			var client *resptest.Client
			if transport == "unix" {
				client = resptest.DialAddress(t, "unix", config.UnixSocket)
			} else if client = resptest.ConnectClient(t, server); transport == "tls" {
				client.Conn = tls.Client(client.Conn, tlsConfig)
				client.Reader = bufio.NewReader(client.Conn)
			}
			client.RequireReply("PING", resptest.StatusReply("PONG"))
			run(t, server, client)
		})
	}
}

func TestShutdownAwaitsRestOfPipeline(t *testing.T) {
	t.Parallel()
	store := testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0)
	const pieceLength = 200
	for name, partialBytes := range map[string]int{"between commands": 0, "within a command": 5} {
		t.Run(name, func(t *testing.T) {
			runOnEachTransport(t, store, Config{}, func(t *testing.T, server *Server, client *resptest.Client) {
				piece := strings.Repeat(resptest.EncodeCommand("INCR", t.Name()), pieceLength)
				client.SendRaw(piece + piece[:partialBytes])

				startShutdown(t, server)
				time.Sleep(5 * stopPollInterval)
				client.SendRaw(piece[partialBytes:])

				require.Equal(t, int64(2*pieceLength), client.ReceiveElements(2 * pieceLength)[2*pieceLength-1])
				client.RequireClosed()
			})
		})
	}
}

func TestShutdownClosesBusyConnectionBetweenPipelines(t *testing.T) {
	t.Parallel()
	store := testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0)
	observer := resptest.ConnectClient(t, serveStore(t, store))
	for name, length := range map[string]int64{"single commands": 1, "long pipelines": 2000} {
		t.Run(name, func(t *testing.T) {
			runOnEachTransport(t, store, Config{}, func(t *testing.T, server *Server, client *resptest.Client) {
				key, answeredCount := strings.ReplaceAll(t.Name(), " ", ""), int64(0)
				client.RequireReply("PING", resptest.StatusReply("PONG")) // This lifts the time limits of go-redis.
				for ; ; answeredCount += length {
					_, _ = io.WriteString(client, strings.Repeat(resptest.EncodeCommand("INCR", key), int(length))) // after the close, so does the read
					if answeredCount == length {
						startShutdown(t, server)
					}
					if _, err := client.Reader.Peek(1); err != nil {
						break
					}
					replies := client.ReceiveElements(length)
					// On a slow machine, the pipeline that meets the stop can last until the server refuses commands.
					if index := slices.Index(replies, any(resptest.ErrorReply(codec.FormatError(errStopping)))); index >= 0 {
						require.GreaterOrEqual(t, time.Since(server.stoppedAt), refuseCommandsAfter)
						require.LessOrEqual(t, answeredCount, 2*length, "the connection outlasted a pipeline after the stop")
						answeredCount += int64(index)
						client.RequireClosed()
						break
					}
					require.Equal(t, answeredCount+length, replies[length-1])
				}

				observer.RequireReply("INCR "+key, answeredCount+1)
			})
		})
	}
}

func TestShutdownLetsTransactionCommit(t *testing.T) {
	server := startSingleNode(t, Config{})
	client := resptest.ConnectClient(t, server)
	client.RequireReply("WATCH key", resptest.OKReply)

	startShutdown(t, server)

	require.Equal(t, []any{int64(1)}, client.RunTransaction("INCR key"))
	client.RequireClosed()
	_, err := net.Dial("tcp", server.Address())
	require.Error(t, err)
}

func TestShutdownAnswersWaitingCommands(t *testing.T) {
	server := startSingleNode(t, Config{})
	client := resptest.ConnectClient(t, server)
	client.SendCommands("PING", "ROAM.EVENTS 0", "WATCH key", "UNWATCH", "INCR key")
	client.ReceiveReply()

	startShutdown(t, server)

	require.Equal(t, []any{[]any{}, resptest.OKReply, resptest.OKReply, int64(1)}, client.ReceiveElements(4))
	client.RequireClosed()
}

func TestShutdownRefusesRestOfEndlessPipeline(t *testing.T) {
	t.Parallel()
	store := testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0)
	server := serveStore(t, store)
	client, increment := resptest.ConnectClient(t, server), resptest.EncodeCommand("INCR", "key")
	client.SendRaw(increment + increment[:1])
	require.Equal(t, int64(1), client.ReceiveReply())

	startShutdown(t, server)
	time.Sleep(refuseCommandsAfter)
	client.SendRaw(increment[1:] + increment)

	require.Equal(t, slices.Repeat([]any{resptest.ErrorReply(codec.FormatError(errStopping))}, 2), client.ReceiveElements(2))
	client.RequireClosed()
	resptest.ConnectClient(t, serveStore(t, store)).RequireReply("GET key", "1")
}

// Node.js destroys a socket with its unread replies if a write fails, and ioredis then resends their commands.
func TestShutdownAcceptsInputWhileReplyMayBeUnread(t *testing.T) {
	server := startSingleNode(t, Config{})
	client, observer := resptest.ConnectClient(t, server), resptest.ConnectClient(t, server)
	client.SendCommands("INCR key")
	observer.WaitForReply("GET key", "1")
	startShutdown(t, server)
	observer.RequireClosed()

	for range 3 {
		time.Sleep(lingerTimeout / 50)
		client.SendCommands("PING")
	}

	require.Equal(t, int64(1), client.ReceiveReply())
}
