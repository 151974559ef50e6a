package history

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// EntryBytes is the size of an Entry in a file.
	EntryBytes = int(unsafe.Sizeof(Entry{}))
	// chunkEntryCount makes a chunk a multiple of every page size up to 32 KiB.
	chunkEntryCount = 4096
	chunkBytes      = chunkEntryCount * EntryBytes
	// residentChunkCount covers the previous, the current and the next chunk.
	residentChunkCount = 3
)

// zeroChunk is never written, so it occupies no memory.
var zeroChunk [chunkBytes]byte

// Writer appends entries to a file through a shared memory mapping. An entry
// reaches the kernel without a system call, and so survives kill -9 of the
// process. It is safe for concurrent use, and takes no lock: a goroutine maps
// each chunk of the file before it is needed.
type Writer struct {
	current atomic.Pointer[chunk]
	// file and mappings belong to the goroutine that maps a chunk. Each starts after the previous one has ended.
	file     *os.File
	mappings [][]byte
}

// chunk is a mapped part of the file.
type chunk struct {
	entries *[chunkEntryCount]Entry
	// next or err is set before hasNext is closed.
	next    *chunk
	err     error
	hasNext chan struct{}
	// claimedCount exceeds chunkEntryCount once the chunk is full.
	claimedCount atomic.Int64
}

// CreateWriter creates the file at path, which must not exist.
func CreateWriter(path string) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	w := &Writer{file: file}
	first, err := w.mapChunk()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	w.current.Store(first)
	go w.mapSuccessor(first)
	return w, nil
}

// Append stores entry and returns its address in the file. Until Close, the
// caller may update it there. It must assign Outcome and Completion after the
// fields that they mark as valid, because the process may die between any two stores.
func (w *Writer) Append(entry Entry) (*Entry, error) {
	for {
		current := w.current.Load()
		if index := current.claimedCount.Add(1) - 1; index < chunkEntryCount {
			stored, outcome := &current.entries[index], entry.Outcome
			entry.Outcome = 0
			*stored = entry
			stored.Outcome = outcome
			return stored, nil
		}
		if <-current.hasNext; current.err != nil {
			return nil, fmt.Errorf("extend history %s: %w", w.file.Name(), current.err)
		}
		if w.current.CompareAndSwap(current, current.next) {
			go w.mapSuccessor(current.next)
		}
	}
}

func (w *Writer) mapSuccessor(last *chunk) {
	last.next, last.err = w.mapChunk()
	close(last.hasNext)
}

func (w *Writer) mapChunk() (*chunk, error) {
	// Writing the chunk turns a full disk into an error instead of a SIGBUS.
	offset := int64(len(w.mappings)) * int64(chunkBytes)
	if _, err := w.file.WriteAt(zeroChunk[:], offset); err != nil {
		return nil, err
	}
	mapping, err := unix.Mmap(int(w.file.Fd()), offset, chunkBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	w.mappings = append(w.mappings, mapping)
	// This goroutine takes the page faults, which would otherwise count as latency.
	for offset := 0; offset < chunkBytes; offset += os.Getpagesize() {
		mapping[offset] = 0
	}
	// Old chunks leave the resident set, which the benchmark reports, but stay
	// mapped for the calls that are still in flight.
	if index := len(w.mappings) - 1 - residentChunkCount; index >= 0 {
		err = unix.Madvise(w.mappings[index], unix.MADV_DONTNEED)
	}
	return &chunk{entries: (*[chunkEntryCount]Entry)(unsafe.Pointer(&mapping[0])), hasNext: make(chan struct{})}, err
}

// Close unmaps and closes the file. It must not be concurrent with Append.
func (w *Writer) Close() (err error) {
	<-w.current.Load().hasNext
	for _, mapping := range w.mappings {
		err = errors.Join(err, unix.Munmap(mapping))
	}
	w.mappings = nil
	return errors.Join(err, w.file.Close())
}
