package importer

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/backup"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func startTarget(t *testing.T) *roamkv.Node {
	return testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
}

func newConfig(server *testClient) SourceConfig {
	return SourceConfig{URL: "redis://" + server.address, Password: testPassword, Timeout: testcluster.Timeout}
}

func runImport(t *testing.T, config SourceConfig, pattern string, target *roamkv.Node) (Report, error) {
	source, err := NewSource(config)
	require.NoError(t, err)
	return Import(t.Context(), source, pattern, backuptest.Connect(t, target), backuptest.IgnoreProgress)
}

func getRecord(t *testing.T, reader *roamkv.Node, key string) roamkv.Record {
	stored, err := reader.Get(t.Context(), key)
	require.NoError(t, err)
	return stored
}

func runCommands(t *testing.T, client *testClient, commands ...[]any) {
	require.NoError(t, client.sendCommands(t.Context(), commands...))
}

func buildHash(key string, fieldCount, valueBytes int) []any {
	command := []any{"HSET", key}
	for index := range fieldCount {
		command = append(command, index, strings.Repeat("x", valueBytes))
	}
	return command
}

func TestImportCopiesStringsAndHashesAndReportsTheRest(t *testing.T) {
	t.Parallel()
	server, target := startValkey(t), startTarget(t)
	expiresAt, distantExpiry, longKey := time.Now().Add(time.Hour), time.Now().AddDate(1000, 0, 0), strings.Repeat("k", 2000)
	runCommands(t, server,
		[]any{"SET", "binary\x00\xff", "\x00\xff"},
		[]any{"SET", "empty", ""},
		[]any{"SET", "expiring", "value", "PXAT", expiresAt.UnixMilli()},
		[]any{"SET", "distant", "value", "PXAT", distantExpiry.UnixMilli()},
		[]any{"HSET", "hash", "user", "zoë", "empty", ""},
		[]any{"PEXPIREAT", "hash", expiresAt.UnixMilli()},
		buildHash("many fields", 3000, 1),
		[]any{"SET", "existing", "older"},
		[]any{"RPUSH", "list", "a"},
		[]any{"ZADD", "sorted", 1, "a"},
		[]any{"SET", longKey, "value"},
		[]any{"SETRANGE", "above the node's limit", 2 << 20, "x"},
		[]any{"SETRANGE", "above any limit", 5 << 20, "x"},
		buildHash("many large fields", 5000, 1000),
		buildHash("few large fields", 5, 1<<20),
	)
	require.NoError(t, target.Set(t.Context(), "existing", "newer"))

	report, err := runImport(t, newConfig(server), "*", target)
	require.NoError(t, err)
	require.ElementsMatch(t, []admin.Text{admin.Text(longKey[:128]), "above the node's limit", "above any limit", "many large fields", "few large fields"},
		report.Skipped[ReasonTooLarge].ExampleKeys)
	require.EqualValues(t, 5, report.Skipped[ReasonTooLarge].Count)
	delete(report.Skipped, ReasonTooLarge)
	require.Equal(t, Report{WrittenCount: 6, ExistingCount: 1, Skipped: map[string]backup.Skipped{
		ReasonDifferent: {Count: 1, ExampleKeys: []admin.Text{"existing"}},
		"type list":     {Count: 1, ExampleKeys: []admin.Text{"list"}},
		"type zset":     {Count: 1, ExampleKeys: []admin.Text{"sorted"}},
	}}, report)

	require.Equal(t, "\x00\xff", getRecord(t, target, "binary\x00\xff").Value())
	require.True(t, getRecord(t, target, "empty").Exists())
	require.Zero(t, getRecord(t, target, "empty").ExpiresAt())
	require.Equal(t, "newer", getRecord(t, target, "existing").Value())
	require.Equal(t, map[string]string{"user": "zoë", "empty": ""}, maps.Collect(getRecord(t, target, "hash").Fields()))
	require.Equal(t, 3000, getRecord(t, target, "many fields").FieldCount())
	for key, expected := range map[string]time.Time{"expiring": expiresAt, "hash": expiresAt, "distant": distantExpiry} {
		require.WithinRange(t, getRecord(t, target, key).ExpiresAt(), expected.Add(-testcluster.Timeout), expected, key)
	}
}

func TestImportSkipsHashWithFieldExpiry(t *testing.T) {
	t.Parallel()
	server := startValkey(t)
	runCommands(t, server, buildHash("hash", 2, 1))
	if err := server.sendCommands(t.Context(), []any{"HEXPIRE", "hash", 3600, "FIELDS", 1, "1"}); err != nil {
		t.Skipf("this valkey-server has no field expiry: %v", err)
	}
	report, err := runImport(t, newConfig(server), "*", startTarget(t))
	require.NoError(t, err)
	require.Equal(t, Report{Skipped: map[string]backup.Skipped{ReasonFieldExpiry: {Count: 1, ExampleKeys: []admin.Text{"hash"}}}}, report)
}

func TestImportFromServerWithoutFieldExpiry(t *testing.T) {
	t.Parallel()
	var arguments []string
	if startValkey(t).sendCommands(t.Context(), []any{"HPTTL", "hash", "FIELDS", 1, "field"}) == nil {
		arguments = []string{"--rename-command", "HPTTL", ""}
	}
	server := startValkey(t, arguments...)
	runCommands(t, server, buildHash("first", 2, 1), buildHash("second", 2, 1))
	report, err := runImport(t, newConfig(server), "*", startTarget(t))
	require.NoError(t, err)
	require.EqualValues(t, 2, report.WrittenCount)
}

func TestImportFromCluster(t *testing.T) {
	t.Parallel()
	const pairCount = 1500
	servers, target := startValkeyCluster(t), testcluster.Start(t, testcluster.Options{}).Node(0)
	cluster := connectClient(t, servers[0].address, true)
	var commands [][]any
	for index := range pairCount {
		commands = append(commands, []any{"SET", fmt.Sprint("string:", index), index}, []any{"HSET", fmt.Sprint("hash:", index), "index", index})
	}
	runCommands(t, cluster, commands...)

	for _, server := range servers {
		runCommands(t, server, []any{"ACL", "SETUSER", "reader", "on", ">" + testPassword, "~*", "+@read", "+@connection", "+info", "+cluster|slots"})
	}
	config := newConfig(servers[1])
	config.URL = "redis://reader@" + servers[1].address
	report, err := runImport(t, config, "*", target)
	require.NoError(t, err)
	expected := Report{WrittenCount: 2 * pairCount, Skipped: map[string]backup.Skipped{}}
	// On a saturated machine the node fails some writes. The import repeats them, and finds the keys of those that were applied.
	stats := node.From(target).Stats()
	mayHaveFailedWrites := stats.Ownership.Timeouts+stats.Ownership.UnknownOutcomes > 0 || stats.Membership.Joins > 1
	if mayHaveFailedWrites && report.HasUnknownOutcome {
		expected.WrittenCount -= report.ExistingCount
		expected.ExistingCount, expected.HasUnknownOutcome = report.ExistingCount, true
	}
	require.Equal(t, expected, report)
	for index := range pairCount {
		require.Equal(t, fmt.Sprint(index), getRecord(t, target, fmt.Sprint("string:", index)).Value())
		require.Equal(t, map[string]string{"index": fmt.Sprint(index)}, maps.Collect(getRecord(t, target, fmt.Sprint("hash:", index)).Fields()))
	}
}

func TestImportSelectsUserDatabaseAndPattern(t *testing.T) {
	t.Parallel()
	server, target := startValkey(t), startTarget(t)
	runCommands(t, server,
		[]any{"ACL", "SETUSER", "reader", "on", ">reader password", "~*", "+@read", "+@connection", "+info"},
		[]any{"ACL", "SETUSER", "restricted", "on", ">reader password", "~*", "+@all", "-get"},
		[]any{"MSET", "session:1", "a", "session:2", "b", "other", "c"},
		[]any{"MOVE", "session:2", 3},
		[]any{"MOVE", "other", 3},
	)
	config := newConfig(server)
	config.URL, config.Password = "redis://restricted@"+server.address, "reader password"
	_, err := runImport(t, config, "*", target)
	require.ErrorContains(t, err, "NOPERM")

	config.URL = "redis://reader@" + server.address + "/3"
	report, err := runImport(t, config, "session:*", target)
	require.NoError(t, err)
	require.EqualValues(t, 1, report.WrittenCount)
	require.Equal(t, "b", getRecord(t, target, "session:2").Value())

	config.Password = "wrong"
	_, err = runImport(t, config, "*", target)
	require.ErrorContains(t, err, "WRONGPASS")
}

func TestImportOverMutualTLS(t *testing.T) {
	t.Parallel()
	certificateFile, keyFile := writeCertificate(t)
	address, target := testcluster.PickAddress(t), startTarget(t)
	server := startValkey(t, "--tls-port", getPort(address), "--tls-cert-file", certificateFile, "--tls-key-file", keyFile, "--tls-ca-cert-file", certificateFile)
	runCommands(t, server, []any{"SET", "key", "value"})
	config := newConfig(server)
	config.URL, config.CertificateFile, config.KeyFile = "rediss://"+address, certificateFile, keyFile
	_, err := runImport(t, config, "*", target)
	require.ErrorContains(t, err, "unknown authority")

	config.AuthorityFile = certificateFile
	_, err = runImport(t, config, "*", target)
	require.NoError(t, err)
	require.Equal(t, "value", getRecord(t, target, "key").Value())
}

func TestNewSourceRefusesInvalidConfig(t *testing.T) {
	for expected, config := range map[string]SourceConfig{
		"must be redis://":       {URL: "127.0.0.1:1"},
		"use a password file":    {URL: "redis://user:secret@127.0.0.1:1"},
		"or rediss:// for TLS":   {URL: "redis://user:secret@127.0.0.1:port"},
		`the source is "first"`:  {URL: "redis://127.0.0.1:1/first"},
		"require a rediss://":    {URL: "redis://127.0.0.1:1", AuthorityFile: "ca.crt"},
		"the client certificate": {URL: "rediss://127.0.0.1:1", KeyFile: "missing.key"},
	} {
		_, err := NewSource(config)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "secret")
	}
}
