package storage

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
)

// memoryFileSystem has the files of an ephemeral node, which contain no record and end with its process.
type memoryFileSystem struct {
	mutex sync.Mutex
	// files has nil for a directory.
	files map[string]*memoryFile
}

func newMemoryFileSystem() *memoryFileSystem {
	return &memoryFileSystem{files: map[string]*memoryFile{"/": nil}}
}

func (m *memoryFileSystem) Create(path string) (File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.files[path] = new(memoryFile)
	return m.files[path], nil
}

func (m *memoryFileSystem) Open(path string) (File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if file := m.files[path]; file != nil {
		return file, nil
	}
	return nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrNotExist}
}

func (m *memoryFileSystem) OpenDirect(path string) (File, error) {
	if file, err := m.Open(path); err == nil {
		return file, nil
	}
	return m.Create(path)
}

func (*memoryFileSystem) MeasureFreeBytes(string) (int64, error) { return 0, errors.ErrUnsupported }

func (m *memoryFileSystem) Rename(oldPath, newPath string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	file := m.files[oldPath]
	if file == nil {
		return &fs.PathError{Op: "rename", Path: oldPath, Err: fs.ErrNotExist}
	}
	delete(m.files, oldPath)
	m.files[newPath] = file
	return nil
}

func (m *memoryFileSystem) Remove(path string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, exists := m.files[path]; !exists {
		return &fs.PathError{Op: "remove", Path: path, Err: fs.ErrNotExist}
	}
	delete(m.files, path)
	return nil
}

func (m *memoryFileSystem) List(path string) (names []string, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, exists := m.files[path]; !exists {
		return nil, &fs.PathError{Op: "list", Path: path, Err: fs.ErrNotExist}
	}
	for child := range m.files {
		if child != path && filepath.Dir(child) == path {
			names = append(names, filepath.Base(child))
		}
	}
	slices.Sort(names)
	return names, nil
}

func (m *memoryFileSystem) MakeDirectory(path string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for ; path != filepath.Dir(path); path = filepath.Dir(path) {
		m.files[path] = nil
	}
	return nil
}

func (*memoryFileSystem) SyncDirectory(string) error { return nil }

// Lock always succeeds, because one Directory has the file system to itself.
func (m *memoryFileSystem) Lock(path string) (io.Closer, error) { return m.Create(path) }

type memoryFile struct {
	mutex sync.Mutex
	data  []byte
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return bytes.NewReader(f.data).ReadAt(buffer, offset)
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.data = append(f.data, make([]byte, max(0, int(offset)+len(data)-len(f.data)))...)
	return copy(f.data[offset:], data), nil
}

func (f *memoryFile) Size() (int64, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return int64(len(f.data)), nil
}

func (*memoryFile) Sync() error  { return nil }
func (*memoryFile) Close() error { return nil }
