package backup_test

import (
	"context"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/backup"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// K1598: the page takes longer than the timeout, and each of its parts a small fraction of that.
func TestBackupWaitsForPageOnSlowLink(t *testing.T) {
	t.Parallel()
	const partBytes, partCount, timeout = 16 << 10, 60, 8 * time.Second
	source := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
	require.NoError(t, source.Set(t.Context(), "large", strings.Repeat("x", partCount*partBytes)))
	address := serveHTTP(t, source)
	connection := startProxy(t, func() string { return address }, func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		reply := httptest.NewRecorder()
		forward.ServeHTTP(reply, request)
		maps.Copy(writer.Header(), reply.Header())
		writer.WriteHeader(reply.Code)
		for {
			if _, err := io.CopyN(writer, reply.Body, partBytes); err != nil {
				return
			}
			time.Sleep(timeout / (partCount - 5))
		}
	})
	connection.Timeout, connection.OnTimeout = timeout, func(err error) { t.Log(err) }
	ctx, cancel := context.WithTimeout(t.Context(), 2*testcluster.Timeout)
	defer cancel()
	require.EqualValues(t, 1, must(backup.Stream(ctx, connection, io.Discard, backuptest.IgnoreProgress))(t).RecordCount)
}

// K1601.
func TestErrorOfProxyIsRetried(t *testing.T) {
	t.Parallel()
	target := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
	address, statusCodes := serveHTTP(t, target), []int{http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout}
	var failureCount atomic.Int32
	connection := startProxy(t, func() string { return address }, func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		if index := failureCount.Add(-1); index >= 0 {
			http.Error(writer, "<html>No server is available</html>", statusCodes[index])
		} else {
			forward.ServeHTTP(writer, request)
		}
	})
	failureCount.Store(1)
	_, err := connection.Client.GetTerms(t.Context())
	require.Equal(t, admin.CodeUnavailable, getCode(t, err))

	report := must(backup.Load(t.Context(), connection, "", func(_ context.Context, send func(*bulk.Batch) error) error {
		failureCount.Store(int32(len(statusCodes)))
		return send(buildBatch("key"))
	}))(t)
	require.EqualValues(t, 1, report.WrittenCount)
	require.True(t, report.HasUnknownOutcome)
}

func getCode(t *testing.T, err error) admin.Code {
	var reply *admin.Error
	require.ErrorAs(t, err, &reply)
	return reply.Code
}
