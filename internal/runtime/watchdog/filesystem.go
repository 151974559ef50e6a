package watchdog

import (
	"io"

	"github.com/roamkv/roamkv/internal/runtime/storage"
)

// monitoredFileSystem reports every call of a storage.FileSystem to a StallDetector.
// It embeds nothing, so that a new method of the interface cannot bypass it.
type monitoredFileSystem struct {
	inner    storage.FileSystem
	detector *StallDetector
}

// MonitorFileSystem returns inner with each of its calls counted in DiskCalls.
func (w *Watchdog) MonitorFileSystem(inner storage.FileSystem) storage.FileSystem {
	return monitoredFileSystem{inner, &w.DiskCalls}
}

func (m monitoredFileSystem) wrapFile(file storage.File, err error) (storage.File, error) {
	if err != nil {
		return nil, err
	}
	return monitoredFile{file, m.detector}, nil
}

func (m monitoredFileSystem) Create(path string) (storage.File, error) {
	defer m.detector.EndCall(m.detector.BeginCall())
	return m.wrapFile(m.inner.Create(path))
}

func (m monitoredFileSystem) Open(path string) (storage.File, error) {
	defer m.detector.EndCall(m.detector.BeginCall())
	return m.wrapFile(m.inner.Open(path))
}

func (m monitoredFileSystem) OpenDirect(path string) (storage.File, error) {
	defer m.detector.EndCall(m.detector.BeginCall())
	return m.wrapFile(m.inner.OpenDirect(path))
}

func (m monitoredFileSystem) Rename(oldPath, newPath string) error {
	defer m.detector.EndCall(m.detector.BeginCall())
	return m.inner.Rename(oldPath, newPath)
}

func (m monitoredFileSystem) Remove(path string) error {
	defer m.detector.EndCall(m.detector.BeginCall())
	return m.inner.Remove(path)
}

func (m monitoredFileSystem) List(path string) ([]string, error) {
	defer m.detector.EndCall(m.detector.BeginCall())
	return m.inner.List(path)
}

func (m monitoredFileSystem) MakeDirectory(path string) error {
	defer m.detector.EndCall(m.detector.BeginCall())
	return m.inner.MakeDirectory(path)
}

func (m monitoredFileSystem) SyncDirectory(path string) error {
	defer m.detector.EndCall(m.detector.BeginCall())
	return m.inner.SyncDirectory(path)
}

func (m monitoredFileSystem) MeasureFreeBytes(path string) (int64, error) {
	defer m.detector.EndCall(m.detector.BeginCall())
	return m.inner.MeasureFreeBytes(path)
}

func (m monitoredFileSystem) Lock(path string) (io.Closer, error) {
	defer m.detector.EndCall(m.detector.BeginCall())
	return m.inner.Lock(path)
}

type monitoredFile struct {
	inner    storage.File
	detector *StallDetector
}

func (m monitoredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer m.detector.EndCall(m.detector.BeginCall())
	return m.inner.ReadAt(buffer, offset)
}

func (m monitoredFile) WriteAt(buffer []byte, offset int64) (int, error) {
	defer m.detector.EndCall(m.detector.BeginCall())
	return m.inner.WriteAt(buffer, offset)
}

func (m monitoredFile) Size() (int64, error) {
	defer m.detector.EndCall(m.detector.BeginCall())
	return m.inner.Size()
}

func (m monitoredFile) Sync() error {
	defer m.detector.EndCall(m.detector.BeginCall())
	return m.inner.Sync()
}

func (m monitoredFile) Close() error {
	defer m.detector.EndCall(m.detector.BeginCall())
	return m.inner.Close()
}
