package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/access/accesstest"
	"github.com/roamkv/roamkv/internal/frontend/backup"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
	"github.com/roamkv/roamkv/server"
)

// startFollowCommand runs 'roamkv backup --follow' until the first call of stop, or the end of the test.
func startFollowCommand(t *testing.T, flags []string, path string) (stop func() (output string)) {
	ctx, cancel := context.WithCancel(t.Context())
	var output strings.Builder
	exitCode, exited := 0, make(chan struct{})
	go func() {
		defer close(exited)
		exitCode = runCommand(ctx, append([]string{"backup", "--follow", path}, flags...), nil, &output, t.Output())
	}()
	t.Cleanup(func() { <-exited })
	return func() string {
		cancel()
		<-exited
		require.Equal(t, exitSuccess, exitCode)
		return output.String()
	}
}

// waitUntilSaved returns a value for --until that follows every write so far, and precedes every later one.
func waitUntilSaved(t *testing.T, source *roamkv.Node, path string) (until string) {
	now, err := node.From(source).WaitForClusterTime(t.Context())
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		var output strings.Builder
		var summary backup.Summary
		if runCommand(t.Context(), []string{"restore", "--check", "--json", path}, nil, &output, io.Discard) != exitSuccess || json.Unmarshal([]byte(output.String()), &summary) != nil {
			return false
		}
		until = summary.History.CompleteAt.Format(time.RFC3339Nano)
		return summary.History.CompleteAt.After(now.Add(10*time.Millisecond)) && summary.History.CompleteAt.After(summary.FinishedAt)
	}, 2*testcluster.Timeout, 20*time.Millisecond)
	return until
}

func TestBadDeployIsUndoneWhileDeviceStaysConnected(t *testing.T) {
	served, ctx, path := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), t.Context(), filepath.Join(t.TempDir(), "backup")
	reader, writer := serveWithPasswords(t, served)
	stop := startFollowCommand(t, reader, path)
	waitUntilSaved(t, served, path)
	var noticeCount atomic.Int64
	handle, _, err := served.AcquireAndApply(ctx, "device:held", []roamkv.Change{roamkv.SetField("state", "good")}, roamkv.OnChange(func(*roamkv.Handle) { noticeCount.Add(1) }))
	require.NoError(t, err)
	for _, key := range []string{"device:deleted", "device:same", "other"} {
		require.NoError(t, served.Set(ctx, key, "good"))
	}
	until := waitUntilSaved(t, served, path)

	increment := testcluster.WithRequestID(t, "increment")
	_, err = handle.Increment(ctx, "count", 1, increment)
	require.NoError(t, errors.Join(err, handle.SetField(ctx, "state", "bad"), served.Set(ctx, "device:new\n", "bad"), served.Set(ctx, "other", "bad")))
	runTransfer(t, exitSuccess, writer, "del", "device:deleted")
	_, err = handle.Enqueue(ctx, "pending")
	require.NoError(t, err)
	waitUntilSaved(t, served, path)

	repair := []string{"restore", path, "--until", until, "--prefix", "device:", "--overwrite", "--keep-queues"}
	plan := strings.Split(runTransfer(t, exitSuccess, reader, append(repair, "--dry-run")...), "\n")
	require.ElementsMatch(t, []string{"create device:deleted", "overwrite device:held", `keep "device:new\n"`}, plan[:3])
	require.Contains(t, plan[3], "Would create 1 missing records, overwrite 1 that differ, and keep 1 that the backup lacks. 1 keys were already equal")
	require.Contains(t, runTransfer(t, exitFailure, reader, repair...), "read-only password")
	runTransfer(t, exitNegative, reader, "get", "device:deleted")
	require.Zero(t, noticeCount.Load())

	require.Regexp(t, `Wrote 2 records.*\nKept 1 records that the backup lacks`, runTransfer(t, exitSuccess, writer, repair...))
	require.Eventually(t, func() bool { return noticeCount.Load() == 1 }, testcluster.Timeout, time.Millisecond)
	_, err = handle.Increment(ctx, "count", 1, increment)
	require.NoError(t, err)
	stored, err := handle.Get(ctx)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"state": "good"}, maps.Collect(stored.Fields()))
	require.Equal(t, map[uint64]string{1: "pending"}, testcluster.CollectQueue(stored))
	require.Contains(t, runTransfer(t, exitSuccess, writer, append(repair, "--delete")...), "Wrote 1 records: 0 were missing, 0 differed, and 1 were deleted")
	require.ElementsMatch(t, []string{"device:deleted", "device:held", "device:same"}, strings.Fields(runTransfer(t, exitSuccess, reader, "scan", "--prefix", "device:")))
	require.Equal(t, "bad\n", runTransfer(t, exitSuccess, reader, "get", "other"))
	require.Contains(t, stop(), "has every write that was acknowledged before")

	// The id of the latest states also admits the restore of an earlier time.
	var checked struct{ ID string }
	require.NoError(t, json.Unmarshal([]byte(runTransfer(t, exitSuccess, nil, "restore", "--check", "--json", path)), &checked))
	target := backuptest.StartCluster(t, testcluster.Options{Nodes: 1}, checked.ID).Node(0)
	_, targetWriter := serveWithPasswords(t, target)
	require.Contains(t, runTransfer(t, exitNegative, targetWriter, "restore", path, "--until", "24h"), "precedes the end of its first full backup")
	require.Contains(t, runTransfer(t, exitNegative, targetWriter, repair...), "accepts no other writes")
	require.Contains(t, runTransfer(t, exitSuccess, targetWriter, "restore", path, "--until", "2100-01-01T00:00:00Z", "--dry-run"), "in the future")
	require.Contains(t, runTransfer(t, exitSuccess, targetWriter, "restore", path, "--until", until, "--dry-run"), "Would write up to 4 records")
	require.Contains(t, runTransfer(t, exitSuccess, targetWriter, "restore", path, "--until", until), "Wrote 4 records")
	require.Equal(t, "good\n", runTransfer(t, exitSuccess, targetWriter, "get", "other"))
	successor, err := target.Acquire(ctx, "device:held")
	require.NoError(t, err)
	require.Greater(t, successor.Token(), handle.Token())
}

func TestFollowAndRepairKeepToPrefixesOfUser(t *testing.T) {
	served, ctx, directory := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), t.Context(), t.TempDir()
	writeFile := func(name, content string) string {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
		return filepath.Join(directory, name)
	}
	writeUsers := func(prefixes string) string {
		return writeFile("users.toml", accesstest.FormatUser("all", "admin", `""`)+accesstest.FormatUser("some", "write", prefixes))
	}
	listeners, err := server.Listen(served, server.Config{HTTPAddress: "127.0.0.1:0", UsersFile: writeUsers(`"a:"`)})
	require.NoError(t, err)
	defer func() { require.NoError(t, listeners.Close()) }()
	buildFlags := func(name string) []string {
		return []string{"--address", listeners.HTTPAddress(), "--user", name, "--password-file", writeFile(name, name+"-password")}
	}
	all, some, path, wholePath := buildFlags("all"), buildFlags("some"), filepath.Join(directory, "part"), filepath.Join(directory, "whole")
	defer startFollowCommand(t, some, path)()
	waitUntilSaved(t, served, path)
	require.NoError(t, errors.Join(served.Set(ctx, "a:1", "old"), served.Set(ctx, "b:1", "old")))
	until := waitUntilSaved(t, served, path)
	require.Regexp(t, `Records +1\nOnly prefixes +\["a:"\]`, runTransfer(t, exitSuccess, nil, "restore", "--check", path))
	runTransfer(t, exitSuccess, all, "backup", wholePath)
	require.NoError(t, errors.Join(served.Set(ctx, "a:1", "new"), served.Set(ctx, "b:1", "new")))

	require.Contains(t, runTransfer(t, exitFailure, some, "restore", wholePath, "--overwrite"), `only the prefixes ["a:"]`)
	require.Equal(t, "new\n", runTransfer(t, exitSuccess, all, "get", "a:1"))
	// The backup of one prefix says nothing about the other keys, so none of those is deleted.
	runTransfer(t, exitSuccess, all, "restore", path, "--until", until, "--overwrite", "--delete")
	runTransfer(t, exitNegative, all, "restore", path, "--prefix", "b:", "--overwrite", "--delete")
	require.Equal(t, "old\n", runTransfer(t, exitSuccess, all, "get", "a:1"))
	require.Equal(t, "new\n", runTransfer(t, exitSuccess, all, "get", "b:1"))

	writeUsers(`"a:", "b:"`)
	require.Eventually(t, func() bool {
		var output strings.Builder
		runCommand(ctx, []string{"restore", "--check", path}, nil, &output, io.Discard)
		return strings.Contains(strings.Join(strings.Fields(output.String()), " "), `Records 2 Only prefixes ["a:" "b:"]`)
	}, 2*testcluster.Timeout, 50*time.Millisecond)
}

func TestFollowAndUntilRefuseWrongArguments(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	flags := []string{"--address", testcluster.PickAddress(t)}
	for _, arguments := range [][]string{
		{"backup", "--follow", path}, {"backup", "--follow", "-"}, {"backup", "--follow", "--overwrite", path + "2"}, {"backup", "--keep", "1h", path + "2"},
		{"backup", "--follow", "--keep", "0s", path + "2"}, {"restore", path, "--until", "2027-01-10 09:30"}, {"restore", path, "--keep-queues"},
	} {
		runTransfer(t, exitUsage, flags, arguments...)
	}
	require.Contains(t, runTransfer(t, exitFailure, flags, "restore", filepath.Dir(path)), "MANIFEST is missing")
}

func TestFollowNamesEarlierReleaseAsCauseOfMissingEndpoint(t *testing.T) {
	earlier := httptest.NewServer(http.NotFoundHandler())
	defer earlier.Close()
	require.Contains(t, runTransfer(t, exitFailure, nil, "backup", "--follow", t.TempDir(), "--address", earlier.URL), "may run an earlier release")
}

func TestParseTime(t *testing.T) {
	expected := time.Date(2027, 1, 10, 9, 30, 0, 0, time.UTC)
	for _, text := range []string{
		"2027-01-10T09:30:00Z", "2027-01-10t09:30:00.000z", "2027-01-10T09:30Z", "2027-01-10 10:30:00+01:00", "2027-01-10 04:30:00 -0500",
		"2027-01-10 09:30 UTC", "2027-01-10T09:30:00,000000000+00:00", "1799573400", "1799573400.0", "1799573400000", "15m", "-15m",
	} {
		parsed, err := parseTime(text, expected.Add(15*time.Minute))
		require.NoError(t, err, text)
		require.True(t, expected.Equal(parsed), "%s is %v", text, parsed)
	}
	for _, text := range []string{"", "0", "15", "2027-01-10", "2027-01-10T09:30:00", "2027-01-10 09:30 EST", "20270110093000", "NaN", "yesterday"} {
		_, err := parseTime(text, expected)
		require.Error(t, err, text)
	}
}
