package main

import (
	"context"
	"errors"
	"io"
	"log"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/access/accesstest"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
	"github.com/roamkv/roamkv/server"
)

// servedNode has the users "all" and "some", which are administrators, and "reader".
type servedNode struct {
	*roamkv.Node
	t         *testing.T
	listeners *server.Server
	directory string
}

func serveWithUsers(t *testing.T, served *roamkv.Node) servedNode {
	n := servedNode{Node: served, t: t, directory: t.TempDir()}
	users := accesstest.FormatUser("all", "admin", `""`) + accesstest.FormatUser("some", "admin", `"a:"`) + accesstest.FormatUser("reader", "read", `""`)
	var err error
	n.listeners, err = server.Listen(served, server.Config{HTTPAddress: "127.0.0.1:0", ClientAddress: "127.0.0.1:0", UsersFile: n.writeFile("users.toml", users)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, n.listeners.Close()) })
	return n
}

func (n servedNode) writeFile(name, content string) string {
	path := filepath.Join(n.directory, name)
	require.NoError(n.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func (n servedNode) buildFlags(user string) []string {
	return []string{"--address", n.listeners.HTTPAddress(), "--user", user, "--password-file", n.writeFile(user, user+"-password")}
}

func (n servedNode) buildMirrorArguments(user string) []string {
	return []string{"mirror", n.listeners.HTTPAddress(), "--source-user", user, "--source-password-file", n.writeFile(user, user+"-password")}
}

func (n servedNode) readMetrics() string {
	request, err := http.NewRequestWithContext(n.t.Context(), http.MethodGet, "http://"+n.listeners.HTTPAddress()+"/metrics", nil)
	require.NoError(n.t, err)
	request.SetBasicAuth("reader", "reader-password")
	response, err := http.DefaultClient.Do(request)
	require.NoError(n.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(n.t, err)
	return string(body)
}

// waitUntilCurrent returns once the standby claims every earlier write of its source. Both have this host's clock.
func (n servedNode) waitUntilCurrent() {
	now, err := node.From(n.Node).WaitForClusterTime(n.t.Context())
	require.NoError(n.t, err)
	require.Eventually(n.t, func() bool {
		state := node.From(n.Node).Map().Settings.Standby
		return state.Position != "" && state.CompleteAt > now.UnixMilli()
	}, 2*testcluster.Timeout, testcluster.PollInterval)
}

// startMirror returns the functions that stop the command, and that wait for its exit.
func startMirror(t *testing.T, arguments, flags []string) (stop func(), wait func(expectedCode int) (output string)) {
	ctx, cancel := context.WithCancel(t.Context())
	var output strings.Builder
	exitCode, exited := 0, make(chan struct{})
	go func() {
		defer close(exited)
		exitCode = runCommand(ctx, slices.Concat(arguments, flags), nil, io.Discard, io.MultiWriter(&output, t.Output()))
	}()
	t.Cleanup(func() { <-exited })
	wait = func(expectedCode int) string {
		<-exited
		require.Equal(t, expectedCode, exitCode)
		return output.String()
	}
	return func() {
		cancel()
		wait(exitSuccess)
	}, wait
}

func TestStandbyFollowsAndRefusesClientsUntilItsPromotion(t *testing.T) {
	ctx := t.Context()
	source := serveWithUsers(t, testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0))
	standby := serveWithUsers(t, backuptest.StartStandby(t, testcluster.Options{Nodes: 1}).Node(0))
	flags := standby.buildFlags("all")
	require.NoError(t, errors.Join(source.Set(ctx, "deleted", "old"), source.Set(ctx, "kept", "old"), source.SetField(ctx, "device", "state", "old")))
	require.Contains(t, runTransfer(t, exitNegative, flags, "promote"), "--accept-incomplete")
	require.NotContains(t, standby.readMetrics(), "roamkv_mirror_lag_seconds")

	stop, _ := startMirror(t, source.buildMirrorArguments("reader"), flags)
	standby.waitUntilCurrent()
	stop()
	_, err := source.Delete(ctx, "deleted")
	require.NoError(t, errors.Join(err, source.SetField(ctx, "device", "state", "new")))
	oldLock, err := source.Lock(ctx, "device", "old", "holder", time.Hour)
	require.NoError(t, err)
	_, wait := startMirror(t, source.buildMirrorArguments("reader"), flags)
	standby.waitUntilCurrent()
	require.Regexp(t, `(?s)roamkv_cluster_healthy 1.*roamkv_mirror_complete 1.*\nroamkv_mirror_lag_seconds \d.*roamkv_standby 1`, standby.readMetrics())
	require.Regexp(t, `(?s)State: +standby.*Standby: +of .* s behind`, runTransfer(t, exitSuccess, flags, "status", "--check"))

	_, err = standby.Get(ctx, "kept")
	require.ErrorIs(t, err, roamkv.ErrUnavailable)
	_, err = standby.Acquire(ctx, "device")
	require.ErrorContains(t, err, "standby")
	_, err = standby.Count(ctx)
	require.ErrorContains(t, err, "standby")
	client := resptest.DialAddress(t, "tcp", standby.listeners.ClientAddress())
	client.RequireReply("AUTH all all-password", resptest.OKReply)
	for _, command := range []string{"GET kept", "SET kept new", "ROAM.ACQUIRE device", "SCAN 0", "DBSIZE", "ROAM.CHANGES 0 1", "ROAM.NODES"} {
		client.RequireError(command, "TRYAGAIN")
	}
	for _, arguments := range [][]string{{"get", "kept"}, {"set", "kept", "new"}, {"del", "kept"}, {"scan"}} {
		runTransfer(t, exitUnavailable, flags, arguments...)
	}
	path := filepath.Join(t.TempDir(), "backup")
	runTransfer(t, exitSuccess, source.buildFlags("all"), "backup", path)
	require.Contains(t, runTransfer(t, exitNegative, flags, "restore", path), "standby")
	require.Contains(t, runTransfer(t, exitNegative, flags, "restore", path, "--key", "kept", "--overwrite"), "standby")
	runTransfer(t, exitFailure, standby.buildFlags("some"), "promote")

	require.Contains(t, runTransfer(t, exitSuccess, flags, "promote"), "may be lost")
	// The source goes on, which no operator should allow.
	unseen, err := source.Acquire(ctx, "unseen")
	require.NoError(t, errors.Join(err, source.Set(ctx, "kept", "late")))
	require.Contains(t, wait(exitNegative), "promoted")
	require.Contains(t, runTransfer(t, exitNegative, flags, source.buildMirrorArguments("reader")...), "promoted")
	runTransfer(t, exitSuccess, flags, "promote")

	require.ElementsMatch(t, []string{"kept", "device"}, strings.Fields(runTransfer(t, exitSuccess, flags, "scan")))
	require.Equal(t, "old\n", runTransfer(t, exitSuccess, flags, "get", "kept"))
	device, err := standby.Get(ctx, "device")
	require.NoError(t, err)
	require.Equal(t, map[string]string{"state": "new"}, maps.Collect(device.Fields()))
	_, err = standby.Lock(ctx, "device", "old", "other", time.Hour)
	require.ErrorIs(t, err, roamkv.ErrLocked)
	newLock, err := standby.Lock(ctx, "device", "new", "holder", time.Hour)
	require.NoError(t, err)
	require.Greater(t, newLock.Token, oldLock.Token)
	successor, err := standby.Acquire(ctx, "unseen")
	require.NoError(t, err)
	require.Greater(t, successor.Token(), unseen.Token())
	require.Contains(t, standby.readMetrics(), "roamkv_standby 0")
}

func TestMirrorWritesOnlyStandbyOfItsSource(t *testing.T) {
	ctx := t.Context()
	source := serveWithUsers(t, testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0))
	ordinary := serveWithUsers(t, testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0))
	standby := serveWithUsers(t, backuptest.StartStandby(t, testcluster.Options{Nodes: 1}).Node(0))
	flags, arguments := standby.buildFlags("all"), source.buildMirrorArguments("some")
	require.NoError(t, errors.Join(source.Set(ctx, "a:1", "source"), source.Set(ctx, "b:1", "source"), ordinary.Set(ctx, "a:1", "own")))

	require.Contains(t, runTransfer(t, exitNegative, ordinary.buildFlags("all"), arguments...), "no standby")
	require.Contains(t, runTransfer(t, exitNegative, ordinary.buildFlags("all"), "promote"), "no standby")
	require.Contains(t, runTransfer(t, exitNegative, source.buildFlags("all"), standby.buildMirrorArguments("all")...), "no standby")
	require.Contains(t, runTransfer(t, exitNegative, flags, standby.buildMirrorArguments("all")...), "serves no client")
	require.Contains(t, runTransfer(t, exitFailure, standby.buildFlags("some"), arguments...), "every key")
	runTransfer(t, exitFailure, standby.buildFlags("reader"), arguments...)
	require.Equal(t, "own\n", runTransfer(t, exitSuccess, ordinary.buildFlags("all"), "get", "a:1"))

	stop, _ := startMirror(t, arguments, flags)
	standby.waitUntilCurrent()
	stop()
	require.Contains(t, runTransfer(t, exitNegative, flags, ordinary.buildMirrorArguments("some")...), "follows the source")
	require.Contains(t, runTransfer(t, exitNegative, flags, source.buildMirrorArguments("all")...), "follows the source")
	runTransfer(t, exitSuccess, flags, "promote")
	require.Equal(t, "a:1\n", runTransfer(t, exitSuccess, flags, "scan"))
	require.Equal(t, "source\n", runTransfer(t, exitSuccess, flags, "get", "a:1"))
}

func TestMirrorStopsAtOversizedRecordAndDeletesExtraKeysInNextCopy(t *testing.T) {
	ctx := t.Context()
	source := serveWithUsers(t, testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0))
	limited := testcluster.Options{Nodes: 1, Settings: roamkv.ClusterSettings{MaxRecordBytes: 1000}}
	standby := serveWithUsers(t, backuptest.StartStandby(t, limited).Node(0))
	flags, arguments := standby.buildFlags("all"), source.buildMirrorArguments("reader")
	lock, err := source.Lock(ctx, "only-locked", "name", "holder", time.Hour)
	require.NoError(t, errors.Join(err, source.Set(ctx, "", "extra"), source.Set(ctx, "\xff", "extra"), source.Set(ctx, "kept", "value")))
	_, wait := startMirror(t, arguments, flags)
	standby.waitUntilCurrent()
	require.NoError(t, source.Set(ctx, "large", strings.Repeat("v", 2000)))
	require.Contains(t, wait(exitNegative), `["large"] exceed`)
	runTransfer(t, exitSuccess, flags, "configure", "--max-record-bytes", "1MiB")
	_, wait = startMirror(t, arguments, flags)
	standby.waitUntilCurrent()

	// Another mirror begins a copy, and crashes.
	report := clustermap.MirrorReport{MirrorState: node.From(standby.Node).Map().Settings.Standby.MirrorState}
	report.CopyEpoch, report.Position = report.CopyEpoch+1, ""
	client, err := admin.NewClient(admin.ClientConfig{Address: standby.listeners.HTTPAddress(), User: "all", Password: "all-password"})
	require.NoError(t, err)
	require.NoError(t, client.ReportMirror(ctx, "", report))
	require.Contains(t, wait(exitNegative), "another mirror")
	_, unlockErr := source.Unlock(ctx, "only-locked", "name", lock.Token)
	for _, key := range []string{"", "\xff"} {
		_, err = source.Delete(ctx, key)
		require.NoError(t, errors.Join(err, unlockErr))
	}
	stop, _ := startMirror(t, arguments, flags)
	standby.waitUntilCurrent()
	stop()

	runTransfer(t, exitSuccess, flags, "promote")
	count, err := standby.Count(ctx)
	require.NoError(t, err)
	require.Equal(t, 2, count)
	require.ElementsMatch(t, []string{"kept", "large"}, strings.Fields(runTransfer(t, exitSuccess, flags, "scan")))
	_, err = standby.Lock(ctx, "only-locked", "name", "other", time.Hour)
	require.NoError(t, err)
}

func TestIdleTimeoutOfConnectedDeviceStartsAtPromotion(t *testing.T) {
	const idleTimeout = 200 * time.Millisecond
	ctx := t.Context()
	source := serveWithUsers(t, testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0))
	standby := serveWithUsers(t, backuptest.StartStandby(t, testcluster.Options{Nodes: 1}).Node(0))
	handle, err := source.Acquire(ctx, "device")
	require.NoError(t, errors.Join(err, handle.Set(ctx, "session")))
	_, err = handle.ExpireWhenIdle(ctx, idleTimeout)
	require.NoError(t, err)
	stop, _ := startMirror(t, source.buildMirrorArguments("reader"), standby.buildFlags("all"))
	standby.waitUntilCurrent()
	stop()

	time.Sleep(3 * idleTimeout)
	internal := node.From(standby.Node)
	page, err := internal.Scan(ctx, internal.Map().HashKey("device"), "", node.ScanOptions{IsRestore: true})
	require.NoError(t, err)
	require.Len(t, page.Entries, 1)
	runTransfer(t, exitSuccess, standby.buildFlags("all"), "promote")
	require.Eventually(t, func() bool {
		count, err := standby.Count(ctx)
		return err == nil && count == 0
	}, testcluster.Timeout, testcluster.PollInterval)
}

func TestRestartedMirrorWaitsForUnavailableSource(t *testing.T) {
	source := serveWithUsers(t, testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0))
	standby := serveWithUsers(t, backuptest.StartStandby(t, testcluster.Options{Nodes: 1}).Node(0))
	flags, arguments := standby.buildFlags("all"), source.buildMirrorArguments("reader")
	// The proxy aborts the next failureCount requests.
	var failureCount atomic.Int32
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: source.listeners.HTTPAddress()})
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	proxyServer := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if failureCount.Add(-1) >= 0 {
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(response, request)
	}))
	t.Cleanup(proxyServer.Close)
	arguments[1] = proxyServer.Listener.Addr().String()

	failureCount.Store(1)
	require.Contains(t, runTransfer(t, exitUnavailable, flags, arguments...), "source:")
	stop, _ := startMirror(t, arguments, flags)
	standby.waitUntilCurrent()
	stop()

	require.NoError(t, source.Set(t.Context(), "key", "value"))
	failureCount.Store(5)
	_, wait := startMirror(t, arguments, flags)
	standby.waitUntilCurrent()
	runTransfer(t, exitSuccess, flags, "promote")
	require.Contains(t, wait(exitNegative), "promoted")
	require.Equal(t, "value\n", runTransfer(t, exitSuccess, flags, "get", "key"))
}
