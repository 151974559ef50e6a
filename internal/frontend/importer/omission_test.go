package importer

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// observedConn passes each request to onRequest before it is sent.
type observedConn struct {
	net.Conn
	onRequest func(request []byte)
}

func (c observedConn) Write(request []byte) (int, error) {
	c.onRequest(request)
	return c.Conn.Write(request)
}

// newObservedSource connects to the server that getServer returns.
func newObservedSource(t *testing.T, getServer func() *testClient, onRequest func(request []byte)) *Source {
	source, err := NewSource(newConfig(getServer()))
	require.NoError(t, err)
	source.options.DialCtxFn = func(ctx context.Context, _ string, dialer *net.Dialer, _ *tls.Config) (net.Conn, error) {
		conn, err := dialer.DialContext(ctx, "tcp", getServer().address)
		return observedConn{conn, onRequest}, err
	}
	return source
}

func TestImportReadsNoFieldThatExceedsFreeMemoryOfSource(t *testing.T) {
	t.Parallel()
	for name, variant := range map[string]struct {
		smallFieldCount int
		arguments       []string
	}{
		"alone":                     {0, nil},
		"outside the sample":        {50_000, nil},
		"without MEMORY":            {0, []string{"--rename-command", "MEMORY", ""}},
		"among many without MEMORY": {50_000, []string{"--rename-command", "MEMORY", ""}},
	} {
		t.Run(name, func(t *testing.T) {
			const keyCount = 5000
			server := startValkey(t, variant.arguments...)
			writeStrings(t, server, keyCount)
			runCommands(t, server, append(buildHash("hash", variant.smallFieldCount, 1), "large", string(make([]byte, 30<<20))))
			// The connection's buffers would otherwise be freed later, and hide an eviction.
			server.Close()
			server = connectClient(t, server.address, false)
			runCommands(t, server, []any{"CLIENT", "KILL", "TYPE", "normal"})
			limitMemory(t, server, 16<<20)
			sentBefore := getInfoNumber(t, server, "Stats", "total_net_output_bytes")

			report, err := runImport(t, newConfig(server), "*", startTarget(t))

			require.NoError(t, err)
			require.Zero(t, getInfoNumber(t, server, "Stats", "evicted_keys"))
			require.Less(t, getInfoNumber(t, server, "Stats", "total_net_output_bytes")-sentBefore, int64(8<<20))
			require.EqualValues(t, keyCount, report.WrittenCount+report.ExistingCount)
			require.EqualValues(t, 1, report.Skipped[ReasonTooLarge].Count+report.Skipped[ReasonSourceMemory].Count)
		})
	}
}

func TestImportStoresNoFieldThatExpiresWhileItIsRead(t *testing.T) {
	t.Parallel()
	server, target := startValkey(t), startTarget(t)
	runCommands(t, server, buildHash("partly", 2, 1), buildHash("wholly", 1, 1))
	if err := server.sendCommands(t.Context(), []any{"HEXPIRE", "partly", 3600, "FIELDS", 1, "0"}); err != nil {
		t.Skipf("this valkey-server has no field expiry: %v", err)
	}
	source := newObservedSource(t, func() *testClient { return server }, func(request []byte) {
		if bytes.Contains(request, []byte("HPTTL")) {
			assert.NoError(t, server.sendCommands(t.Context(), []any{"HPEXPIRE", "partly", 0, "FIELDS", 1, "0"}, []any{"HPEXPIRE", "wholly", 0, "FIELDS", 1, "0"}))
		}
	})
	report, err := Import(t.Context(), source, "*", backuptest.Connect(t, target), backuptest.IgnoreProgress)
	require.NoError(t, err)
	require.Zero(t, report.WrittenCount)
	require.EqualValues(t, 1, report.ExpiredCount)
	require.EqualValues(t, 1, report.Skipped[ReasonFieldExpiry].Count)
}

func TestImportFindsOpenSlotWithDocumentedPermissions(t *testing.T) {
	t.Parallel()
	servers := startValkeyCluster(t)
	for _, server := range servers {
		runCommands(t, server, []any{"ACL", "SETUSER", "reader", "on", ">" + testPassword, "~session:*", "+@read", "+@connection", "+info", "+cluster|slots"})
	}
	config := newConfig(servers[2])
	config.URL = "redis://reader@" + servers[2].address
	target := startTarget(t)
	_, err := runImport(t, config, "session:*", target)
	require.NoError(t, err)

	runCommands(t, servers[0], []any{"CLUSTER", "SETSLOT", 77, "MIGRATING", servers[1].readText(t.Context(), "CLUSTER", "MYID")})
	_, err = runImport(t, config, "session:*", target)
	require.ErrorContains(t, err, "is moving a slot")
}

// runIDFilter renames the field run_id in the replies of INFO, as a proxy might omit it.
type runIDFilter struct {
	net.Conn
}

func (c runIDFilter) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	copy(buffer, bytes.ReplaceAll(buffer[:count], []byte("run_id:"), []byte("hidden:")))
	return count, err
}

func TestImportAfterFailoverOfSourceWithoutRunID(t *testing.T) {
	t.Parallel()
	const keyCount = 10_000
	first, successor := startValkey(t), startValkey(t)
	writeStrings(t, first, keyCount)
	writeStrings(t, successor, keyCount)
	var primary atomic.Pointer[testClient]
	primary.Store(first)
	var scanCount atomic.Int64
	failOver := sync.OnceFunc(func() {
		primary.Store(successor)
		assert.NoError(t, first.sendCommands(t.Context(), []any{"CLIENT", "KILL", "TYPE", "normal"}))
	})
	source := newObservedSource(t, primary.Load, func(request []byte) {
		if bytes.Contains(request, []byte("\nSCAN")) && scanCount.Add(1) == 8 {
			failOver()
		}
	})
	dial := source.options.DialCtxFn
	source.options.DialCtxFn = func(ctx context.Context, address string, dialer *net.Dialer, config *tls.Config) (net.Conn, error) {
		conn, err := dial(ctx, address, dialer, config)
		return runIDFilter{conn}, err
	}
	target := startTarget(t)

	report, err := Import(t.Context(), source, "*", backuptest.Connect(t, target), backuptest.IgnoreProgress)

	require.NoError(t, err)
	require.EqualValues(t, keyCount, report.WrittenCount+report.ExistingCount)
	require.Equal(t, fmt.Sprint(keyCount-1), getRecord(t, target, fmt.Sprint("key:", keyCount-1)).Value())
}

func TestImportScansLongKeysInPagesThatFitFreeMemoryOfSource(t *testing.T) {
	t.Parallel()
	const keyCount, longKeyCount = 500, 1000
	server := startValkey(t)
	writeStrings(t, server, keyCount)
	for index := range longKeyCount {
		runCommands(t, server, []any{"SET", fmt.Sprintf("%060000d", index), "value"})
	}
	limitMemory(t, server, 16<<20)
	report, err := runImport(t, newConfig(server), "*", startTarget(t))
	require.NoError(t, err)
	require.Zero(t, getInfoNumber(t, server, "Stats", "evicted_keys"))
	require.EqualValues(t, keyCount, report.WrittenCount+report.ExistingCount)
	require.EqualValues(t, longKeyCount, report.Skipped[ReasonTooLarge].Count)
}

func TestImportReportsOtherDatabasesOfCluster(t *testing.T) {
	t.Parallel()
	if !strings.Contains(fmt.Sprint(startValkey(t).sendCommands(t.Context(), []any{"CONFIG", "SET", "cluster-databases", 2})), "immutable") {
		t.Skip("this valkey-server has one database in a cluster")
	}
	server := startValkey(t, "--cluster-enabled", "yes", "--cluster-port", getPort(testcluster.PickAddress(t)), "--cluster-databases", "2")
	runCommands(t, server, []any{"CLUSTER", "ADDSLOTSRANGE", 0, slotCount - 1})
	require.Eventually(t, func() bool {
		return server.sendCommands(t.Context(), []any{"MSET", "{a}1", 1, "{a}2", 2, "{a}3", 3}) == nil
	}, testcluster.Timeout, testcluster.PollInterval)
	runCommands(t, server, []any{"MOVE", "{a}1", 1}, []any{"MOVE", "{a}2", 1})
	report, err := runImport(t, newConfig(server), "*", startTarget(t))
	require.NoError(t, err)
	require.EqualValues(t, 1, report.WrittenCount)
	require.EqualValues(t, 2, report.Skipped["not in database 0 of the cluster"].Count)

	runCommands(t, server, []any{"ACL", "SETUSER", "reader", "on", ">" + testPassword, "~*", "+@read", "+@connection", "+info", "+cluster|slots"})
	config := newConfig(server)
	config.URL = "redis://reader@" + server.address
	for pattern, expectedCount := range map[string]int{"*3": 0, "*[23]": 1} {
		report, err = runImport(t, config, pattern, startTarget(t))
		require.NoError(t, err)
		require.Len(t, report.Skipped, expectedCount, pattern)
		require.EqualValues(t, expectedCount, report.Skipped[ReasonDatabase].Count, pattern)
	}
}

// After a failover of a Redis 7 primary, only the receiver of a slot knows that it is open.
func TestImportRefusesSlotThatOnlyItsReceiverShowsAsOpen(t *testing.T) {
	t.Parallel()
	const key, slot = "b", 3300
	servers := startValkeyCluster(t)
	for _, server := range servers {
		runCommands(t, server, []any{"ACL", "SETUSER", "reader", "on", ">" + testPassword, "~*", "+@read", "+@connection", "+info", "+cluster|slots"})
	}
	receiver := servers[1]
	runCommands(t, receiver, []any{"CLUSTER", "SETSLOT", slot, "IMPORTING", servers[0].readText(t.Context(), "CLUSTER", "MYID")})
	for _, reply := range receiver.DoMulti(t.Context(), receiver.B().Asking().Build(), receiver.B().Set().Key(key).Value("value").Build()) {
		require.NoError(t, reply.Error())
	}
	target := startTarget(t)
	for _, user := range []string{"default", "reader"} {
		config := newConfig(servers[2])
		config.URL = "redis://" + user + "@" + servers[2].address
		_, err := runImport(t, config, "*", target)
		require.ErrorContains(t, err, "is moving a slot", user)
	}
}

func TestImportRefusesSlotThatNewServerReceives(t *testing.T) {
	t.Parallel()
	const key, slot = "b", 3300
	servers, busPort := startValkeyCluster(t), getPort(testcluster.PickAddress(t))
	receiver := startValkey(t, "--cluster-enabled", "yes", "--cluster-port", busPort)
	for _, server := range servers {
		runCommands(t, server, []any{"CLUSTER", "MEET", "127.0.0.1", getPort(receiver.address), busPort})
	}
	receiverID := receiver.readText(t.Context(), "CLUSTER", "MYID")
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		require.Contains(collect, receiver.readText(t.Context(), "CLUSTER", "INFO"), "cluster_state:ok")
		for _, server := range servers {
			require.Regexp(collect, receiverID+` \S+ master `, server.readText(t.Context(), "CLUSTER", "NODES"))
		}
	}, testcluster.Timeout, testcluster.PollInterval)
	for _, server := range append(servers, receiver) {
		runCommands(t, server, []any{"ACL", "SETUSER", "reader", "on", ">" + testPassword, "~*", "+@read", "+@connection", "+info", "+cluster|slots"})
	}
	target := startTarget(t)
	_, err := runImport(t, newConfig(receiver), "*", target)
	require.NoError(t, err, "an empty server without slots is no obstacle")

	runCommands(t, receiver, []any{"CLUSTER", "SETSLOT", slot, "IMPORTING", servers[0].readText(t.Context(), "CLUSTER", "MYID")})
	for _, reply := range receiver.DoMulti(t.Context(), receiver.B().Asking().Build(), receiver.B().Set().Key(key).Value("value").Build()) {
		require.NoError(t, reply.Error())
	}
	for user, server := range map[string]*testClient{"default": servers[2], "reader": receiver} {
		config := newConfig(server)
		config.URL = "redis://" + user + "@" + server.address
		_, err := runImport(t, config, "*", target)
		require.ErrorContains(t, err, receiver.address+" is moving a slot", user)
	}
}

func TestPrimaryWithoutSlotsIsAddressedLikeOthers(t *testing.T) {
	const nodes = `a 10.0.0.1:6379@16379,owner.example myself,master - 0 0 1 connected 0-16383
b 10.0.0.2:6379@16379,new.example master - 0 0 2 connected
c ::1:6380@16380 master - 0 0 3 connected [5-<-a]
d 10.0.0.4:6379@16379,failed.example master,fail - 0 0 4 disconnected
e 10.0.0.5:6379@16379,replica.example slave a 0 0 1 connected
`
	require.Equal(t, []string{"new.example:6379", "[::1]:6380"}, listPrimariesWithoutSlots(nodes, true))
	require.Equal(t, []string{"10.0.0.2:6379", "[::1]:6380"}, listPrimariesWithoutSlots(nodes, false))
}

func TestImportChecksFieldExpiryBesideServerWithoutIt(t *testing.T) {
	t.Parallel()
	if startValkey(t).sendCommands(t.Context(), []any{"HPTTL", "hash", "FIELDS", 1, "field"}) != nil {
		t.Skip("this valkey-server has no field expiry")
	}
	// The slots of these hash tags belong to the first and the last server.
	const plainTag, expiringTag, expiringCount = "{b}", "{a}", 20 * scanPageKeys
	servers := startValkeyCluster(t, "--rename-command", "HPTTL", "")
	runCommands(t, servers[0], buildHash(plainTag, 1, 1))
	var commands [][]any
	for index := range expiringCount {
		key := fmt.Sprint(expiringTag, index)
		commands = append(commands, buildHash(key, 1, 1), []any{"HEXPIRE", key, 3600, "FIELDS", 1, "0"})
	}
	runCommands(t, servers[2], commands...)
	report, err := runImport(t, newConfig(servers[1]), "*", startTarget(t))
	require.NoError(t, err)
	require.EqualValues(t, 1, report.WrittenCount)
	require.EqualValues(t, expiringCount, report.Skipped[ReasonFieldExpiry].Count)
}
