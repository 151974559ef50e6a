package backup_test

import (
	"bytes"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/backup"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// connectAsPreviousRelease returns a connection to address whose terms lack the fields of format 7 until isUpgraded is set.
func connectAsPreviousRelease(t *testing.T, address string, isUpgraded *atomic.Bool) backup.Connection {
	return startProxy(t, func() string { return address }, func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		reply := httptest.NewRecorder()
		forward.ServeHTTP(reply, request)
		var terms map[string]json.RawMessage
		if request.URL.Path == "/v1/bulk/terms" && !isUpgraded.Load() && json.Unmarshal(reply.Body.Bytes(), &terms) == nil {
			delete(terms, "format")
			delete(terms, "loss_epoch")
			reply.Header().Del("Content-Length")
			reply.Body = bytes.NewBuffer(must(json.Marshal(terms))(t))
		}
		maps.Copy(writer.Header(), reply.Header())
		writer.WriteHeader(reply.Code)
		_, _ = reply.Body.WriteTo(writer) // The client may have left.
	})
}

// K1830. The source's loss precedes the first copy, and so must not stop the mirror.
func TestMirrorCopiesOnceMoreAfterUpgradeOfBothClusters(t *testing.T) {
	t.Parallel()
	source, standby := testcluster.Start(t, testcluster.Options{}), backuptest.StartStandby(t, testcluster.Options{Nodes: 1})
	acceptLoss(t, source)
	require.NoError(t, source.Node(2).Set(t.Context(), "key", "value"))
	var isUpgraded atomic.Bool
	mirror := buildMirror(t, source.Node(2), standby.Node(0))
	mirror.Source = connectAsPreviousRelease(t, serveHTTP(t, source.Node(2)), &isUpgraded)
	mirror.Standby[0] = connectAsPreviousRelease(t, serveHTTP(t, standby.Node(0)), &isUpgraded)
	getCopyEpoch := func() int64 { return standby.Internal(0).Map().Settings.Standby.CopyEpoch }
	requireCopyEpoch := func(expected int64) {
		t.Helper()
		waitUntilMirrored(t, standby.Node(0))
		waitUntilMirrored(t, standby.Node(0))
		require.Equal(t, expected, getCopyEpoch())
	}
	_, stop := startMirror(t, mirror)
	requireCopyEpoch(1)

	isUpgraded.Store(true)
	require.Eventually(t, func() bool { return getCopyEpoch() > 1 }, 3*testcluster.Timeout, testcluster.PollInterval)
	requireCopyEpoch(2)

	stop()
	_, stop = startMirror(t, mirror)
	requireCopyEpoch(2)
	stop()
	require.NoError(t, standby.Internal(0).Promote(t.Context()))
	requireValues(t, standby.Node(0), map[string]string{"key": "value"})
}
