package storage

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEphemeralNodeRefusesDirectoryOfStableNode(t *testing.T) {
	path := t.TempDir()
	createDirectory(t, path)
	_, err := OpenEphemeral(path, testOptions)
	require.ErrorIs(t, err, ErrWrongOwner)

	require.NoError(t, CheckNotEphemeral(path))
	requireContents(t, path, true, true)
}

func TestEphemeralNodeWritesOnlyItsMark(t *testing.T) {
	path := filepath.Join(t.TempDir(), "data")
	d, err := OpenEphemeral(path, testOptions)
	require.NoError(t, err)
	require.NoError(t, d.control.Replace([]byte("snapshot")))
	require.NoError(t, d.control.Append([]byte("entry")))
	require.NoError(t, d.Close())

	entries, err := os.ReadDir(path)
	require.NoError(t, err)
	require.Len(t, entries, 1)
	require.ErrorIs(t, CheckNotEphemeral(path), ErrWrongOwner)
}
