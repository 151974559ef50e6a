package importer

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// Until the replica joins, the primary does not know its own host.
func TestImportReadsOnlyThePrimaryOfOneShard(t *testing.T) {
	t.Parallel()
	busPort := getPort(testcluster.PickAddress(t))
	primary := startValkey(t, "--cluster-enabled", "yes", "--cluster-port", busPort)
	waitForText := func(server *testClient, expected string, command ...string) {
		require.Eventually(t, func() bool {
			return strings.Contains(server.readText(t.Context(), command...), expected)
		}, testcluster.Timeout, testcluster.PollInterval)
	}
	requireEachKeyOnce := func(server *testClient) {
		report, err := runImport(t, newConfig(server), "*", startTarget(t))
		require.NoError(t, err)
		require.EqualValues(t, 100, report.WrittenCount)
		require.Zero(t, report.ExistingCount)
	}
	runCommands(t, primary, []any{"CLUSTER", "ADDSLOTSRANGE", 0, 16383}, []any{"CONFIG", "SET", "repl-diskless-sync-delay", 0})
	waitForText(primary, "cluster_state:ok", "CLUSTER", "INFO")
	writeStrings(t, primary, 100)
	requireEachKeyOnce(primary)

	replica := startValkey(t, "--cluster-enabled", "yes", "--cluster-port", getPort(testcluster.PickAddress(t)), "--masterauth", testPassword)
	primaryID := primary.readText(t.Context(), "CLUSTER", "MYID")
	runCommands(t, replica, []any{"CLUSTER", "MEET", "127.0.0.1", getPort(primary.address), busPort})
	waitForText(replica, primaryID, "CLUSTER", "NODES")
	runCommands(t, replica, []any{"CLUSTER", "REPLICATE", primaryID})
	waitForText(replica, "master_link_status:up", "INFO", "replication")
	waitForText(replica, "cluster_state:ok", "CLUSTER", "INFO")
	requireEachKeyOnce(replica)
}

func TestImportTimesOutIfSourceStopsAnswering(t *testing.T) {
	t.Parallel()
	server := startValkey(t)
	writeStrings(t, server, 10_000)
	config := newConfig(server)
	config.Timeout = time.Second
	source, err := NewSource(config)
	require.NoError(t, err)
	_, err = importWithEvent(t, source, func() { runCommands(t, server, []any{"CLIENT", "PAUSE", time.Hour.Milliseconds()}) })
	// The client limits a read by the socket's deadline, and the handshake of a new connection by a context.
	require.True(t, errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded), "the error is %v", err)
	require.ErrorContains(t, err, "the source")
}
