//go:build !roamkv_portable

package storage

import (
	"errors"
	"io"
	"os"
	"runtime"
	"syscall"
	"unsafe"
)

// directFile makes each write durable with one system call, and bypasses the page cache.
// That spares the kernel's threads most of their work. See journal/design/owner-log.md.
type directFile struct{ osFile }

// OpenDirect implements FileSystem.
func (OSFileSystem) OpenDirect(path string) (File, error) {
	file, err := openOSFile(path, os.O_CREATE|syscall.O_DIRECT|syscall.O_DSYNC)
	if errors.Is(err, syscall.EINVAL) {
		return openOSFile(path, os.O_CREATE) // The file system has no direct I/O.
	} else if err != nil {
		return nil, err
	}
	return directFile{file.(osFile)}, nil
}

func (directFile) Sync() error { return nil }

// WriteAt blocks under the same condition as osFile.Sync, and for a large write: the
// kernel may finish one that extends the file before its submission returns.
func (f directFile) WriteAt(data []byte, offset int64) (int, error) {
	if len(data) >= holderGrowthBytes || mayBlock() {
		return f.File.WriteAt(data, offset)
	}
	address := uint64(uintptr(unsafe.Pointer(unsafe.SliceData(data))))
	request := controlBlock{opcode: opcodeWrite, descriptor: uint32(f.Fd()), buffer: address, byteCount: uint64(len(data)), offset: offset}
	writtenBytes, isSubmitted, err := runAsynchronously(request)
	runtime.KeepAlive(data)
	switch {
	case !isSubmitted:
		return f.File.WriteAt(data, offset)
	case err != nil:
		return 0, &os.PathError{Op: "write", Path: f.Name(), Err: err}
	case writtenBytes < len(data):
		return writtenBytes, io.ErrShortWrite
	}
	return writtenBytes, nil
}
