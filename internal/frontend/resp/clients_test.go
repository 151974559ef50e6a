package resp

import (
	"bufio"
	"context"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

const clientsDirectory = "testdata/clients"

func serveStore(t *testing.T, store Store) *Server {
	server, err := Listen(Config{Address: "127.0.0.1:0"}, store)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	return server
}

// runProgram runs a client in clientsDirectory and returns its output.
func runProgram(t *testing.T, input, program string, arguments ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*testcluster.Timeout)
	defer cancel()
	client := exec.CommandContext(ctx, program, arguments...)
	client.Dir, client.Stdin = clientsDirectory, strings.NewReader(input)
	output, err := client.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestRedisCLI(t *testing.T) {
	program := resptest.FindProgram(t, "redis-cli")
	_, port, err := net.SplitHostPort(serveStore(t, testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0)).Address())
	require.NoError(t, err)
	runCLI := func(input string, arguments ...string) string {
		return runProgram(t, input, program, append([]string{"-p", port}, arguments...)...)
	}
	token := strings.TrimSpace(runCLI("", "ROAM.ACQUIRE", "device"))
	require.Equal(t, "1\n", runCLI("", "ROAM.FENCED", token, "HINCRBY", "device", "count", "1"))
	require.Equal(t, "OK\nQUEUED\n2\n", runCLI("MULTI\nHINCRBY device count 1\nEXEC\n"))
	require.Equal(t, "count 2\n", runCLI("", "-3", "HGETALL", "device"))
	require.Equal(t, "device\n", runCLI("", "--scan"))
	require.Contains(t, runCLI(strings.Repeat("INCR piped\r\n", 100), "--pipe"), "errors: 0, replies: 100")
}

// TestScriptedClients runs one session with each client library at its default
// settings. Each script takes the addresses of two nodes.
func TestScriptedClients(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	servers := []*Server{serveStore(t, cluster.Internal(0)), serveStore(t, cluster.Internal(1))}
	runScript := func(t *testing.T, interpreter, script string) {
		require.Contains(t, runProgram(t, "", interpreter, script, servers[0].Address(), servers[1].Address()), "passed")
	}
	for library, script := range map[string]string{"redis": "node_redis.js", "ioredis": "ioredis.js"} {
		t.Run(script, func(t *testing.T) {
			_, err := os.Stat(clientsDirectory + "/node_modules/" + library)
			resptest.SkipIfMissing(t, library+" (npm ci in "+clientsDirectory+")", err)
			runScript(t, resptest.FindProgram(t, "node"), script)
		})
	}
	t.Run("redis_py.py", func(t *testing.T) { runScript(t, findPythonWithRedis(t), "redis_py.py") })
}

func findPythonWithRedis(t *testing.T) string {
	python := resptest.FindProgram(t, "python3")
	if exec.Command(python, "-c", "import redis").Run() != nil {
		python = "/usr/bin/python3" // the one that a distribution's python3-redis is for
		resptest.SkipIfMissing(t, "redis-py", exec.Command(python, "-c", "import redis").Run())
	}
	return python
}

// blockedDeviceStore refuses to continue the session of blockedKey until it is asked to continue that of lastKey.
type blockedDeviceStore struct {
	*node.Node
	blockedKey, lastKey string
	isUnblocked         atomic.Bool
}

func (s *blockedDeviceStore) Submit(request *node.Request) {
	isContinuation := request.AsAcquire() != nil && request.AsAcquire().Condition.Token != 0
	if isContinuation && request.Key == s.lastKey {
		s.isUnblocked.Store(true)
	}
	if isContinuation && request.Key == s.blockedKey && !s.isUnblocked.Load() {
		request.Err = clientapi.ErrUnavailable
		request.Done(request)
		return
	}
	s.Node.Submit(request)
}

func TestFailoverScriptContinuesDevicesBehindBlockedKey(t *testing.T) {
	python, cluster := findPythonWithRedis(t), testcluster.Start(t, testcluster.Options{Settings: testcluster.LongLease})
	failing := serveStore(t, cluster.Internal(0))
	remaining := serveStore(t, &blockedDeviceStore{Node: cluster.Internal(1), blockedKey: "stayed:0", lastKey: "stayed:599"})
	runFailoverScript(t, python, failing, remaining)
}

// storeWithEndpoints also lists extraEndpoints.
type storeWithEndpoints struct {
	*node.Node
	extraEndpoints []node.ClientEndpoint
}

func (s storeWithEndpoints) ListClientEndpoints(ctx context.Context) ([]node.ClientEndpoint, error) {
	endpoints, err := s.Node.ListClientEndpoints(ctx)
	return slices.Concat(endpoints, s.extraEndpoints), err
}

func TestFailoverScriptSkipsFrozenNodes(t *testing.T) {
	const frozenCount = 40
	python, cluster := findPythonWithRedis(t), testcluster.Start(t, testcluster.Options{Settings: testcluster.LongLease})
	store := storeWithEndpoints{Node: cluster.Internal(0)}
	for range frozenCount {
		// The kernel accepts connections, and nothing reads them.
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		store.extraEndpoints = append(store.extraEndpoints, node.ClientEndpoint{Address: listener.Addr().String()})
	}
	remaining := serveStore(t, cluster.Internal(1))
	runFailoverScript(t, python, serveStore(t, store), remaining)
}

func runFailoverScript(t *testing.T, python string, failing, remaining *Server) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*testcluster.Timeout)
	defer cancel()
	script := exec.CommandContext(ctx, python, clientsDirectory+"/failover.py", failing.Address(), remaining.Address(), "600")
	script.Stderr = t.Output()
	input, err := script.StdinPipe()
	require.NoError(t, err)
	output, err := script.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, script.Start())
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)

	require.NoError(t, failing.Close())
	require.NoError(t, input.Close())

	require.NoError(t, script.Wait())
}
