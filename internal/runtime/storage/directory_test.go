package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/versioned"
)

var testOptions = Options{ClusterID: "cluster", NodeName: "node"}

// createDirectory writes the contents that requireContents expects.
func createDirectory(t *testing.T, path string) {
	options := testOptions
	options.MinSegmentBytes = 512
	d := &Directory{path: path, options: options.applyDefaults()}
	require.NoError(t, d.open())
	require.NoError(t, d.control.Replace([]byte("snapshot")))
	require.NoError(t, d.control.Append([]byte("first"), []byte("second")))
	d.replicas.Put(0, "removed", versioned.Copy{})
	syncLog(t, d.replicas)
	require.NoError(t, d.replicas.runMaintenance())
	for target, copied := range expectedState.copies {
		base := versioned.Copy{Header: versioned.Header{Version: versioned.Version{Sequence: 1}}, Value: "old " + copied.Value}
		d.replicas.Put(target.partition, target.key, base)
		if copied.Tombstone {
			d.replicas.Put(target.partition, target.key, copied)
		} else {
			require.True(t, putAsPatch(d.replicas, target, base, copied))
		}
	}
	d.replicas.Remove(0, "removed")
	d.replicas.SetSyncMark(1, expectedState.syncMarks[1])
	require.NoError(t, d.Close())
}

var expectedState = logState{
	syncMarks: [testPartitionCount]uint64{1: 9},
	copies: map[partitionKey]versioned.Copy{
		{1, "live"}: {
			Header: versioned.Header{Version: versioned.Version{Sequence: 1 << 40, Counter: 2}, Deadline: 1800000000000, Holder: 3},
			Value:  "value", Metadata: "metadata",
		},
		{2, "deleted"}: {Header: versioned.Header{Version: versioned.Version{Sequence: 4, Counter: 5}, Tombstone: true}},
	},
}

func requireContents(t *testing.T, path string, hasControl, hasReplicas bool) {
	var logs bytes.Buffer
	options := testOptions
	options.Logger = slog.New(slog.NewTextHandler(&logs, &slog.HandlerOptions{Level: slog.LevelWarn}))
	d, err := Open(path, options)
	require.NoError(t, err)
	expectedEntries, expected := [][]byte{[]byte("snapshot"), []byte("first"), []byte("second")}, expectedState
	if !hasControl {
		expectedEntries = nil
	}
	if !hasReplicas {
		expected = newLogState()
	}
	_, entries := d.Control()
	require.Equal(t, expectedEntries, entries)
	require.Equal(t, expected, readState(t, d.Replicas()))
	require.NoError(t, d.Close())
	require.NoError(t, d.Close())
	require.Equal(t, hasControl && hasReplicas, logs.Len() == 0)
}

func TestOldestFormatIsRaisedOnlyAfterBothLogsOpen(t *testing.T) {
	path := t.TempDir()
	require.NoError(t, os.CopyFS(path, os.DirFS(fmt.Sprint("testdata/format-", OldestFormatVersion))))
	requireFormat := func(expected int) {
		contents, err := os.ReadFile(filepath.Join(path, identityFileName))
		require.NoError(t, err)
		require.Contains(t, string(contents), fmt.Sprintf(`"format":%d,`, expected))
	}

	manifestPath := filepath.Join(path, replicaDirectoryName, manifestFileName)
	require.NoError(t, errors.Join(os.Rename(manifestPath, manifestPath+".moved"), os.Mkdir(manifestPath, 0o700)))
	_, err := Open(path, testOptions)
	require.ErrorIs(t, err, syscall.EISDIR)
	requireFormat(OldestFormatVersion)
	require.NoError(t, errors.Join(os.Remove(manifestPath), os.Rename(manifestPath+".moved", manifestPath)))

	for range 2 {
		requireContents(t, path, true, true)
		requireFormat(baseFormatVersion)
	}
}

func TestOpenRefusalsLoseNothing(t *testing.T) {
	path := filepath.Join(t.TempDir(), "nested", "data")
	createDirectory(t, path)

	holder, err := Open(path, testOptions)
	require.NoError(t, err)
	_, err = Open(path, testOptions)
	require.ErrorIs(t, err, ErrLocked)
	require.NoError(t, holder.Close())

	for _, options := range []Options{{ClusterID: "other", NodeName: "node"}, {ClusterID: "cluster", NodeName: "other"}} {
		_, err = Open(path, options)
		require.ErrorIs(t, err, ErrWrongOwner)
		require.ErrorContains(t, err, `"other"`)
	}

	identityPath := filepath.Join(path, identityFileName)
	original, err := os.ReadFile(identityPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(identityPath, []byte(`{"checksum": "of another type", "format": 1000}`), 0o600))
	_, err = Open(path, testOptions)
	require.ErrorIs(t, err, ErrNewerFormat)
	require.NoError(t, os.WriteFile(identityPath, original, 0o600))

	requireContents(t, path, true, true)
}

func TestFilesArePrivate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "data")
	createDirectory(t, path)
	require.NoError(t, filepath.Walk(path, func(path string, info fs.FileInfo, err error) error {
		require.NoError(t, err)
		require.Zero(t, info.Mode().Perm()&0o077, path)
		return nil
	}))
}

func TestCorruptFileQuarantinesOnlyItsLog(t *testing.T) {
	for name, expected := range map[string]struct{ hasControl, hasReplicas bool }{
		identityFileName:                   {false, false},
		"control/log":                      {false, true},
		"replicas/manifest":                {true, false},
		"replicas/" + formatSegmentName(1): {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			path := t.TempDir()
			for range 2 { // The second quarantine must not collide with the first.
				createDirectory(t, path)
				contents, err := os.ReadFile(filepath.Join(path, name))
				require.NoError(t, err)
				_, _ = rand.NewChaCha8([32]byte{}).Read(contents[16:24])
				require.NoError(t, os.WriteFile(filepath.Join(path, name), contents, 0o600))
				requireContents(t, path, expected.hasControl, expected.hasReplicas)
			}
		})
	}
}
