// Package durablefile writes small private files that survive a power loss.
package durablefile

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// syncDirectory is replaced by tests, which cannot observe an fsync.
var syncDirectory = SyncDirectory

// Write atomically replaces the file at path, and makes its content and its name durable.
func Write(path string, content []byte) error {
	directory := filepath.Dir(path)
	if err := renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(directory)); err != nil {
		return err
	}
	return syncDirectory(directory)
}

// SyncDirectory makes the names in the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
