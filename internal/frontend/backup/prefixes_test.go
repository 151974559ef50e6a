package backup_test

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/access/accesstest"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/backup"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// loseAndRegainPrefix returns a connection to a node with the keys "a:" and "b:", whose user lacks the latter during its first read of records.
func loseAndRegainPrefix(t *testing.T) (*roamkv.Node, backup.Connection) {
	source := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
	for _, key := range []string{"a:", "b:"} {
		require.NoError(t, source.Set(t.Context(), key, "value"))
	}
	policy, _ := accesstest.FollowUsers(t, accesstest.FormatUser("both", "read", `"a:", "b:"`)+accesstest.FormatUser("one", "read", `"a:"`))
	server := must(admin.Listen(admin.Config{Address: "127.0.0.1:0", Access: policy}, source))(t)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	var hasRead atomic.Bool
	return source, startProxy(t, server.Address, func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		user := "both"
		if request.URL.Path == "/v1/bulk/records" && !hasRead.Swap(true) {
			user = "one"
		}
		request.SetBasicAuth(user, user+"-password")
		forward.ServeHTTP(writer, request)
	})
}

// K1518.
func TestBackupFailsIfItsUserLosesPrefix(t *testing.T) {
	t.Parallel()
	_, connection := loseAndRegainPrefix(t)
	_, err := backup.Stream(t.Context(), connection, io.Discard, backuptest.IgnoreProgress)
	require.ErrorContains(t, err, "prefixes of the user have changed")
}

// K1519.
func TestFollowerCopiesAgainAfterItsUserRegainsPrefix(t *testing.T) {
	t.Parallel()
	source, connection := loseAndRegainPrefix(t)
	path := t.TempDir()
	_, stop := startFollowing(t, connection, path, time.Hour)
	defer stop()
	require.EqualValues(t, 2, waitUntilSaved(t, source, path).Summary.RecordCount)
}

// K1519.
func TestMirrorCopiesAgainAfterItsUserRegainsPrefix(t *testing.T) {
	t.Parallel()
	source, connection := loseAndRegainPrefix(t)
	standby := backuptest.StartStandby(t, testcluster.Options{Nodes: 1})
	mirror := buildMirror(t, source, standby.Node(0))
	mirror.Source = connection
	_, stop := startMirror(t, mirror)
	waitUntilMirrored(t, standby.Node(0))
	stop()
	require.NoError(t, standby.Internal(0).Promote(t.Context()))
	requireValues(t, standby.Node(0), map[string]string{"a:": "value", "b:": "value"})
}
