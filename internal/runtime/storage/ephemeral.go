package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// ephemeralFileName is an empty file that marks the data directory of an ephemeral node.
const ephemeralFileName = "ephemeral"

// OpenEphemeral returns an empty directory in memory, whatever options.FileSystem is. path may be empty.
// Otherwise it must not be the data directory of a stable node, and is marked if it is writable.
func OpenEphemeral(path string, options Options) (*Directory, error) {
	if path != "" {
		if err := markEphemeral(path); err != nil {
			return nil, fmt.Errorf("data directory %s: %w", path, err)
		}
	}
	options.FileSystem = newMemoryFileSystem()
	return Open("/memory", options)
}

func markEphemeral(path string) error {
	for _, name := range []string{identityFileName, controlDirectoryName, holderDirectoryName, replicaDirectoryName} {
		if _, err := os.Lstat(filepath.Join(path, name)); err == nil {
			return fmt.Errorf("%w: it has the data of a stable node, which an ephemeral node would not serve; "+
				"unset ephemeral to start that node, or omit the data directory", ErrWrongOwner)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	// The node needs no file, so it also runs on a read-only file system.
	if os.MkdirAll(path, 0o700) == nil {
		_ = os.WriteFile(filepath.Join(path, ephemeralFileName), nil, 0o600)
	}
	return nil
}

// CheckNotEphemeral fails if an ephemeral node has used path. That directory is probably
// not persistent, so a stable node must not store copies in it.
func CheckNotEphemeral(path string) error {
	marker := filepath.Join(path, ephemeralFileName)
	if _, err := os.Lstat(marker); err == nil {
		return fmt.Errorf("data directory %s: %w: an ephemeral node has used it; set ephemeral, or if the directory is persistent, delete %s", path, ErrWrongOwner, marker)
	}
	return nil
}
