package history

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// EntryBytes is the size of an Entry in a file.
	EntryBytes = int(unsafe.Sizeof(Entry{}))
	// chunkEntryCount makes a chunk a multiple of every page size up to 32 KiB.
	chunkEntryCount = 4096
	chunkBytes      = chunkEntryCount * EntryBytes
)

// zeroChunk is never written, so it occupies no memory.
var zeroChunk [chunkBytes]byte

// Writer appends entries to a file through a shared memory mapping. An entry
// reaches the kernel without a system call, and so survives kill -9 of the
// process. It is safe for concurrent use.
type Writer struct {
	mutex  sync.Mutex
	file   *os.File
	chunks [][]byte
	unused []Entry
}

// CreateWriter creates the file at path, which must not exist.
func CreateWriter(path string) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	return &Writer{file: file}, nil
}

// Append stores entry and returns its address in the file. Until Close, the
// caller may update it there. It must assign Outcome and Completion after the
// fields that they mark as valid, because the process may die between any two stores.
func (w *Writer) Append(entry Entry) (*Entry, error) {
	w.mutex.Lock()
	if len(w.unused) == 0 {
		if err := w.mapNextChunk(); err != nil {
			w.mutex.Unlock()
			return nil, fmt.Errorf("extend history %s: %w", w.file.Name(), err)
		}
	}
	stored := &w.unused[0]
	w.unused = w.unused[1:]
	w.mutex.Unlock()

	outcome := entry.Outcome
	entry.Outcome = 0
	*stored = entry
	stored.Outcome = outcome
	return stored, nil
}

func (w *Writer) mapNextChunk() error {
	// Writing the chunk turns a full disk into an error instead of a SIGBUS.
	offset := int64(len(w.chunks)) * int64(chunkBytes)
	if _, err := w.file.WriteAt(zeroChunk[:], offset); err != nil {
		return err
	}
	chunk, err := unix.Mmap(int(w.file.Fd()), offset, chunkBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	w.chunks = append(w.chunks, chunk)
	w.unused = unsafe.Slice((*Entry)(unsafe.Pointer(&chunk[0])), chunkEntryCount)
	if len(w.chunks) < 3 {
		return nil
	}
	// Old chunks leave the resident set, which the benchmark reports, but stay
	// mapped for the calls that are still in flight.
	return unix.Madvise(w.chunks[len(w.chunks)-3], unix.MADV_DONTNEED)
}

// Close unmaps and closes the file.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var err error
	for _, chunk := range w.chunks {
		err = errors.Join(err, unix.Munmap(chunk))
	}
	w.chunks, w.unused = nil, nil
	return errors.Join(err, w.file.Close())
}
