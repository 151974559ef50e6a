package command

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// testServer is a server with its commands.
type testServer struct {
	*conn.Server
	*Service
}

// serveStore serves store on a free loopback port.
func serveStore(t testing.TB, store Store, config conn.Config) testServer {
	t.Helper()
	config.Address, config.Logger = "127.0.0.1:0", slog.New(slog.NewTextHandler(t.Output(), nil))
	server, err := conn.NewServer(config, store)
	require.NoError(t, err)
	service := NewService(server, store)
	require.NoError(t, server.Listen(service.NewHandler))
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	return testServer{server, service}
}

func startServer(t testing.TB, cluster *testcluster.Cluster, index int, config conn.Config) testServer {
	return serveStore(t, cluster.Internal(index), config)
}

func startSingleNode(t testing.TB, config conn.Config) testServer {
	return startServer(t, testcluster.Start(t, testcluster.Options{Nodes: 1}), 0, config)
}

func startThreeNodes(t testing.TB) (*testcluster.Cluster, []testServer) {
	cluster := testcluster.Start(t, testcluster.Options{})
	return cluster, []testServer{startServer(t, cluster, 0, conn.Config{}), startServer(t, cluster, 1, conn.Config{}), startServer(t, cluster, 2, conn.Config{})}
}
