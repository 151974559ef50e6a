package admin_test

import (
	"context"
	"encoding/json"
	"fmt"
	"html"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/access"
	"github.com/roamkv/roamkv/internal/admin"
	"github.com/roamkv/roamkv/internal/clustermap"
	"github.com/roamkv/roamkv/internal/placement"
	"github.com/roamkv/roamkv/internal/testcluster"
)

const markupText = `<img src=x onerror=alert(1)>`

// renderPage returns the DOM that Chromium has after a few polls. The browser
// must not have logged an error, such as a violation of the content security policy.
func renderPage(t *testing.T, pageURL string) string {
	t.Helper()
	chromium, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") != "true" {
		t.Skipf("chromium is not installed: %v", err)
	}
	require.NoError(t, err, "CI must install chromium")
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--user-data-dir=" + t.TempDir(),
		"--enable-logging=stderr", "--virtual-time-budget=5000", "--dump-dom", pageURL,
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox") // Chromium does not start as root without it
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var browserLog strings.Builder
	command := exec.CommandContext(ctx, chromium, arguments...)
	command.Stderr = &browserLog
	document, err := command.Output()
	require.NoError(t, err, browserLog.String())
	require.NotContains(t, browserLog.String(), ":CONSOLE")
	return string(document)
}

// renderWithOverview renders the page of server, but answers its polls with serveOverview.
func renderWithOverview(t *testing.T, serveOverview http.HandlerFunc) string {
	server := startServer(t, testcluster.Start(t, testcluster.Options{Nodes: 1}), admin.Config{})
	mux := http.NewServeMux()
	mux.Handle("/", httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: server.Address()}))
	mux.Handle("/v1/overview", serveOverview)
	proxy := httptest.NewServer(mux)
	defer proxy.Close()
	return renderPage(t, proxy.URL)
}

func requireTexts(t *testing.T, document string, expected ...string) {
	t.Helper()
	for _, text := range expected {
		require.Contains(t, document, text)
	}
	require.NotContains(t, document, markupText)
	require.NotContains(t, document, "NaN")
	require.NotContains(t, document, "undefined")
}

func TestPageShowsRunningCluster(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	server := startServer(t, cluster, admin.Config{Access: access.Policy{ReadOnlyPassword: "read"}})
	var readers sync.WaitGroup
	t.Cleanup(readers.Wait)
	for _, key := range []string{markupText, "\xff"} {
		handle, err := cluster.Node(0).Acquire(t.Context(), key)
		require.NoError(t, err)
		require.NoError(t, handle.Set(t.Context(), "secret-value"))
		// A key is hot only while it is in use.
		readers.Go(func() {
			for ticks := time.Tick(time.Millisecond); t.Context().Err() == nil; <-ticks {
				_, _ = handle.Get(t.Context()) // the assertions below detect a failure
			}
		})
	}
	document := renderPage(t, "http://user:read@"+server.Address()+"/")
	requireTexts(t, document, ">healthy<", "node-0", "node-1", "node-2", html.EscapeString(markupText), "base64:/w==")
	require.NotContains(t, document, "secret-value")
}

func TestPageShowsFleetWithWaitingPartitions(t *testing.T) {
	overview := admin.Overview{HotKeys: []admin.HotKey{}, Status: admin.Status{State: admin.StateUnavailable, Departures: []admin.Departure{}}}
	for index := range 240 {
		overview.Status.Nodes = append(overview.Status.Nodes, admin.Member{Name: fmt.Sprint("edge-", index), Zone: fmt.Sprint("zone-", index/80)})
	}
	overview.Status.Health = placement.Health{DegradedPartitions: 7, UnavailablePartitions: 3, Waiting: []placement.Waiting{
		{Node: markupText, Partitions: []clustermap.PartitionID{1, 2}, Advice: "start the node"},
		{Node: "edge-x", Partitions: []clustermap.PartitionID{2, 3}, Advice: "start the node"},
	}}
	activity := &overview.Activity
	activity.Time, activity.LatencyBounds = time.Now(), []float64{0.002, 0.004}
	activity.ExecuteLatency, activity.AcquireLatency = make([]uint64, 3), make([]uint64, 3)
	overview.Recoveries = []admin.Recovery{{StartedAt: activity.Time, EndedAt: activity.Time.Add(1500 * time.Millisecond), Nodes: []string{"edge-7"}}}

	// The page sends one poll at a time.
	overviews := make(chan *admin.Overview, 1)
	overviews <- &overview
	document := renderWithOverview(t, func(writer http.ResponseWriter, _ *http.Request) {
		next := <-overviews
		defer func() { overviews <- next }()
		next.Activity.Time = next.Activity.Time.Add(2 * time.Second)
		next.Activity.Operations += 4200
		next.Activity.ExecuteLatency[1] += 100
		_ = json.NewEncoder(writer).Encode(next) // the assertions below detect a failure
	})
	requireTexts(t, document, "edge-239", "80 nodes", "3 partitions wait for "+html.EscapeString(markupText)+", edge-x.",
		"What to do: start the node.", "4 partitions lack a copy", "<b>2.1K</b> all", "<b>3 ms</b> p50", "<td>1.5 s</td>")
}

func TestPageReportsFailedPoll(t *testing.T) {
	document := renderWithOverview(t, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusBadGateway) })
	requireTexts(t, document, ">disconnected<", "HTTP status 502")
}

func TestOverviewListsRecovery(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	server := startServer(t, cluster, admin.Config{})
	listRecoveries := func() []admin.Recovery {
		var overview admin.Overview
		_, body := sendRequest(t, server, "GET /v1/overview")
		require.NoError(t, json.Unmarshal([]byte(body), &overview))
		return overview.Recoveries
	}
	require.Empty(t, listRecoveries())

	cluster.Stop(2)
	require.Eventually(t, func() bool { return len(listRecoveries()) > 0 }, testcluster.Timeout, testcluster.PollInterval)
	cluster.Restart(2)
	require.Eventually(t, func() bool { return !listRecoveries()[0].EndedAt.IsZero() }, testcluster.Timeout, testcluster.PollInterval)
	recovery := listRecoveries()[0]
	require.Equal(t, []string{"node-2"}, recovery.Nodes)
	require.Positive(t, recovery.PeakDegradedPartitions)
	require.Zero(t, recovery.PeakUnavailablePartitions)
}
