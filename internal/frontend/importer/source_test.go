package importer

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func getInfoNumber(t *testing.T, server *testClient, section, name string) (number int64) {
	_, err := fmt.Sscan(serverInfo(server.readText(t.Context(), "INFO", section)).getField(name), &number)
	require.NoError(t, err)
	return number
}

// limitMemory makes the server evict keys once it uses freeBytes more than now.
func limitMemory(t *testing.T, server *testClient, freeBytes int64) {
	usedBytes := getInfoNumber(t, server, "Memory", "used_memory")
	runCommands(t, server, []any{"CONFIG", "SET", "maxmemory-policy", "allkeys-lru", "maxmemory", usedBytes + freeBytes})
}

func writeStrings(t *testing.T, server *testClient, keyCount int) {
	var commands [][]any
	for index := range keyCount {
		commands = append(commands, []any{"SET", fmt.Sprint("key:", index), index})
	}
	runCommands(t, server, commands...)
}

// importWithEvent runs event once, after the first page of keys.
func importWithEvent(t *testing.T, source *Source, event func()) (Report, error) {
	runOnce := sync.OnceFunc(event)
	return Import(t.Context(), source, "*", backuptest.Connect(t, startTarget(t)), func(string, int64, int64) { runOnce() })
}

func TestImportEvictsNothingFromNearlyFullSource(t *testing.T) {
	t.Parallel()
	const hashCount = 400
	for name, arguments := range map[string][]string{"with MEMORY": nil, "without MEMORY": {"--rename-command", "MEMORY", ""}} {
		t.Run(name, func(t *testing.T) {
			server := startValkey(t, arguments...)
			for index := range hashCount {
				runCommands(t, server, buildHash(fmt.Sprint("hash:", index), 64, 1000))
			}
			limitMemory(t, server, 2<<20)
			report, err := runImport(t, newConfig(server), "*", startTarget(t))
			require.NoError(t, err)
			require.Zero(t, getInfoNumber(t, server, "Stats", "evicted_keys"))
			require.EqualValues(t, hashCount, report.WrittenCount)
		})
	}
}

func TestImportReadsNothingThatExceedsFreeMemoryOfSource(t *testing.T) {
	t.Parallel()
	server, target := startValkey(t), startTarget(t)
	runCommands(t, server, buildHash("large", 900, 1000), buildHash("small", 1, 1))
	limitMemory(t, server, 2<<20)
	report, err := runImport(t, newConfig(server), "*", target)
	require.NoError(t, err)
	require.EqualValues(t, 1, report.WrittenCount)
	require.EqualValues(t, 1, report.Skipped["too large for the free memory of the source"].Count)

	limitMemory(t, server, 512<<10)
	_, err = runImport(t, newConfig(server), "*", target)
	require.ErrorContains(t, err, "would evict keys")
	require.Zero(t, getInfoNumber(t, server, "Stats", "evicted_keys"))
}

func TestImportFailsIfSourceEvicts(t *testing.T) {
	t.Parallel()
	server := startValkey(t)
	writeStrings(t, server, 20_000)
	source, err := NewSource(newConfig(server))
	require.NoError(t, err)
	_, err = importWithEvent(t, source, func() { limitMemory(t, server, -500_000) })
	require.ErrorContains(t, err, "the source evicted")
}

func TestImportAfterFailoverOfSource(t *testing.T) {
	t.Parallel()
	const keyCount = 10_000
	importWithFailover := func(successorKeyCount int) (Report, error) {
		first, successor := startValkey(t), startValkey(t)
		writeStrings(t, first, keyCount)
		writeStrings(t, successor, successorKeyCount)
		source, err := NewSource(newConfig(first))
		require.NoError(t, err)
		var primary atomic.Pointer[testClient]
		primary.Store(first)
		source.options.DialCtxFn = func(ctx context.Context, _ string, dialer *net.Dialer, _ *tls.Config) (net.Conn, error) {
			return dialer.DialContext(ctx, "tcp", primary.Load().address)
		}
		return importWithEvent(t, source, func() {
			primary.Store(successor)
			runCommands(t, first, []any{"CLIENT", "KILL", "TYPE", "normal"})
		})
	}
	report, err := importWithFailover(keyCount)
	require.NoError(t, err)
	require.EqualValues(t, keyCount, report.WrittenCount)
	require.Zero(t, report.ExistingCount)

	_, err = importWithFailover(0)
	require.ErrorContains(t, err, "has 0 keys instead of 10000")
}

func TestImportRefusesClusterThatIsResharding(t *testing.T) {
	t.Parallel()
	servers := startValkeyCluster(t)
	runCommands(t, servers[0], []any{"CLUSTER", "SETSLOT", 0, "MIGRATING", servers[1].readText(t.Context(), "CLUSTER", "MYID")})
	_, err := runImport(t, newConfig(servers[2]), "*", startTarget(t))
	require.ErrorContains(t, err, "is moving a slot")
}

func TestImportRefusesDisconnectedReplica(t *testing.T) {
	t.Parallel()
	// The replica lacks the password of its primary, so it never synchronizes.
	replica := startValkey(t, "--replicaof", "127.0.0.1", getPort(startValkey(t).address))
	_, err := runImport(t, newConfig(replica), "*", startTarget(t))
	require.ErrorContains(t, err, "not connected to its primary")
}

func TestRepeatedImportAddsKeysWithoutContents(t *testing.T) {
	t.Parallel()
	ctx, server, target := t.Context(), startValkey(t), startTarget(t)
	runCommands(t, server, []any{"MSET", "expired", "value", "deleted", "value", "locked", "value", "acquired", "value"})
	require.NoError(t, target.Set(ctx, "expired", "older"))
	require.NoError(t, target.Set(ctx, "deleted", "older"))
	_, err := target.Expire(ctx, "expired", time.Millisecond)
	require.NoError(t, err)
	_, err = target.Delete(ctx, "deleted")
	require.NoError(t, err)
	_, err = target.Acquire(ctx, "acquired")
	require.NoError(t, err)
	_, err = target.Lock(ctx, "locked", "lock", "holder", time.Hour)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return !getRecord(t, target, "expired").Exists() }, testcluster.Timeout, testcluster.PollInterval)

	report, err := runImport(t, newConfig(server), "*", target)
	require.NoError(t, err)
	require.EqualValues(t, 4, report.WrittenCount)
	for _, key := range []string{"expired", "deleted", "locked", "acquired"} {
		require.Equal(t, "value", getRecord(t, target, key).Value(), key)
	}
	_, err = target.Lock(ctx, "locked", "lock", "other holder", time.Hour)
	require.ErrorContains(t, err, "holder")
}
