package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"unsafe"

	"github.com/roamkv/roamkv/internal/support/collections"
)

// The holder log stores a node's copies of owner logs. It has two files, which are
// overwritten in turn, so that a commit changes no metadata of the file system. Each
// begins with a snapshot under a new tag, and the one of the higher generation counts.
//
//	file     +----------------+-------+-----      payload  +---------------+------+---------+
//	         | snapshot batch | batch | ...                | varint length | data | padding |
//	         +----------------+-------+-----               +---------------+------+---------+
//
// A batch's previous end has the generation in place of a segment number. The padding
// extends each batch to whole blocks, as direct I/O requires.
const (
	holderDirectoryName = "owner-logs"
	blockBytes          = 4096
	// holderGrowthBytes of zeros follow a batch that extends its file.
	holderGrowthBytes = 1 << 20
)

var holderFileNames = [2]string{"even", "odd"}

// HolderLog is one half of a HolderStore. It is not safe for concurrent use.
type HolderLog struct {
	fileSystem FileSystem
	directory  string
	// files are opened at their first write. The one in use is files[generation%2].
	files [2]File
	sizes [2]int64
	// end is the generation and the offset of the next batch.
	end    location
	tag    uint64
	marker endMarker
	buffer *alignedBuffer
}

// openHolderLog also returns the data of the last snapshot and the writes after it.
func openHolderLog(fileSystem FileSystem, directory string) (_ *HolderLog, writes [][]byte, err error) {
	h := &HolderLog{fileSystem: fileSystem, directory: directory, buffer: new(alignedBuffer)}
	if err = h.marker.open(fileSystem, directory); err == nil {
		writes, err = h.recoverWrites()
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("%s: %w", holderDirectoryName, err), h.close())
	}
	return h, writes, nil
}

func (h *HolderLog) recoverWrites() (writes [][]byte, _ error) {
	var failures [2]error
	var generations [2]uint32
	var writeCounts [2]int
	var tags [2]uint64
	for index, name := range holderFileNames {
		end, fileWrites, err := readHolderFile(h.fileSystem, filepath.Join(h.directory, name), &tags[index])
		switch generations[index], writeCounts[index] = end.getSegment(), len(fileWrites); {
		case errors.Is(err, ErrCorrupt):
			failures[index] = fmt.Errorf("file %s: %w", name, err)
		case err != nil:
			return nil, err // Without this file, damage to the other could not be told from a torn snapshot.
		case end > h.end:
			h.end, h.tag, writes = end, tags[index], fileWrites
		}
	}
	for index, err := range failures {
		// A torn snapshot can leave the first sector of the generation before last, and destroy others.
		if err != nil && generations[index]+1 != h.end.getSegment() {
			return nil, err
		}
	}
	if h.end < h.marker.end {
		return nil, fmt.Errorf("%w: the log ends before offset %d of generation %d", ErrCorrupt, h.marker.end.getOffset(), h.marker.end.getSegment())
	}
	// If the marker lags, damage to a snapshot or its tag shows only in the batches that follow it.
	// A value can imitate one, so the search accepts any tag only if the marker lacks the right one.
	generation := h.end.getSegment()
	if hasMarkedTag := h.tag != 0 && h.tag == h.marker.getTag(generation); writeCounts[generation%2] <= 1 && !hasMarkedTag {
		if err := h.checkNoBatchFrom(h.end, 0); err != nil {
			return nil, err
		}
	}
	if writeCounts[(generation+1)%2] == 0 {
		if err := h.checkNoBatchFrom(makeLocation(generation+1, blockBytes), h.marker.getTag(generation+1)); err != nil {
			return nil, err
		}
	}
	return writes, nil
}

// checkNoBatchFrom returns ErrCorrupt if the generation of start has a batch at or after start.
// Unless expectedTag is 0, it ignores batches under other tags.
func (h *HolderLog) checkNoBatchFrom(start location, expectedTag uint64) error {
	file, err := h.fileSystem.Open(filepath.Join(h.directory, holderFileNames[start.getSegment()%2]))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Size()
	for offset := start.getOffset(); err == nil && offset < min(size, maxFileBytes); offset += blockBytes {
		var isFound bool
		if isFound, err = hasBatchAt(file, size, makeLocation(start.getSegment(), offset)); !isFound {
			continue
		}
		var tag uint64
		if tag, err = readTag(io.NewSectionReader(file, offset, size-offset)); err == nil && (expectedTag == 0 || tag == expectedTag) {
			return fmt.Errorf("%w: the snapshot of generation %d is damaged", ErrCorrupt, start.getSegment())
		}
	}
	return err
}

// readHolderFile makes what it returns durable, because the next snapshot overwrites the other file.
// With ErrCorrupt, end has the generation that the file's first header states. It sets tag to that header's.
func readHolderFile(fileSystem FileSystem, path string, tag *uint64) (end location, writes [][]byte, _ error) {
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil, nil
	} else if err != nil {
		return 0, nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil || size < batchHeaderBytes {
		return 0, nil, err
	}
	var header [batchHeaderBytes]byte
	_, err = file.ReadAt(header[:], 0)
	start := location(binary.LittleEndian.Uint64(header[16:]))
	if *tag = binary.LittleEndian.Uint64(header[:]); err != nil || *tag == 0 {
		return 0, nil, err
	}
	var scanner batchScanner
	for scanner.reset(file, size, *tag); scanner.scanBatch(); end = makeLocation(scanner.getPreviousEnd().getSegment(), scanner.end) {
		payload, _ := scanner.getPayload()
		reader := fieldReader{input: payload}
		if writes = append(writes, slices.Clone(reader.readBytes())); reader.isMalformed || end != 0 && scanner.getPreviousEnd() != end {
			return start, nil, fmt.Errorf("%w: malformed batch at offset %d", ErrCorrupt, end.getOffset())
		}
	}
	if err := scanner.checkTail(); err != nil {
		return start, nil, err
	}
	return end, writes, errors.Join(scanner.rewriteLastBatch(file, scanner.end), file.Sync())
}

// Write stores data durably. A crash keeps all of it or none. The first write of a
// process, and the one after a failure, must be a snapshot.
func (h *HolderLog) Write(data []byte, isSnapshot bool) error {
	start, tag := h.end, h.tag
	if isSnapshot {
		start, tag = makeLocation(start.getSegment()+1, 0), generateTag()
		if err := h.marker.recordNextTag(h.tag, h.end, tag); err != nil {
			return err
		}
	}
	index := start.getSegment() % 2
	if err := h.openFile(index); err != nil {
		return err
	}
	batchBytes := (batchHeaderBytes + binary.MaxVarintLen32 + len(data) + blockBytes - 1) &^ (blockBytes - 1)
	if start.getOffset()+int64(batchBytes) > maxFileBytes {
		return fmt.Errorf("%s: generation %d would exceed %d bytes", holderDirectoryName, start.getSegment(), int64(maxFileBytes))
	}
	writeBytes := batchBytes
	if start.getOffset()+int64(batchBytes) > h.sizes[index] {
		writeBytes += holderGrowthBytes
	}
	buffer := h.buffer.take(writeBytes)
	clear(buffer[len(appendField(buffer[:batchHeaderBytes], data)):])
	sealBatch(buffer[:batchBytes], tag, start)
	if err := writeAndSync(h.files[index], buffer, start.getOffset()); err != nil {
		return err
	}
	h.end, h.sizes[index] = start+location(batchBytes), max(h.sizes[index], start.getOffset()+int64(writeBytes))
	h.tag = tag
	h.marker.recordEnd(h.tag, h.end)
	return nil
}

func (h *HolderLog) openFile(index uint32) error {
	if h.files[index] != nil {
		return nil
	}
	file, err := h.fileSystem.OpenDirect(filepath.Join(h.directory, holderFileNames[index]))
	if err != nil {
		return err
	}
	size, err := file.Size()
	if err := errors.Join(err, h.fileSystem.SyncDirectory(h.directory)); err != nil {
		return errors.Join(err, file.Close())
	}
	h.files[index], h.sizes[index] = file, size
	return nil
}

// alignedBuffer is memory for direct I/O. The halves of a HolderStore share one, so that the idle half keeps none.
type alignedBuffer struct {
	bytes []byte
	limit collections.BufferLimit
}

// take returns byteCount bytes at an address that is a multiple of blockBytes. They are valid until the next call.
func (b *alignedBuffer) take(byteCount int) []byte {
	if maxBytes := b.limit.RecordUse(byteCount, maxIdleBufferBytes); byteCount > len(b.bytes) || len(b.bytes) > maxBytes {
		// The margin is for the next larger write.
		allocated := make([]byte, byteCount+min(byteCount/2, maxIdleBufferBytes)+blockBytes)
		b.bytes = allocated[-uintptr(unsafe.Pointer(unsafe.SliceData(allocated)))%blockBytes:]
	}
	return b.bytes[:byteCount]
}

func (h *HolderLog) close() (err error) {
	h.marker.close()
	for _, file := range h.files {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
