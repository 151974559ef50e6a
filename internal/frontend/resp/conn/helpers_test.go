package conn

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// ListenWithCommands serves store with the handlers of package command. That package imports this one, so commands_test.go sets it.
var ListenWithCommands func(config Config, store Store) (*Server, error)

// startServer serves the node at index on a free loopback port.
func startServer(t testing.TB, cluster *testcluster.Cluster, index int, config Config) *Server {
	t.Helper()
	config.Address, config.Logger = "127.0.0.1:0", slog.New(slog.NewTextHandler(t.Output(), nil))
	server, err := ListenWithCommands(config, cluster.Internal(index))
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

func serveStore(t *testing.T, store Store) *Server {
	t.Helper()
	server, err := ListenWithCommands(Config{Address: "127.0.0.1:0"}, store)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	return server
}

// submittingStore has no read barrier, so that each read is a call, as one of another node's record is.
type submittingStore struct{ *node.Node }

func (submittingStore) JoinReadRound(string, uint64, node.ReadTicket, []string) node.ReadRound {
	return nil
}

func startSubmittingNode(t *testing.T, config Config) *Server {
	t.Helper()
	config.Address = "127.0.0.1:0"
	server, err := ListenWithCommands(config, submittingStore{testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	return server
}
