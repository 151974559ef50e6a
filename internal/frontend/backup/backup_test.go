package backup_test

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/backup"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// must returns a function that fails the test on an error, and else returns value.
func must[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		require.NoError(t, err)
		return value
	}
}

func createBackup(t *testing.T, source *roamkv.Node, progress backup.Progress) *backup.File {
	path := filepath.Join(t.TempDir(), "backup")
	summary := must(backup.Create(t.Context(), backuptest.Connect(t, source), path, progress))(t)
	require.EqualValues(t, 0o600, must(os.Stat(path))(t).Mode())
	file := must(backup.Open(t.Context(), path, backuptest.IgnoreProgress))(t)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	require.Equal(t, summary, file.Summary)
	return file
}

func restoreBackup(t *testing.T, file *backup.File, target *roamkv.Node) backup.Report {
	return must(file.Restore(t.Context(), backuptest.Connect(t, target), backuptest.IgnoreProgress))(t)
}

// loadRecords writes recordCount strings, and returns them by key.
func loadRecords(t *testing.T, target *roamkv.Node, recordCount, valueBytes int) map[string]string {
	values := map[string]string{}
	must(backup.Load(t.Context(), backuptest.Connect(t, target), "", func(_ context.Context, send func(*bulk.Batch) error) error {
		batch := new(bulk.Batch)
		for index := range recordCount {
			key := fmt.Sprint("device:", index)
			values[key] = fmt.Sprintf("%0*d", valueBytes, index)
			if batch.Add(bulk.Entry{Key: key, Record: record.Record("").WithValue(values[key])}); batch.IsFull() {
				if err := send(batch); err != nil {
					return err
				}
				batch = new(bulk.Batch)
			}
		}
		return send(batch)
	}))(t)
	return values
}

func requireValues(t *testing.T, reader *roamkv.Node, expected map[string]string) {
	values := map[string]string{}
	require.NoError(t, node.From(reader).VisitRecords(t.Context(), "", func(key string, stored record.Record) bool {
		values[key] = stored.Value()
		return true
	}))
	require.Equal(t, len(expected), len(values))
	require.True(t, maps.Equal(expected, values), "some values differ")
}

func TestRestoreKeepsContentsExpiryAndLocks(t *testing.T) {
	t.Parallel()
	ctx, source := t.Context(), testcluster.Start(t, testcluster.Options{Partitions: 70})
	writer, fields := source.Node(0), map[string]string{"user": "zoë", "empty": ""}
	require.NoError(t, writer.Set(ctx, "", ""))
	require.NoError(t, writer.Set(ctx, "binary\x00\xff", "\x00\xff"))
	require.NoError(t, writer.SetFields(ctx, "hash", fields))
	require.NoError(t, writer.SetWithTTL(ctx, "expiring", "value", time.Hour))
	require.NoError(t, writer.Set(ctx, "deleted", "value"))
	must(writer.Delete(ctx, "deleted", testcluster.WithRequestID(t, "keeps the tombstone")))(t)
	locks := map[string]roamkv.Lock{}
	for _, key := range []string{"hash", "only locked", "expired but locked"} {
		locks[key] = must(writer.Lock(ctx, key, "migration", "worker", time.Hour))(t)
	}
	handle := must(writer.Acquire(ctx, "held"))(t)
	require.NoError(t, handle.Set(ctx, "value"))
	must(handle.ExpireWhenIdle(ctx, time.Hour))(t)
	require.NoError(t, writer.SetWithTTL(ctx, "expired", "value", time.Millisecond))
	require.NoError(t, writer.SetWithTTL(ctx, "expired but locked", "value", time.Millisecond))
	<-time.After(2 * time.Millisecond) // the expiry is in real time

	file := createBackup(t, source.Node(1), backuptest.IgnoreProgress)
	require.EqualValues(t, 7, file.Summary.RecordCount)
	require.NoError(t, handle.Set(ctx, "still held"))
	require.Equal(t, source.Config(0).Name, must(writer.Locate(ctx, "hash"))(t).Owner, "a backup must move nothing")

	target := backuptest.StartCluster(t, testcluster.Options{}, file.Summary.FormatID())
	require.Equal(t, backup.Report{WrittenCount: 7}, restoreBackup(t, file, target.Node(0)))
	target.RestartAll()
	reader := target.Node(1)
	getRecord := func(key string) roamkv.Record { return must(reader.Get(ctx, key))(t) }
	requireValues(t, reader, map[string]string{"": "", "binary\x00\xff": "\x00\xff", "hash": "", "expiring": "value", "held": "value"})
	require.Equal(t, fields, maps.Collect(getRecord("hash").Fields()))
	require.Equal(t, must(writer.Get(ctx, "expiring"))(t).ExpiresAt(), getRecord("expiring").ExpiresAt())
	for key, expected := range locks {
		lock, _ := getRecord(key).Lock(expected.Name)
		require.Equal(t, expected, lock, key)
	}
	require.WithinDuration(t, time.Now().Add(time.Hour), getRecord("held").ExpiresAt(), 10*time.Minute)
	must(reader.Acquire(ctx, "held"))(t)
	require.Zero(t, getRecord("held").ExpiresAt(), "a handle must suspend the idle expiry")
}

func TestTokensRiseAboveThoseIssuedAfterTheBackup(t *testing.T) {
	t.Parallel()
	ctx, source := t.Context(), testcluster.Start(t, testcluster.Options{Nodes: 1})
	require.NoError(t, source.Node(0).Set(ctx, "key", "value"))
	file := createBackup(t, source.Node(0), backuptest.IgnoreProgress)
	source.RestartAll() // raises every home term
	oldToken := must(source.Node(0).Acquire(ctx, "key"))(t).Token()
	oldLock := must(source.Node(0).Lock(ctx, "key", "lock", "worker", time.Hour))(t)

	unprepared := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
	_, err := file.Restore(ctx, backuptest.Connect(t, unprepared), backuptest.IgnoreProgress)
	require.ErrorContains(t, err, "roamkv init --restore "+file.Summary.FormatID())
	requireValues(t, unprepared, nil)

	target := backuptest.StartCluster(t, testcluster.Options{Nodes: 1}, file.Summary.FormatID()).Node(0)
	restoreBackup(t, file, target)
	require.Greater(t, must(target.Acquire(ctx, "key"))(t).Token(), oldToken)
	require.Greater(t, must(target.Lock(ctx, "key", "lock", "worker", time.Hour))(t).Token, oldLock.Token)
	require.Greater(t, createBackup(t, target, backuptest.IgnoreProgress).Summary.TokenFloor, file.Summary.TokenFloor)
}

// K1774
func TestClusterThatWasCreatedFirstExceedsTokensOfEarlierRestore(t *testing.T) {
	t.Parallel()
	source := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
	require.NoError(t, source.Set(t.Context(), "key", "value"))
	file := createBackup(t, source, backuptest.IgnoreProgress)
	spare := backuptest.StartCluster(t, testcluster.Options{Nodes: 1}, file.Summary.FormatID()).Node(0)
	waitForNextTerms := func(served *roamkv.Node) {
		highestTerm := node.From(served).Map().FindHighestHomeTerm()
		require.Eventually(t, func() bool {
			now, _ := node.From(spare).GetClusterTime()
			return min(clustermap.Ceiling(0).GetTerm(time.Now()), clustermap.Ceiling(0).GetTerm(now)) > highestTerm
		}, testcluster.Timeout, time.Millisecond)
	}
	waitForNextTerms(spare)
	first := backuptest.StartCluster(t, testcluster.Options{Nodes: 1}, file.Summary.FormatID()).Node(0)
	restoreBackup(t, file, first)
	firstLock := must(first.Lock(t.Context(), "key", "lock", "worker", time.Hour))(t)
	firstToken := must(first.Acquire(t.Context(), "key"))(t).Token()
	waitForNextTerms(first)

	restoreBackup(t, file, spare)
	require.Greater(t, must(spare.Lock(t.Context(), "key", "lock", "worker", time.Hour))(t).Token, firstLock.Token)
	require.Greater(t, must(spare.Acquire(t.Context(), "key"))(t).Token(), firstToken)
}

// K10: the first cluster changes its homes more often than the backup's age allowed.
func TestSecondRestoreOfOldBackupExceedsTokensOfFirst(t *testing.T) {
	t.Parallel()
	id := backup.Summary{TokenFloor: 100 << 40, StartedAt: time.Now().AddDate(0, -6, 0)}.FormatID()
	var lastToken uint64
	for range 2 {
		cluster := backuptest.StartCluster(t, testcluster.Options{Nodes: 1}, id)
		_, err := backup.Load(t.Context(), backuptest.Connect(t, cluster.Node(0)), id, func(context.Context, func(*bulk.Batch) error) error { return nil })
		require.NoError(t, err)
		for range 3 {
			token := must(cluster.Node(0).Acquire(t.Context(), "key"))(t).Token()
			require.Greater(t, token, lastToken)
			lastToken = token
			cluster.RestartAll()
		}
		cluster.StopAll()
	}
}

// requireNoService requires that a client can neither read nor write.
func requireNoService(t *testing.T, served *roamkv.Node) {
	require.NoError(t, served.WaitUntilReady(t.Context()))
	require.False(t, served.IsReady() || served.Status().Ready)
	require.False(t, must(backuptest.Connect(t, served).Client.GetStatus(t.Context()))(t).Self.IsReady)
	for name, call := range map[string]func(context.Context) error{
		"get":     func(ctx context.Context) error { _, err := served.Get(ctx, "device:1"); return err },
		"set":     func(ctx context.Context) error { return served.Set(ctx, "device:1", "newer") },
		"delete":  func(ctx context.Context) error { _, err := served.Delete(ctx, "device:2"); return err },
		"acquire": func(ctx context.Context) error { _, err := served.Acquire(ctx, "device:3"); return err },
		"scan": func(ctx context.Context) error {
			_, err := node.From(served).Scan(ctx, 0, "", node.ScanOptions{WithValues: true})
			return err
		},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		require.ErrorIs(t, call(ctx), roamkv.ErrUnavailable, name)
		cancel()
	}
}

// A purged tombstone looks like a key that was never restored, so clients and the
// restore must never overlap.
func TestClientsAndRestoreExcludeEachOther(t *testing.T) {
	t.Parallel()
	const recordCount = 3000
	ctx, source := t.Context(), testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
	expected := loadRecords(t, source, recordCount, 10)
	file := createBackup(t, source, backuptest.IgnoreProgress)
	target := backuptest.StartCluster(t, testcluster.Options{}, file.Summary.FormatID())

	interrupted, interrupt := context.WithCancel(ctx)
	defer interrupt()
	_, err := file.Restore(interrupted, backuptest.Connect(t, target.Node(0)), func(string, int64, int64) { interrupt() })
	require.ErrorIs(t, err, context.Canceled)
	requireNoService(t, target.Node(0))
	target.RestartAll()
	requireNoService(t, target.Node(1))
	connection := backuptest.Connect(t, target.Node(2))
	_, err = createBackup(t, source, backuptest.IgnoreProgress).Restore(ctx, connection, backuptest.IgnoreProgress)
	require.ErrorContains(t, err, "this cluster awaits backup "+file.Summary.FormatID())
	_, err = connection.Client.WriteBatch(ctx, admin.Destination{}, new(bulk.Batch))
	require.ErrorContains(t, err, "accepts no other writes")

	report := restoreBackup(t, file, target.Node(2))
	require.EqualValues(t, recordCount, report.WrittenCount+report.ExistingCount)
	require.True(t, must(target.Node(1).Delete(ctx, "device:2"))(t))
	delete(expected, "device:2")
	target.RestartAll()
	_, err = file.Restore(ctx, backuptest.Connect(t, target.Node(2)), backuptest.IgnoreProgress)
	require.ErrorContains(t, err, "has finished its restore")
	// A batch that passed the HTTP interface's check before the end is refused too.
	delayed := &bulk.Batch{Entries: []bulk.Entry{{Key: "purged", Record: record.Record("").WithValue("value")}}}
	require.Equal(t, []int{0}, bulk.WriteBatch(target.Internal(2), delayed, bulk.Restore).Failed)
	requireValues(t, target.Node(1), expected)
}

func TestRestoreExceedingTheMemoryLimit(t *testing.T) {
	t.Parallel()
	source := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
	const totalBytes, maxMemoryBytes = 8_000_000, 1 << 20
	recordCount := 4000
	if testing.Short() {
		recordCount = 400 // Under the race detector, thousands of concurrent writes can time out on a busy machine.
	}
	expected := loadRecords(t, source, recordCount, totalBytes/recordCount)
	file := createBackup(t, source, backuptest.IgnoreProgress)
	options := testcluster.Options{Configure: func(config *roamkv.Config) { config.MaxMemoryBytes = maxMemoryBytes }}
	target := backuptest.StartCluster(t, options, file.Summary.FormatID()).Node(0)
	restoreBackup(t, file, target)
	// In an overload the node repeats lookups. A duplicate can still be using its record at the eviction, or load it again.
	stats := node.From(target).Stats().Ownership
	require.LessOrEqual(t, stats.OwnedRecords, int(stats.LookupRetries), "%+v", stats)
	requireValues(t, target, expected)
}

func TestLargestRecordsAndSmallerLimits(t *testing.T) {
	t.Parallel()
	const largestBytes = 4 << 20
	large := testcluster.Options{Nodes: 1, Settings: roamkv.ClusterSettings{MaxRecordBytes: largestBytes}}
	source := testcluster.Start(t, large).Node(0)
	expected := loadRecords(t, source, 3, 400_000)
	expected["largest"] = strings.Repeat("x", largestBytes)
	require.NoError(t, source.Set(t.Context(), "largest", expected["largest"]))
	file := createBackup(t, source, backuptest.IgnoreProgress)

	limited := backuptest.StartCluster(t, testcluster.Options{Nodes: 1}, file.Summary.FormatID()).Node(0)
	report := restoreBackup(t, file, limited)
	requireNoService(t, limited)
	require.Equal(t, backup.Report{WrittenCount: 3, TooLarge: backup.Skipped{Count: 1, ExampleKeys: []admin.Text{"largest"}}}, report)
	target := backuptest.StartCluster(t, large, file.Summary.FormatID()).Node(0)
	restoreBackup(t, file, target)
	requireValues(t, target, expected)
}

func TestBackupUnderWritesAndCrashHasEveryAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	ctx, source := t.Context(), testcluster.Start(t, testcluster.Options{Nodes: 4, Partitions: 512})
	expected := loadRecords(t, source.Node(0), 2000, 10)
	expected["counter"] = ""
	var acknowledgedCount atomic.Int64
	acknowledgedCount.Store(must(source.Node(1).Increment(ctx, "counter", "count", 1))(t))
	writing, stopWriting := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stopWriting()
	workers.Go(func() {
		for writing.Err() == nil {
			if count, err := source.Node(1).Increment(writing, "counter", "count", 1); err == nil {
				acknowledgedCount.Store(count)
			}
		}
	})

	countAtStart, crashed := acknowledgedCount.Load(), source.Internal(3)
	file := createBackup(t, source.Node(0), func(string, int64, int64) { crashed.SetFilter(func(string, bool) bool { return true }) })
	stopWriting()
	target := backuptest.StartCluster(t, testcluster.Options{Nodes: 1}, file.Summary.FormatID()).Node(0)
	restoreBackup(t, file, target)
	requireValues(t, target, expected)
	require.GreaterOrEqual(t, must(target.Increment(ctx, "counter", "count", 0))(t), countAtStart)
}

func TestRestoreSurvivesCrashOfAnotherNode(t *testing.T) {
	t.Parallel()
	source := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
	expected := loadRecords(t, source, 3000, 10)
	file := createBackup(t, source, backuptest.IgnoreProgress)
	// A batch shows progress only when it ends, so the receiving node needs its default timeout, far below the connection's.
	target := backuptest.StartCluster(t, testcluster.Options{Configure: func(config *roamkv.Config) {
		if config.Name == "node-0" {
			config.Timeout = 0
		}
	}}, file.Summary.FormatID())
	must(file.Restore(t.Context(), backuptest.Connect(t, target.Node(0)), func(string, int64, int64) { target.Isolate(2) }))(t)
	requireValues(t, target.Node(1), expected)
}

func TestFailedBackupLeavesThePreviousFile(t *testing.T) {
	t.Parallel()
	source := testcluster.Start(t, testcluster.Options{Nodes: 1, Partitions: 1024}).Node(0)
	directory := t.TempDir()
	path := filepath.Join(directory, "backup")
	require.NoError(t, os.WriteFile(path, []byte("previous"), 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := backup.CreateOrReplace(ctx, backuptest.Connect(t, source), path, func(string, int64, int64) { cancel() })
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, "previous", string(must(os.ReadFile(path))(t)))
	require.Len(t, must(os.ReadDir(directory))(t), 1)
}

func TestBackupKeepsFileThatAppearsMeanwhile(t *testing.T) {
	t.Parallel()
	source, directory := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), t.TempDir()
	path := filepath.Join(directory, "backup")
	_, err := backup.Create(t.Context(), backuptest.Connect(t, source), path, func(string, int64, int64) {
		require.NoError(t, os.WriteFile(path, []byte("other"), 0o600))
	})
	require.ErrorIs(t, err, os.ErrExist)
	require.Equal(t, "other", string(must(os.ReadFile(path))(t)))
	require.Len(t, must(os.ReadDir(directory))(t), 1)
}

func TestRecordsThatExpireBeforeTheRestoreAreNotWritten(t *testing.T) {
	t.Parallel()
	target := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
	expired, _ := record.Apply("", []record.Operation{record.Set("value", 1)}, record.Context{Now: 1}, make([]record.Result, 1))
	report := must(backup.Load(t.Context(), backuptest.Connect(t, target), "", func(_ context.Context, send func(*bulk.Batch) error) error {
		return send(&bulk.Batch{Entries: []bulk.Entry{{Key: "expired", Record: expired}}})
	}))(t)
	require.Equal(t, backup.Report{ExpiredCount: 1}, report)
	requireValues(t, target, nil)
}

func TestNodeRefusesInvalidRequests(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	client := backuptest.Connect(t, testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)).Client
	terms := must(client.GetTerms(ctx))(t)
	_, err := client.ReadPage(ctx, admin.Terms{ClusterID: "another"}, bulk.Cursor{EndPartition: 1})
	require.ErrorContains(t, err, `cluster_id is "another"`)
	_, err = client.ReadPage(ctx, terms, bulk.Cursor{EndPartition: terms.PartitionCount + 1})
	require.ErrorContains(t, err, "end_partition is at most")
	_, err = client.WriteBatch(ctx, admin.Destination{}, &bulk.Batch{Entries: []bulk.Entry{{Key: "key", Record: "not a record"}}})
	require.ErrorContains(t, err, "malformed record")
}
