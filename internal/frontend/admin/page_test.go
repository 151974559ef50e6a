package admin_test

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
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
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
	"github.com/roamkv/roamkv/server"
)

const markupText = `<img src=x onerror=alert(1)>`

// renderPage returns the DOM that Chromium has after a few polls. The browser
// must not have logged an error, such as a violation of the content security policy.
func renderPage(t *testing.T, pageURL string, flags ...string) string {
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
	command := exec.CommandContext(ctx, chromium, append(flags, arguments...)...)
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

func TestPageShowsClusterBehindTLSAndPassword(t *testing.T) {
	c := startServedCluster(t, testcluster.Options{})
	certificateFile, keyFile := writeCertificate(t)
	for index := range c.Len() {
		c.serveNode(index, server.Config{ReadOnlyPassword: "read", CertificateFile: certificateFile, KeyFile: keyFile})
	}
	for _, key := range []string{markupText, "\xff"} {
		handle, err := c.Node(1).Acquire(t.Context(), key)
		require.NoError(t, err)
		require.NoError(t, handle.Set(t.Context(), "secret-value"))
		repeatCall(t, time.Millisecond, func() { _, _ = handle.Get(t.Context()) })
	}
	_, err := newClient(t, admin.ClientConfig{Address: c.addresses[0], AuthorityFile: certificateFile}).GetOverview(t.Context())
	requireCode(t, admin.CodeUnauthorized, err)

	certificate, err := tls.LoadX509KeyPair(certificateFile, keyFile)
	require.NoError(t, err)
	publicKeyDigest := sha256.Sum256(certificate.Leaf.RawSubjectPublicKeyInfo)
	trustFlag := "--ignore-certificate-errors-spki-list=" + base64.StdEncoding.EncodeToString(publicKeyDigest[:])
	document := renderPage(t, "https://user:read@"+c.addresses[0]+"/#key="+url.QueryEscape(markupText), trustFlag)
	requireTexts(t, document, ">healthy<", `href="https://`+c.addresses[2]+`/"`, "v1.0.2", "base64:/w==",
		"<code>"+html.EscapeString(markupText)+"</code></dd>", ">exists<", ">node-1, with a handle")
	require.NotContains(t, document, "secret-value")
}

func TestPageShowsFleetInOutage(t *testing.T) {
	overview := admin.Overview{Status: admin.Status{
		State: admin.StateUnavailable, Departures: []admin.Departure{},
		Problems: []monitor.Problem{{IsCritical: true, Cause: "3 partitions wait for " + markupText, Repair: "run 'roamkv remove edge-x'"}},
		Absent:   []admin.Absence{{Departure: admin.Departure{Name: "edge-x"}, Contact: "connection refused"}},
	}}
	report := new(admin.MemberReport)
	report.IsReady, report.CopyingPartitions, report.Certificate.TrustedAuthorities = true, 12, []string{"old", "new"}
	for index := range 240 {
		overview.Status.Nodes = append(overview.Status.Nodes, admin.Member{Name: fmt.Sprint("edge-", index), Zone: fmt.Sprint("zone-", index/80), Report: report})
	}
	overview.Status.Nodes[200].Report = nil
	overview.Time, overview.HotKeys = time.Now(), []admin.HotKey{}
	overview.Totals.OperationsPerSecond, overview.Totals.Latency.P50Seconds = 2100, 0.003
	overview.Recoveries = []admin.Recovery{{StartedAt: overview.Time, OutageSeconds: 60.2, DurationSeconds: 104, Nodes: []string{"edge-7"}}}

	document := renderWithOverview(t, func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(overview) // the assertions below detect a failure
	})
	requireTexts(t, document, "edge-239", "3 partitions wait for "+html.EscapeString(markupText), ">roamkv remove edge-x</code>", "connection refused",
		"<td>12 partitions</td>", "<b>2.1K</b> all", "<b>3 ms</b> p50", "<td>60 s</td><td>104 s so far</td>")
	require.Less(t, strings.Index(document, ">edge-200<"), strings.Index(document, ">edge-0<"), "a node that does not answer is listed first")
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

func TestPageShowsNoFiguresWithoutClusterMap(t *testing.T) {
	c := startServedCluster(t, testcluster.Options{})
	c.StopAll()
	c.StartNodes(0)
	c.serveNode(0, server.Config{NoPassword: true})
	requireTexts(t, renderPage(t, "http://"+c.addresses[0]), `<main id="figures" hidden`, "node-0: not ready")
}

func TestPageSaysThatKeyDoesNotExist(t *testing.T) {
	c := startServedCluster(t, testcluster.Options{Nodes: 1, Partitions: 1})
	require.NoError(t, c.Node(0).Set(t.Context(), "device:42", "value"))
	requireTexts(t, renderPage(t, "http://"+c.addresses[0]+"/#key=device:4"), ">does not exist<", ">As of<")
}
