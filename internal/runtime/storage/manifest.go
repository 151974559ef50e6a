package storage

import (
	"encoding/binary"
	"fmt"
)

// The manifest lists the segments that a restart replays. It fits in one sector, so it is
// overwritten in place. Its checksum is inverted if a checkpoint precedes those segments.
//
//	0          4       8      12     20            28
//	+----------+-------+------+------+-------------+
//	| checksum | first | last | salt | durable end |
//	+----------+-------+------+------+-------------+
const (
	manifestFileName = "manifest"
	manifestBytes    = 28
)

type manifest struct {
	// first and last are segment numbers. A new log has 1 and 0.
	first, last uint32
	salt        uint64
	// durableEnd is a location that the log is known to have reached.
	durableEnd    location
	hasCheckpoint bool
}

// computeTag returns the tag of a segment's batches.
func (m *manifest) computeTag(segment uint32) uint64 {
	return m.salt + uint64(segment)*0x9e3779b97f4a7c15
}

func (m *manifest) encode() []byte {
	encoded := make([]byte, manifestBytes)
	binary.LittleEndian.PutUint32(encoded[4:], m.first)
	binary.LittleEndian.PutUint32(encoded[8:], m.last)
	binary.LittleEndian.PutUint64(encoded[12:], m.salt)
	binary.LittleEndian.PutUint64(encoded[20:], uint64(m.durableEnd))
	checksum := computeChecksum(encoded[4:])
	if m.hasCheckpoint {
		checksum = ^checksum
	}
	binary.LittleEndian.PutUint32(encoded, checksum)
	return encoded
}

func decodeManifest(encoded []byte) (manifest, error) {
	if len(encoded) != manifestBytes {
		return manifest{}, fmt.Errorf("%w: the manifest has %d bytes, expected %d", ErrCorrupt, len(encoded), manifestBytes)
	}
	stored, computed := binary.LittleEndian.Uint32(encoded), computeChecksum(encoded[4:])
	if stored != computed && stored != ^computed {
		return manifest{}, fmt.Errorf("%w in the manifest", ErrCorrupt)
	}
	return manifest{
		first:         binary.LittleEndian.Uint32(encoded[4:]),
		last:          binary.LittleEndian.Uint32(encoded[8:]),
		salt:          binary.LittleEndian.Uint64(encoded[12:]),
		durableEnd:    location(binary.LittleEndian.Uint64(encoded[20:])),
		hasCheckpoint: stored != computed,
	}, nil
}

// updateManifest durably records a new range of segments.
func (l *Log) updateManifest(first, last uint32, hasCheckpoint bool) error {
	updated := manifest{first: first, last: last, salt: l.manifest.salt, durableEnd: l.getDurableEnd(), hasCheckpoint: hasCheckpoint}
	l.isManifestInDoubt = true
	if err := writeAndSync(l.manifestFile, updated.encode(), 0); err != nil {
		return fmt.Errorf("update the manifest: %w", err)
	}
	l.manifest, l.isManifestInDoubt = updated, false
	return nil
}

// rewriteManifest durably records the current range of segments and end of the log.
func (l *Log) rewriteManifest() error {
	return l.updateManifest(l.manifest.first, l.manifest.last, l.manifest.hasCheckpoint)
}
