package storage

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"
)

// A batch is the unit of atomicity in both logs: one write and one sync.
// Fixed-size integers are little-endian in every format of this package.
//
//	0       8          12         16             24
//	+-------+----------+----------+--------------+---------+
//	|  tag  | checksum |  length  | previous end | payload |
//	+-------+----------+----------+--------------+---------+
//
// The tag is a random number that is the same throughout one file. It tells a
// batch from the former contents of a recycled file, and no client can forge it
// in a value. The checksum covers all that follows it. The tag must equal a copy in
// the manifest or the end marker, which have checksums too. Where neither has one,
// hasBatchAt rules out that a damaged tag hides batches. The length counts the
// payload. The previous end is the location at which the preceding batch ended.
const batchHeaderBytes = 24

// maxFileBytes is the limit that location imposes.
const maxFileBytes = math.MaxUint32

const readBufferBytes = 256 << 10

// location is a segment number in the high 32 bits and an offset in the low
// 32, so locations compare in log order.
type location uint64

func makeLocation(segment uint32, offset int64) location {
	return location(segment)<<32 | location(offset)
}

func (l location) getSegment() uint32 { return uint32(l >> 32) }
func (l location) getOffset() int64   { return int64(uint32(l)) }

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

func generateTag() uint64 {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It is documented never to fail.
	return binary.LittleEndian.Uint64(random[:])
}

// readTag returns the tag of the first batch in file.
func readTag(file io.ReaderAt) (uint64, error) {
	var tag [8]byte
	_, err := file.ReadAt(tag[:], 0)
	return binary.LittleEndian.Uint64(tag[:]), err
}

// sealBatch fills in the header at the start of batch.
func sealBatch(batch []byte, tag uint64, previousEnd location) {
	binary.LittleEndian.PutUint64(batch, tag)
	binary.LittleEndian.PutUint32(batch[12:], uint32(len(batch)-batchHeaderBytes))
	binary.LittleEndian.PutUint64(batch[16:], uint64(previousEnd))
	binary.LittleEndian.PutUint32(batch[8:], computeChecksum(batch[12:]))
}

// hasBatchAt reports whether file has a batch, under any tag, with a valid checksum at
// the offset of start, and with start as its previous end.
func hasBatchAt(file io.ReaderAt, size int64, start location) (bool, error) {
	var header [batchHeaderBytes]byte
	offset := start.getOffset()
	if size-offset < batchHeaderBytes {
		return false, nil
	}
	if _, err := file.ReadAt(header[:], offset); err != nil || location(binary.LittleEndian.Uint64(header[16:])) != start {
		return false, err
	}
	var scanner batchScanner
	scanner.reset(io.NewSectionReader(file, offset, size-offset), size-offset, binary.LittleEndian.Uint64(header[:]))
	return scanner.scanBatch(), scanner.err
}

// batchScanner reads the batches of one file after another, reusing its buffers.
type batchScanner struct {
	file   io.ReaderAt
	size   int64
	tag    uint64
	reader *bufio.Reader
	// batch is the last valid batch of any file, and buffer holds unverified input.
	batch, buffer []byte
	// end is the offset after the last valid batch.
	end int64
	// err is an I/O error that ended the scan.
	err error
}

func (s *batchScanner) reset(file io.ReaderAt, size int64, tag uint64) {
	if s.reader == nil {
		s.reader = bufio.NewReaderSize(nil, readBufferBytes)
	}
	s.file, s.size, s.tag, s.end, s.err = file, min(size, maxFileBytes), tag, 0, nil
	s.reader.Reset(io.NewSectionReader(file, 0, size))
}

// scanBatch advances to the next batch, and reports whether there is a valid one.
func (s *batchScanner) scanBatch() bool {
	if s.size-s.end < batchHeaderBytes {
		return false
	}
	var header []byte
	if header, s.err = s.reader.Peek(batchHeaderBytes); s.err != nil {
		return false
	}
	length := batchHeaderBytes + int64(binary.LittleEndian.Uint32(header[12:]))
	if binary.LittleEndian.Uint64(header) != s.tag || length > s.size-s.end {
		return false
	}
	s.buffer = slices.Grow(s.buffer[:0], int(length))[:length]
	if _, s.err = io.ReadFull(s.reader, s.buffer); s.err != nil {
		return false
	}
	if binary.LittleEndian.Uint32(s.buffer[8:]) != computeChecksum(s.buffer[12:]) {
		return false
	}
	s.batch, s.buffer = s.buffer, s.batch
	s.end += length
	return true
}

// getPayload returns the current batch's payload, valid until the next scan, and its offset.
func (s *batchScanner) getPayload() ([]byte, int64) {
	payload := s.batch[batchHeaderBytes:]
	return payload, s.end - int64(len(payload))
}

func (s *batchScanner) getPreviousEnd() location {
	return location(binary.LittleEndian.Uint64(s.batch[16:]))
}

// checkTail examines what follows the last valid batch. A batch is written
// only after its predecessor is durable, so a later tag proves that the invalid
// batch is corrupt and not torn.
func (s *batchScanner) checkTail() error {
	if s.err != nil {
		return s.err
	}
	tag := binary.LittleEndian.AppendUint64(nil, s.tag)
	s.buffer = slices.Grow(s.buffer[:0], readBufferBytes)
	for offset := s.end + 1; offset < s.size; offset += readBufferBytes - int64(len(tag)) {
		window := s.buffer[:min(readBufferBytes, s.size-offset)]
		if _, err := s.file.ReadAt(window, offset); err != nil {
			return err
		}
		if bytes.Contains(window, tag) {
			return fmt.Errorf("%w: invalid batch at offset %d before the end of the log", ErrCorrupt, s.end)
		}
	}
	return nil
}

// rewriteLastBatch writes the last valid batch, which ends at end in file, once
// more. If its sync failed in an earlier process, it is only in the page cache,
// in pages that are marked clean and that no later sync would write.
func (s *batchScanner) rewriteLastBatch(file File, end int64) error {
	_, err := file.WriteAt(s.batch, end-int64(len(s.batch)))
	return err
}

// truncateTail erases the header of a torn batch at end, so that no later
// write can complete that batch, and syncs the file. The file keeps its size.
func truncateTail(file File, end, size int64) error {
	return writeAndSync(file, make([]byte, min(batchHeaderBytes, size-end)), end)
}
