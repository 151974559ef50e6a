package resp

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
func runOnEachTransport(t *testing.T, store Store, config Config, run func(t *testing.T, server *Server, client *testClient)) {
	for _, transport := range []string{"tcp", "tls", "unix"} {
		t.Run(transport, func(t *testing.T) {
			var tlsConfig *tls.Config
			config.Address, config.UnixSocket, config.Access = "127.0.0.1:0", createSocketPath(t), access.Policy{}
			if transport == "tls" {
				tlsConfig = accesstest.WriteCertificate(t, &config.Access)
			}
			server, err := Listen(config, store)
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, server.Close()) })
			var client *testClient
			if transport == "unix" {
				client = dialAddress(t, "unix", config.UnixSocket)
			} else if client = connectClient(t, server); transport == "tls" {
				client.Conn = tls.Client(client.Conn, tlsConfig)
				client.reader = bufio.NewReader(client.Conn)
			}
			client.requireReply("PING", statusReply("PONG"))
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
			runOnEachTransport(t, store, Config{}, func(t *testing.T, server *Server, client *testClient) {
				piece := strings.Repeat(encodeCommand("INCR", t.Name()), pieceLength)
				client.sendRaw(piece + piece[:partialBytes])

				startShutdown(t, server)
				time.Sleep(5 * stopPollInterval)
				client.sendRaw(piece[partialBytes:])

				require.Equal(t, int64(2*pieceLength), client.receiveElements(2 * pieceLength)[2*pieceLength-1])
				client.requireClosed()
			})
		})
	}
}

func TestShutdownClosesBusyConnectionBetweenPipelines(t *testing.T) {
	t.Parallel()
	store := testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0)
	observer := connectClient(t, serveStore(t, store))
	for name, length := range map[string]int64{"single commands": 1, "long pipelines": 2000} {
		t.Run(name, func(t *testing.T) {
			runOnEachTransport(t, store, Config{}, func(t *testing.T, server *Server, client *testClient) {
				key, answeredCount := strings.ReplaceAll(t.Name(), " ", ""), int64(0)
				for ; ; answeredCount += length {
					_, _ = io.WriteString(client, strings.Repeat(encodeCommand("INCR", key), int(length))) // after the close, so does the read
					if answeredCount == length {
						startShutdown(t, server)
					}
					if _, err := client.reader.Peek(1); err != nil {
						break
					}
					require.Equal(t, answeredCount+length, client.receiveElements(length)[length-1])
				}

				observer.requireReply("INCR "+key, answeredCount+1)
			})
		})
	}
}

func TestShutdownLetsTransactionCommit(t *testing.T) {
	server := startSingleNode(t, Config{})
	client := connectClient(t, server)
	client.requireReply("WATCH key", okReply)

	startShutdown(t, server)

	require.Equal(t, []any{int64(1)}, client.runTransaction("INCR key"))
	client.requireClosed()
	_, err := net.Dial("tcp", server.Address())
	require.Error(t, err)
}

func TestShutdownAnswersWaitingCommands(t *testing.T) {
	server := startSingleNode(t, Config{})
	client := connectClient(t, server)
	client.sendCommands("PING", "ROAM.EVENTS 0", "WATCH key", "UNWATCH", "INCR key")
	client.receiveReply()

	startShutdown(t, server)

	require.Equal(t, []any{[]any{}, okReply, okReply, int64(1)}, client.receiveElements(4))
	client.requireClosed()
}

func TestShutdownRefusesRestOfEndlessPipeline(t *testing.T) {
	t.Parallel()
	store := testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0)
	server := serveStore(t, store)
	client, increment := connectClient(t, server), encodeCommand("INCR", "key")
	client.sendRaw(increment + increment[:1])
	require.Equal(t, int64(1), client.receiveReply())

	startShutdown(t, server)
	time.Sleep(refuseCommandsAfter)
	client.sendRaw(increment[1:] + increment)

	require.Equal(t, slices.Repeat([]any{errorReply(formatError(errStopping))}, 2), client.receiveElements(2))
	client.requireClosed()
	connectClient(t, serveStore(t, store)).requireReply("GET key", "1")
}
