package main

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/backup"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestRestoreInterruptedAtItsEndAdvisesNoRefusedRepeat(t *testing.T) {
	source := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
	require.NoError(t, source.Set(t.Context(), "key", "value"))
	sourceReader, _ := serveWithPasswords(t, source)
	path := filepath.Join(t.TempDir(), "backup")
	var summary backup.Summary
	require.NoError(t, json.Unmarshal([]byte(runTransfer(t, exitSuccess, sourceReader, "backup", "--json", path)), &summary))
	_, writer := serveWithPasswords(t, backuptest.StartCluster(t, testcluster.Options{Nodes: 1}, summary.FormatID()).Node(0))
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: writer[1]})
	forward.ModifyResponse = func(response *http.Response) error {
		if response.Request.URL.Path == "/v1/bulk/end-restore" && response.StatusCode == http.StatusOK {
			interrupt()
			return context.Canceled
		}
		return nil
	}
	proxy := httptest.NewServer(forward)
	defer proxy.Close()

	var output strings.Builder
	code := runCommand(ctx, append([]string{"restore", path, "--address", proxy.Listener.Addr().String()}, writer[2:]...), strings.NewReader(""), &output, &output)

	require.Equal(t, exitOutcomeUnknown, code, &output)
	require.Contains(t, output.String(), "repeat the command only if 'roamkv status' still asks for the restore")
	require.NotContains(t, runTransfer(t, exitSuccess, writer, "status"), "roamkv restore")
	require.Equal(t, "value\n", runTransfer(t, exitSuccess, writer, "get", "key"))
}
