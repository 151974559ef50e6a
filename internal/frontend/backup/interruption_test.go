package backup_test

import (
	"context"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/backup"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func buildBatch(key string, operations ...record.Operation) *bulk.Batch {
	operations = append([]record.Operation{record.Set("value", 0)}, operations...)
	built, _ := record.Apply("", operations, record.Context{Now: time.Now().UnixMilli(), HasHandle: true, MaxBytes: 1 << 20}, make([]record.Result, len(operations)))
	batch := new(bulk.Batch)
	batch.Add(bulk.Entry{Key: key, Record: built})
	return batch
}

func createEmptyBackupID(t *testing.T) string {
	return createBackup(t, testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), backuptest.IgnoreProgress).Summary.FormatID()
}

// startProxy passes each request to serve, together with the handler that forwards it to the present target.
func startProxy(t *testing.T, getTarget func() string, serve func(http.ResponseWriter, *http.Request, http.Handler)) backup.Connection {
	forward := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) { request.SetURL(&url.URL{Scheme: "http", Host: getTarget()}) }}
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { serve(writer, request, forward) }))
	t.Cleanup(proxy.Close)
	client := must(admin.NewClient(admin.ClientConfig{Address: proxy.Listener.Addr().String()}))(t)
	return backup.Connection{Client: client, Timeout: testcluster.Timeout}
}

func forwardRequest(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
	forward.ServeHTTP(writer, request)
}

// forwardAndThen calls beforeReply once the node has answered request, and then passes that reply on.
func forwardAndThen(writer http.ResponseWriter, request *http.Request, forward http.Handler, beforeReply func()) {
	reply := httptest.NewRecorder()
	forward.ServeHTTP(reply, request)
	beforeReply()
	maps.Copy(writer.Header(), reply.Header())
	writer.WriteHeader(reply.Code)
	_, _ = reply.Body.WriteTo(writer) // The client may have left.
}

func serveHTTP(t *testing.T, served *roamkv.Node) (address string) {
	address = testcluster.PickAddress(t)
	server := must(admin.Listen(admin.Config{Address: address}, served))(t)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	return address
}

func TestIdleTimeoutsStartAtEndOfRestore(t *testing.T) {
	t.Parallel()
	const shortTimeout, longTimeout = 100 * time.Millisecond, time.Hour
	backupID := createEmptyBackupID(t)
	cluster := backuptest.StartCluster(t, testcluster.Options{Nodes: 1}, backupID)
	ctx, target, connection := t.Context(), cluster.Node(0), backuptest.Connect(t, cluster.Node(0))
	for key, timeout := range map[string]time.Duration{"short": shortTimeout, "long": longTimeout} {
		require.Eventually(t, func() bool {
			outcome, err := connection.Client.WriteBatch(ctx, admin.Destination{BackupID: backupID}, buildBatch(key, record.SetIdleTimeout(timeout.Milliseconds())))
			return err == nil && outcome.WrittenCount+outcome.ExistingCount == 1
		}, testcluster.Timeout, testcluster.PollInterval)
	}
	time.Sleep(20 * shortTimeout)
	// A restore's own read is the only one that the cluster admits now.
	request := &node.Request{Key: "short", Payload: &node.Execute{Step: node.Step{Operations: []record.Operation{record.Read()}}, IsRestore: true}}
	require.NoError(t, cluster.Internal(0).Execute(ctx, request))
	require.True(t, request.GetResults()[0].Record().Exists())

	endedAfter := must(connection.Client.GetTerms(ctx))(t).ClusterTime
	require.NoError(t, connection.Client.EndRestore(ctx, admin.Destination{BackupID: backupID}))
	require.WithinRange(t, must(target.Get(ctx, "long"))(t).ExpiresAt(), endedAfter.Add(longTimeout-time.Second), endedAfter.Add(longTimeout+testcluster.Timeout))
	require.Eventually(t, func() bool { return !must(target.Get(ctx, "short"))(t).Exists() }, testcluster.Timeout, testcluster.PollInterval)
}

func TestRestoreRestartsIdleTimeoutThatRanAtBackup(t *testing.T) {
	t.Parallel()
	for name, backupID := range map[string]string{"whole backup": createEmptyBackupID(t), "selected keys": ""} {
		t.Run(name, func(t *testing.T) {
			target := backuptest.StartCluster(t, testcluster.Options{Nodes: 1}, backupID).Node(0)
			batch := buildBatch("detached", record.SetIdleTimeout(time.Hour.Milliseconds()))
			batch.Entries[0].Record = batch.Entries[0].Record.WithIdleStart(time.Now().Add(-2 * time.Hour).UnixMilli())

			report, err := backup.Load(t.Context(), backuptest.Connect(t, target), backupID, func(_ context.Context, send func(*bulk.Batch) error) error {
				return send(batch)
			})

			require.NoError(t, err)
			require.Zero(t, report.ExpiredCount)
			restored := must(target.Get(t.Context(), "detached"))(t)
			require.True(t, restored.Exists())
			require.WithinDuration(t, time.Now().Add(time.Hour), restored.ExpiresAt(), testcluster.Timeout)
		})
	}
}

func TestTransferFailsIfClusterIsCreatedAgain(t *testing.T) {
	t.Parallel()
	for name, backupID := range map[string]string{"restore": createEmptyBackupID(t), "import": ""} {
		t.Run(name, func(t *testing.T) {
			cluster := backuptest.StartCluster(t, testcluster.Options{Nodes: 1}, backupID)
			var address atomic.Value
			address.Store(serveHTTP(t, cluster.Node(0)))
			connection := startProxy(t, func() string { return address.Load().(string) }, func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
				forward.ServeHTTP(writer, request)
			})
			isStarted, isCreated, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
			go func() {
				_, err := backup.Load(t.Context(), connection, backupID, func(ctx context.Context, send func(*bulk.Batch) error) error {
					close(isStarted)
					select {
					case <-isCreated:
					case <-ctx.Done():
					}
					return send(buildBatch("key"))
				})
				result <- err
			}()

			<-isStarted
			recreateCluster(t, cluster, backupID)
			address.Store(serveHTTP(t, cluster.Node(0)))
			close(isCreated)

			require.ErrorContains(t, <-result, "created again")
			require.Equal(t, backupID, cluster.Internal(0).Map().Settings.AwaitedBackup)
		})
	}
}

func TestLostReplyIsReportedAfterLaterRefusals(t *testing.T) {
	t.Parallel()
	target := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
	address := serveHTTP(t, target)
	var isSending, hasFailed atomic.Bool
	connection := startProxy(t, func() string { return address }, func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		switch {
		case !isSending.Load():
			forward.ServeHTTP(writer, request)
		case hasFailed.Swap(true):
			writer.Header().Set("Content-Type", "application/json")
			writer.WriteHeader(http.StatusConflict)
			_, _ = writer.Write([]byte(`{"code":"refused","error":"refused by the test"}`)) // The test fails without it.
		default:
			forward.ServeHTTP(httptest.NewRecorder(), request)
			panic(http.ErrAbortHandler)
		}
	})
	report, err := backup.Load(t.Context(), connection, "", func(_ context.Context, send func(*bulk.Batch) error) error {
		isSending.Store(true)
		return send(buildBatch("key"))
	})
	require.ErrorContains(t, err, "refused by the test")
	require.True(t, must(target.Get(t.Context(), "key"))(t).Exists())
	require.Zero(t, report.WrittenCount)
	require.True(t, report.HasUnknownOutcome)
}

func TestRestoreOfKeysIsRefusedWhileClusterTimeIsAhead(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	require.NoError(t, cluster.Node(0).SetWithTTL(t.Context(), "session", "value", 30*time.Minute))
	file := createBackup(t, cluster.Node(0), backuptest.IgnoreProgress)
	cluster.RestartWithClusterTimeAhead(time.Hour)
	address := serveHTTP(t, cluster.Node(0))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var refusal atomic.Value
	connection := startProxy(t, func() string { return address }, func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		reply := httptest.NewRecorder()
		if forward.ServeHTTP(reply, request); request.Method == http.MethodPost && reply.Code != http.StatusOK {
			refusal.Store(reply.Body.String())
			cancel()
		}
		maps.Copy(writer.Header(), reply.Header())
		writer.WriteHeader(reply.Code)
		_, _ = reply.Body.WriteTo(writer) // The client may have left.
	})
	_, err := file.RestoreKeys(ctx, connection, backup.Selection{}, backuptest.IgnoreProgress)
	require.Error(t, err)
	require.Contains(t, refusal.Load(), "restored records would expire early")
}

func TestBackupFailsIfClusterIsCreatedAgain(t *testing.T) {
	t.Parallel()
	cluster := backuptest.StartCluster(t, testcluster.Options{Nodes: 1}, "")
	var address atomic.Value
	address.Store(serveHTTP(t, cluster.Node(0)))
	isReading, isCreated, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	reportRead := sync.OnceFunc(func() { close(isReading) })
	connection := startProxy(t, func() string { return address.Load().(string) }, func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.URL.Path == "/v1/bulk/records" {
			reportRead()
			select {
			case <-isCreated:
			case <-request.Context().Done():
			}
		}
		forward.ServeHTTP(writer, request)
	})
	path := filepath.Join(t.TempDir(), "backup")
	go func() {
		_, err := backup.Create(t.Context(), connection, path, backuptest.IgnoreProgress)
		result <- err
	}()

	<-isReading
	recreateCluster(t, cluster, "")
	address.Store(serveHTTP(t, cluster.Node(0)))
	close(isCreated)

	require.ErrorContains(t, <-result, "created again")
	require.NoFileExists(t, path)
}

// recreateCluster keeps the credentials and the partition count of a cluster of one node.
func recreateCluster(t *testing.T, cluster *testcluster.Cluster, backupID string) {
	partitionCount := len(cluster.Internal(0).Map().Partitions)
	cluster.StopAll()
	require.NoError(t, os.RemoveAll(cluster.Config(0).DataDir))
	require.NoError(t, roamkv.CreateCluster(cluster.Config(0), roamkv.ClusterOptions{Nodes: 1, Partitions: partitionCount, AwaitedBackup: backupID}))
	cluster.RestartAll()
}

func TestStepBackAfterRestoreDelaysNoNewIdleTimeout(t *testing.T) {
	t.Parallel()
	backupID := createEmptyBackupID(t)
	cluster := backuptest.StartCluster(t, testcluster.Options{}, backupID)
	cluster.RestartAllWithClockOffsets(time.Hour, time.Hour, time.Hour)
	ctx, target := t.Context(), cluster.Node(0)
	require.NoError(t, cluster.Internal(0).EndRestore(ctx, nil))
	for index := range cluster.Len() {
		cluster.Internal(index).SetWallClockOffset(0)
	}
	require.Eventually(t, func() bool { return cluster.Internal(0).GetTimeStatus().IsAhead }, testcluster.Timeout, testcluster.PollInterval)
	require.NoError(t, cluster.Internal(0).StepClusterTime(ctx, must(cluster.Internal(0).PlanTimeStep())(t)))

	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		require.NoError(collect, target.Set(ctx, "key", "value"))
		_, err := target.ExpireWhenIdle(ctx, "key", time.Minute)
		require.NoError(collect, err)
		stored, err := target.Get(ctx, "key")
		require.NoError(collect, err)
		require.WithinDuration(collect, time.Now(), stored.ExpiresAt(), 10*time.Minute)
	}, testcluster.Timeout, testcluster.PollInterval)
}
