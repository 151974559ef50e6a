package main

import (
	"context"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// parseChangeLines returns the last line of each key.
func parseChangeLines(t *testing.T, output string) map[string]map[string]any {
	lines := map[string]map[string]any{}
	for line := range strings.Lines(output) {
		var fields map[string]any
		require.NoError(t, json.Unmarshal([]byte(line), &fields), line)
		lines[fields["key"].(string)] = fields
	}
	return lines
}

func TestChangesPrintsLinesAndContinuesFromCursor(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	served, path := cluster.Node(0), filepath.Join(t.TempDir(), "cursor")
	reader, _ := serveWithPasswords(t, served)
	readLines := func(flags ...string) map[string]map[string]any {
		return parseChangeLines(t, runTransfer(t, exitSuccess, reader, append([]string{"changes", "--once"}, flags...)...))
	}
	require.Empty(t, readLines("--cursor-file", path))
	require.NoError(t, served.Set(t.Context(), "binary", "\xff"))
	require.NoError(t, served.Set(t.Context(), "empty", ""))
	handle, err := served.Acquire(t.Context(), "device")
	require.NoError(t, err)
	require.NoError(t, handle.SetField(t.Context(), "state", "<on>"))

	lines := readLines("--cursor-file", path)
	require.Equal(t, map[string]any{"base64": "/w=="}, lines["binary"]["value"])
	require.Subset(t, lines["empty"], map[string]any{"value": "", "deleted": false, "held": false, "token": "0"})
	require.Subset(t, lines["device"], map[string]any{
		"fields": []any{map[string]any{"name": "state", "value": "<on>"}}, "held": true, "holder": cluster.Config(0).Name,
	})

	_, err = served.Delete(t.Context(), "empty")
	require.NoError(t, err)
	savedCursor, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte("\ufeff\r\n"+string(savedCursor)+"\r\n"), 0o600)) // as an editor may save it
	require.Equal(t, true, readLines("--cursor-file", path)["empty"]["deleted"])
	require.Equal(t, true, readLines("--cursor", lines["empty"]["cursor"].(string), "--prefix", "e")["empty"]["deleted"])
	require.Empty(t, readLines("--cursor", lines["empty"]["cursor"].(string), "--prefix", "other"))
}

func TestChangesRefusesBadCursorsAndParts(t *testing.T) {
	reader, _ := serveWithPasswords(t, testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0))
	other, _ := serveWithPasswords(t, testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0))
	path := filepath.Join(t.TempDir(), "cursor")
	runTransfer(t, exitSuccess, reader, "changes", "--once", "--cursor-file", path)
	require.Contains(t, runTransfer(t, exitNegative, other, "changes", "--cursor-file", path), "another cluster")
	for _, flags := range [][]string{{"--cursor", ""}, {"--cursor", "1"}, {"--part", "1"}, {"--part", "2/2"}, {"--part", "0/0"}, {"--cursor-file", path + ".absent/cursor"}} {
		runTransfer(t, exitUsage, reader, append([]string{"changes"}, flags...)...)
	}
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.Contains(t, runTransfer(t, exitUsage, reader, "changes", "--cursor-file", path), "is empty")
}

func TestInterruptEndsChangesWhileOutputIsBlocked(t *testing.T) {
	served := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
	reader, _ := serveWithPasswords(t, served)
	flags := append([]string{"--cursor-file", filepath.Join(t.TempDir(), "cursor")}, reader...)
	runTransfer(t, exitSuccess, flags, "changes", "--once")
	require.NoError(t, served.Set(t.Context(), "key", "value"))
	ctx, cancel := context.WithCancel(t.Context())
	output, input := io.Pipe()
	defer output.Close()
	go func() {
		defer cancel()
		_, _ = output.Read(make([]byte, 1)) // leaves the rest of the line blocked
	}()
	command := newChangesCommand()
	command.SetArgs(flags)
	command.SetOut(input)

	require.NoError(t, command.ExecuteContext(ctx))
}

// syncObserver is a regular file that calls onSync before each sync.
type syncObserver struct {
	*os.File
	onSync func()
}

func (o syncObserver) Sync() error {
	o.onSync()
	return o.File.Sync()
}

// K1524.
func TestChangesSyncsOutputBeforeCursor(t *testing.T) {
	served, directory := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), t.TempDir()
	reader, _ := serveWithPasswords(t, served)
	cursorPath := filepath.Join(directory, "cursor")
	flags := append([]string{"--once", "--cursor-file", cursorPath}, reader...)
	runTransfer(t, exitSuccess, flags, "changes")
	require.NoError(t, served.Set(t.Context(), "key", "value"))
	output, err := os.Create(filepath.Join(directory, "output"))
	require.NoError(t, err)
	defer output.Close()
	var cursorsAtSync []string
	command := newChangesCommand()
	command.SetArgs(flags)
	command.SetOut(syncObserver{output, func() {
		cursor, _ := os.ReadFile(cursorPath) // The check below fails without it.
		cursorsAtSync = append(cursorsAtSync, strings.TrimSpace(string(cursor)))
	}})

	require.NoError(t, command.ExecuteContext(t.Context()))
	require.NotEmpty(t, cursorsAtSync)
	require.Contains(t, runTransfer(t, exitSuccess, reader, "changes", "--once", "--cursor", cursorsAtSync[0]), `"key":"key"`)
}
