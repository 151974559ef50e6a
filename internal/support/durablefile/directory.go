package durablefile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// FileSystem has the operations of MakeDirectoryIn. MakeDirectory succeeds if the directory exists.
type FileSystem interface {
	List(path string) ([]string, error)
	MakeDirectory(path string) error
	SyncDirectory(path string) error
}

type osFileSystem struct{}

// List returns no names, since MakeDirectoryIn needs only the error.
func (osFileSystem) List(path string) ([]string, error) {
	_, err := os.Stat(path)
	return nil, err
}

func (osFileSystem) MakeDirectory(path string) error { return os.MkdirAll(path, 0o700) }

func (osFileSystem) SyncDirectory(path string) error { return SyncDirectory(path) }

// MakeDirectory is MakeDirectoryIn for the operating system's files, with mode 0700.
func MakeDirectory(path string) error { return MakeDirectoryIn(osFileSystem{}, filepath.Clean(path)) }

// MakeDirectoryIn creates path and its missing parents, and syncs their names. It also syncs
// the name of the first parent that exists, which a killed process may have just created.
func MakeDirectoryIn(fileSystem FileSystem, path string) error {
	parent := filepath.Dir(path)
	if _, err := fileSystem.List(path); errors.Is(err, fs.ErrNotExist) && parent != path {
		if err := MakeDirectoryIn(fileSystem, parent); err != nil {
			return err
		}
	}
	if err := fileSystem.MakeDirectory(path); err != nil {
		return err
	}
	// This user has not written to a parent that is unreadable, read-only, or on a
	// file system without fsync, as the parent of a mount point may be.
	err := fileSystem.SyncDirectory(parent)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}
