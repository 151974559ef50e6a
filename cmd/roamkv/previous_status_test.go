package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

// v0.4.0 sends no tolerated_failures.
func TestStatusOfPreviousReleaseClaimsNoRedundancy(t *testing.T) {
	previous := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, `{"status": {"state": "healthy", "cluster_id": "old", "format_version": 5, "health": {"placed": true}}}`)
	}))
	defer previous.Close()

	require.Regexp(t, "Redundancy: +not reported", requireExitCode(t, exitSuccess, "status", "--address", previous.URL))
	require.Regexp(t, `"tolerated_failures": ?-1`, requireExitCode(t, exitSuccess, "status", "--json", "--address", previous.URL))
}
