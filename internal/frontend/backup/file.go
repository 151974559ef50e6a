// Package backup copies a running cluster's records to a file, or continuously to a directory
// or another Sink, and from there to a new or a running cluster. docs/backup.md states the guarantees.
package backup

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// The format of a backup file. Sizes are in bytes and integers are little-endian.
//
//	file   | magic 14 | version 4 | batch block... | summary block |
//	block  | kind 1 | size 4 | payload | checksum 4 |
//
// A payload is a bulk.Batch, or the Summary in JSON. A checksum is the CRC-32C
// of everything before it but the other checksums, so it also detects a block
// that is missing, repeated or out of order. Version 2 differs from version 1 only
// in that a record may have a queue.
const (
	magic         = "roamkv backup\n"
	formatVersion = 2

	kindBatch   = 1
	kindSummary = 2
	// These are the kinds in the other files of a directory (manifest.go).
	kindChanges  = 3
	kindManifest = 4

	blockHeaderBytes = 5
	checksumBytes    = 4
)

// fileFormat is one kind of file that consists of blocks.
type fileFormat struct {
	magic         string
	version       uint32
	maxBlockBytes uint32
}

var backupFormat = fileFormat{magic, formatVersion, bulk.MaxBatchBytes}

// The errors of reading a backup file.
var (
	ErrNotBackup   = errors.New("not a roamkv backup")
	ErrNewerFormat = errors.New("written in a newer format")
	ErrDamaged     = errors.New("truncated or corrupt")
	ErrMissing     = errors.New("the file is missing")
)

// Summary describes a backup.
type Summary struct {
	ClusterID   string    `json:"cluster_id"`
	StartedAt   time.Time `json:"started_at"`
	FinishedAt  time.Time `json:"finished_at"`
	RecordCount int64     `json:"records"`
	// TokenFloor is the least ClusterOptions.TokenFloor of a cluster that
	// restores the backup. It is a JSON string because it exceeds 2^53.
	TokenFloor uint64 `json:"token_floor,string"`
	// Ceiling is that of the cluster, or nil if it has none.
	Ceiling *clustermap.Ceiling `json:"term_ceiling,omitempty"`
	// Prefixes are those of the user who took the backup, unless it has every key.
	Prefixes []string `json:"prefixes,omitempty"`
	// History is nil unless the backup is a directory. The times above are then those of its full backup.
	History *History `json:"history,omitempty"`

	// These are those of a directory's manifest, or 0.
	directoryID     uint32
	highestSequence uint64
}

func newChecksum() hash.Hash32 { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }

type fileWriter struct {
	output   io.Writer
	checksum hash.Hash32
	offset   int64
}

func newFileWriter(output io.Writer) (*fileWriter, error) { return backupFormat.newWriter(output) }

func (f fileFormat) newWriter(output io.Writer) (*fileWriter, error) {
	w := &fileWriter{output: output, checksum: newChecksum()}
	return w, w.writeChecked(binary.LittleEndian.AppendUint32([]byte(f.magic), f.version))
}

func (w *fileWriter) writeChecked(data []byte) error {
	w.offset += int64(len(data))
	_, err := io.MultiWriter(w.checksum, w.output).Write(data)
	return err
}

func (w *fileWriter) writeBlock(kind byte, payload []byte) error {
	if err := w.writeChecked(binary.LittleEndian.AppendUint32([]byte{kind}, uint32(len(payload)))); err != nil {
		return err
	}
	if err := w.writeChecked(payload); err != nil {
		return err
	}
	w.offset += checksumBytes
	return binary.Write(w.output, binary.LittleEndian, w.checksum.Sum32())
}

func (w *fileWriter) writeSummary(summary Summary) error {
	payload, err := json.Marshal(summary)
	if err != nil {
		return err
	}
	return w.writeBlock(kindSummary, payload)
}

type fileReader struct {
	format   fileFormat
	input    io.Reader
	checksum hash.Hash32
	offset   int64
	buffer   []byte
}

// readFile calls visit for each batch, and returns the summary if the whole file is valid.
func readFile(input io.Reader, visit func(*bulk.Batch) error) (Summary, error) {
	reader, err := backupFormat.newReader(input)
	if err != nil {
		return Summary{}, err
	}
	for recordCount := int64(0); ; {
		kind, payload, err := reader.readBlock(kindBatch, kindSummary)
		if err != nil {
			return Summary{}, err
		}
		if kind == kindSummary {
			return reader.decodeSummary(payload, recordCount)
		}
		batch, err := bulk.DecodeBatch(payload)
		if err != nil {
			return Summary{}, reader.newDamageError("%v", err)
		}
		recordCount += int64(len(batch.Entries))
		if err := visit(batch); err != nil {
			return Summary{}, err
		}
	}
}

// newReader reads the header.
func (f fileFormat) newReader(input io.Reader) (*fileReader, error) {
	r := &fileReader{format: f, input: input, checksum: newChecksum()}
	header, err := r.readBytes(len(f.magic) + 4)
	if err != nil {
		return nil, err
	}
	r.checksum.Write(header)
	switch version := binary.LittleEndian.Uint32(header[len(f.magic):]); {
	case string(header[:len(f.magic)]) == f.magic && version > f.version:
		return nil, fmt.Errorf("%w: it has format %d and this release supports up to %d; upgrade roamkv", ErrNewerFormat, version, f.version)
	case string(header[:len(f.magic)]) == f.magic:
		return r, nil
	case f != backupFormat:
		return nil, r.newDamageError("the file does not begin with %q", f.magic)
	case strings.HasPrefix(string(header), manifestFormat.magic), strings.HasPrefix(string(header), segmentFormat.magic):
		return nil, fmt.Errorf("%w, but one file of a continuous one; name its directory", ErrNotBackup)
	}
	return nil, ErrNotBackup
}

// readBlock returns a payload that is valid until the next read.
func (r *fileReader) readBlock(expectedKinds ...byte) (kind byte, payload []byte, err error) {
	header, err := r.readBytes(blockHeaderBytes)
	if err != nil {
		return 0, nil, err
	}
	r.checksum.Write(header)
	kind, size := header[0], binary.LittleEndian.Uint32(header[1:])
	if !slices.Contains(expectedKinds, kind) || size > r.format.maxBlockBytes {
		return 0, nil, r.newDamageError("a block has kind %d and size %d", kind, size)
	}
	body, err := r.readBytes(int(size) + checksumBytes)
	if err != nil {
		return 0, nil, err
	}
	r.checksum.Write(body[:size])
	if binary.LittleEndian.Uint32(body[size:]) != r.checksum.Sum32() {
		return 0, nil, r.newDamageError("a block has a wrong checksum")
	}
	return kind, body[:size], nil
}

func (r *fileReader) decodeSummary(payload []byte, recordCount int64) (Summary, error) {
	var summary Summary
	if err := json.Unmarshal(payload, &summary); err != nil {
		return Summary{}, r.newDamageError("invalid summary: %v", err)
	}
	if summary.RecordCount != recordCount {
		return Summary{}, r.newDamageError("the file has %d records, but its summary says %d", recordCount, summary.RecordCount)
	}
	return summary, r.checkEnd()
}

func (r *fileReader) checkEnd() error {
	switch _, err := r.readBytes(1); {
	case err == nil:
		return r.newDamageError("data follows the last block")
	case !errors.Is(err, ErrDamaged):
		return err
	}
	return nil
}

func (r *fileReader) readBytes(size int) ([]byte, error) {
	if len(r.buffer) < size {
		r.buffer = make([]byte, size)
	}
	readCount, err := io.ReadFull(r.input, r.buffer[:size])
	r.offset += int64(readCount)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, r.newDamageError("the file ends before its last block")
	}
	return r.buffer[:size], err
}

func (r *fileReader) newDamageError(format string, arguments ...any) error {
	return fmt.Errorf("%w at offset %d: %s", ErrDamaged, r.offset, fmt.Sprintf(format, arguments...))
}
