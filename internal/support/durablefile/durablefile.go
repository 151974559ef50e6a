// Package durablefile writes small private files that survive a power loss.
package durablefile

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
)

// syncDirectory is replaced by tests, which cannot observe an fsync.
var syncDirectory = SyncDirectory

// Write atomically replaces the file at path, and makes its content and its name durable.
func Write(path string, content []byte) error { return WriteWithTime(path, content, time.Time{}) }

// WriteWithTime is Write for a file whose modification time is modifiedAt, unless that is zero.
func WriteWithTime(path string, content []byte, modifiedAt time.Time) error {
	directory := filepath.Dir(path)
	file, err := renameio.NewPendingFile(path, renameio.WithPermissions(0o600), renameio.WithExistingPermissions(), renameio.WithTempDir(directory))
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // it only removes the temporary name
	if _, err = file.Write(content); err == nil && !modifiedAt.IsZero() {
		err = os.Chtimes(file.Name(), time.Time{}, modifiedAt)
	}
	if err == nil {
		err = file.CloseAtomicallyReplace()
	}
	if err != nil {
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
