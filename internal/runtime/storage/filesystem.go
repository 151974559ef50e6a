package storage

import (
	"io"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/roamkv/roamkv/internal/support/durablefile"
)

// FileSystem is the I/O that the package uses. Tests substitute one that
// crashes, hangs or fills up.
type FileSystem interface {
	// Create opens an empty file for reading and writing, replacing any other.
	Create(path string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(path string) (File, error)
	// OpenDirect opens or creates a file whose every write is followed by Sync, and has an
	// address, an offset and a size that are multiples of blockBytes.
	OpenDirect(path string) (File, error)
	Rename(oldPath, newPath string) error
	Remove(path string) error
	// List returns the sorted names in a directory.
	List(path string) ([]string, error)
	// MakeDirectory creates a directory and its parents, unless they exist.
	MakeDirectory(path string) error
	// SyncDirectory makes the names in a directory durable.
	SyncDirectory(path string) error
	// MeasureFreeBytes returns the space that is left to the files in a directory, or errors.ErrUnsupported.
	MeasureFreeBytes(path string) (int64, error)
	// Lock takes an exclusive lock on a file, or returns ErrLocked.
	Lock(path string) (io.Closer, error)
}

// File is an open file. A crash may keep any subset of the 512-byte sectors
// written since the last Sync, but does not tear a sector. After a failed Sync,
// those sectors become durable only if they are written again.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	// Sync makes the contents and size durable.
	Sync() error
}

// OSFileSystem is the FileSystem of the operating system. What it creates is
// private to the user.
type OSFileSystem struct{}

type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func openOSFile(path string, flags int) (File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

// Create implements FileSystem.
func (OSFileSystem) Create(path string) (File, error) {
	return openOSFile(path, os.O_CREATE|os.O_TRUNC)
}

// Open implements FileSystem.
func (OSFileSystem) Open(path string) (File, error) { return openOSFile(path, 0) }

// Rename implements FileSystem.
func (OSFileSystem) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// Remove implements FileSystem.
func (OSFileSystem) Remove(path string) error { return os.Remove(path) }

// MakeDirectory implements FileSystem.
func (OSFileSystem) MakeDirectory(path string) error { return os.MkdirAll(path, 0o700) }

// List implements FileSystem.
func (OSFileSystem) List(path string) ([]string, error) {
	entries, err := os.ReadDir(path)
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

// SyncDirectory implements FileSystem.
func (OSFileSystem) SyncDirectory(path string) error { return durablefile.SyncDirectory(path) }

// Lock implements FileSystem. The lock ends with the process, or at Close even
// if a forked child still shares its descriptor.
func (OSFileSystem) Lock(path string) (io.Closer, error) {
	lock := flock.New(path, flock.SetFlag(os.O_RDWR|os.O_CREATE))
	isLocked, err := lock.TryLock()
	if err != nil {
		return nil, &os.PathError{Op: "flock", Path: path, Err: err}
	}
	if !isLocked {
		return nil, ErrLocked
	}
	return lock, nil
}

func writeAndSync(file File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.Sync()
}

// replaceFile durably and atomically sets the contents of path, and returns
// the open file.
func replaceFile(fileSystem FileSystem, path string, contents []byte) (File, error) {
	temporaryPath := path + ".tmp"
	file, err := fileSystem.Create(temporaryPath)
	if err != nil {
		return nil, err
	}
	err = writeAndSync(file, contents, 0)
	if err == nil {
		err = fileSystem.Rename(temporaryPath, path)
	}
	if err == nil {
		err = fileSystem.SyncDirectory(filepath.Dir(path))
	}
	if err != nil {
		file.Close()
		_ = fileSystem.Remove(temporaryPath) // It frees space; the next attempt does not depend on it.
		return nil, err
	}
	return file, nil
}

// readPrefix returns up to maxBytes from the start of file.
func readPrefix(file File, maxBytes int64) ([]byte, error) {
	return io.ReadAll(io.NewSectionReader(file, 0, maxBytes))
}
