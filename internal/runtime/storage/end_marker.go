package storage

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"
)

// Each log has an end marker, which says how far the log is known to be durable. Recovery
// can thus tell a damaged or missing last batch from a torn one. It fits in one sector.
//
//	0          4     12    20         28
//	+----------+-----+-----+----------+
//	| checksum | tag | end | next tag |
//	+----------+-----+-----+----------+
//
// It is overwritten after each sync of the log, and is itself synced only when the log is
// opened or closed, or gets a next tag. So it is exact after a crash of the process, and may
// lag after a power loss. Earlier releases ignore it, which also leaves it lagging.
const (
	endMarkerFileName = "end"
	endMarkerBytes    = 28
)

// endMarker is not safe for concurrent use.
type endMarker struct {
	// file is nil if the disk had no space for it.
	file File
	// tag is that of the batch that ends at end. Both are 0 if the file had no valid marker.
	tag uint64
	end location
	// nextTag is that of the holder log's generation after end, or 0.
	nextTag uint64
	encoded [endMarkerBytes]byte
}

// open reads the marker in directory. It ignores a damaged one, which says nothing about the log.
func (m *endMarker) open(fileSystem FileSystem, directory string) error {
	path := filepath.Join(directory, endMarkerFileName)
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		if m.file, err = replaceFile(fileSystem, path, m.encoded[:]); errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			return nil // The directory of an earlier release must open on a full disk.
		}
		return err
	} else if err != nil {
		return err
	}
	m.file = file
	encoded, err := readPrefix(file, endMarkerBytes)
	if err != nil {
		return err
	}
	if len(encoded) == endMarkerBytes && binary.LittleEndian.Uint32(encoded) == computeChecksum(encoded[4:]) {
		m.tag, m.end = binary.LittleEndian.Uint64(encoded[4:]), location(binary.LittleEndian.Uint64(encoded[12:]))
		m.nextTag = binary.LittleEndian.Uint64(encoded[20:])
	}
	return writeAndSync(file, encoded, 0)
}

// recordEnd must follow the sync of the batch that ends at end. It ignores
// errors, because that batch is durable, and a marker that lags is valid.
func (m *endMarker) recordEnd(tag uint64, end location) {
	if m.file == nil {
		return
	}
	m.tag, m.end, m.nextTag = tag, end, 0
	_, _ = m.file.WriteAt(m.encode(), 0)
}

// recordNextTag durably stores nextTag with the end of the log. After an error, the file
// may name the tag of an earlier attempt, so no batch may use nextTag.
func (m *endMarker) recordNextTag(tag uint64, end location, nextTag uint64) error {
	if m.file == nil {
		return nil
	}
	m.tag, m.end, m.nextTag = tag, end, nextTag
	return writeAndSync(m.file, m.encode(), 0)
}

// getTag returns the tag of generation, or 0 if the marker lacks it.
func (m *endMarker) getTag(generation uint32) uint64 {
	switch generation {
	case m.end.getSegment():
		return m.tag
	case m.end.getSegment() + 1:
		return m.nextTag
	}
	return 0
}

func (m *endMarker) encode() []byte {
	binary.LittleEndian.PutUint64(m.encoded[4:], m.tag)
	binary.LittleEndian.PutUint64(m.encoded[12:], uint64(m.end))
	binary.LittleEndian.PutUint64(m.encoded[20:], m.nextTag)
	binary.LittleEndian.PutUint32(m.encoded[:], computeChecksum(m.encoded[4:]))
	return m.encoded[:]
}

// syncFile ignores errors for the same reason as recordEnd.
func (m *endMarker) syncFile() {
	if m.file != nil {
		_ = m.file.Sync()
	}
}

func (m *endMarker) close() {
	if m.syncFile(); m.file != nil {
		m.file.Close()
	}
}
