package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/command/devcluster"
	"github.com/roamkv/roamkv/internal/frontend/admin"
)

func scrapeMetrics(t *testing.T, node devcluster.Node) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+node.HTTPAddress+"/metrics", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return string(body)
}

// TestOperatorDiagnosesIncidents follows docs/troubleshooting.md.
func TestOperatorDiagnosesIncidents(t *testing.T) {
	if _, err := exec.LookPath("redis-cli"); err != nil {
		t.Skip("redis-cli is not installed")
	}
	t.Parallel()
	_, nodes := startDev(t, t.TempDir())
	runOperatorCommand := func(expectedCode int, arguments ...string) string {
		return requireExitCode(t, expectedCode, append(arguments, "--address", nodes[2].HTTPAddress)...)
	}

	var token string
	for index := range 8 {
		token = runRedisCLI(t, nodes[index%2], "ROAM.ACQUIRE", "shared-id", "ONLOSS", "will")
	}
	for range 12 {
		runRedisCLI(t, nodes[0], "ROAM.ENQUEUE", "offline", strings.Repeat("x", 100_000))
	}
	status := runOperatorCommand(exitSuccess, "status")
	require.Regexp(t, `FLAPPING-KEY\n\d+ +shared-id\n`, status)
	require.Regexp(t, `\n2 +offline +size limit exceeded`, status)
	require.Regexp(t, `Size: +1000\d{3} bytes`, runOperatorCommand(exitSuccess, "locate", "offline"))
	log, err := os.ReadFile(nodes[0].LogFile)
	require.NoError(t, err)
	require.Regexp(t, "a request failed.*offline", string(log))

	require.Regexp(t, fmt.Sprintf(`Token: +%s\nAcquired: +2`, token), runOperatorCommand(exitSuccess, "locate", "shared-id"))
	require.Contains(t, runOperatorCommand(exitNegative, "release", "shared-id", "--token", "1"), "not current")
	require.Contains(t, runOperatorCommand(exitSuccess, "release", "shared-id", "--abandon"), token)
	require.Contains(t, runRedisCLI(t, nodes[1], "ROAM.FENCED", token, "GET", "shared-id"), "FENCED")
	require.Contains(t, runOperatorCommand(exitNegative, "release", "shared-id"), "no current handle")

	runRedisCLI(t, nodes[1], "-r", "1030", "ROAM.LEASE", "3600000")
	require.Contains(t, runOperatorCommand(exitNegative, "status", "--check"), nodes[1].Name+": it is at its limit of 1024 client_leases")
	waitUntil(t, func() bool {
		return strings.Contains(runOperatorCommand(exitSuccess, "status"), "events are not being acknowledged")
	})

	metrics := scrapeMetrics(t, nodes[1])
	for _, expected := range []string{
		`ended_handles_total{reason="takeover"} 3`, `ended_handles_total{reason="release"} 1`, `events_pending 1`, `events_overdue 1`,
		`limit_capacity{limit="owner_log_bytes"} [1-9]`,
		`limit_usage{limit="client_leases"} 1024`, `storage_sync_duration_seconds_count [1-9]`, `peer_round_trip_seconds_count [1-9]`,
	} {
		require.Regexp(t, "\nroamkv_"+expected, metrics)
	}
}

// A starved node's own round trips and syncs look normal.
func TestStatusShowsNodeThatIsStarvedOfCPU(t *testing.T) {
	t.Parallel()
	_, nodes := startDev(t, t.TempDir())
	const pause = 150 * time.Millisecond
	var throttler sync.WaitGroup
	t.Cleanup(throttler.Wait)
	throttler.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(pause / 10) {
			assert.NoError(t, syscall.Kill(nodes[1].PID, syscall.SIGSTOP))
			time.Sleep(pause)
			assert.NoError(t, syscall.Kill(nodes[1].PID, syscall.SIGCONT))
		}
	})
	waitUntil(t, func() bool {
		var status admin.Status
		require.NoError(t, json.Unmarshal([]byte(requireExitCode(t, exitSuccess, "status", "--json", "--address", nodes[0].HTTPAddress)), &status))
		return slices.ContainsFunc(status.Nodes, func(member admin.Member) bool {
			return member.Name == nodes[1].Name && member.Report != nil && member.Report.PauseSeconds > pause.Seconds()/2
		})
	})
}
