// Package backup copies a running cluster's records to a file, and from that
// file to a new cluster. docs/backup.md states the guarantees.
package backup

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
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

	blockHeaderBytes = 5
	checksumBytes    = 4
)

// The errors of reading a backup file.
var (
	ErrNotBackup   = errors.New("not a roamkv backup")
	ErrNewerFormat = errors.New("written in a newer format")
	ErrDamaged     = errors.New("truncated or corrupt")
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
}

func newChecksum() hash.Hash32 { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }

type fileWriter struct {
	output   io.Writer
	checksum hash.Hash32
}

func newFileWriter(output io.Writer) (*fileWriter, error) {
	w := &fileWriter{output: output, checksum: newChecksum()}
	return w, w.writeChecked(binary.LittleEndian.AppendUint32([]byte(magic), formatVersion))
}

func (w *fileWriter) writeChecked(data []byte) error {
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
	input    io.Reader
	checksum hash.Hash32
	offset   int64
	buffer   []byte
}

// readFile calls visit for each batch, and returns the summary if the whole file is valid.
func readFile(input io.Reader, visit func(*bulk.Batch) error) (Summary, error) {
	reader := fileReader{input: input, checksum: newChecksum()}
	if err := reader.checkFormat(); err != nil {
		return Summary{}, err
	}
	for recordCount := int64(0); ; {
		kind, payload, err := reader.readBlock()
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

func (r *fileReader) checkFormat() error {
	header, err := r.readBytes(len(magic) + 4)
	if err != nil {
		return err
	}
	r.checksum.Write(header)
	switch version := binary.LittleEndian.Uint32(header[len(magic):]); {
	case string(header[:len(magic)]) != magic:
		return ErrNotBackup
	case version > formatVersion:
		return fmt.Errorf("%w: it has format %d and this release supports up to %d; upgrade roamkv", ErrNewerFormat, version, formatVersion)
	}
	return nil
}

// readBlock returns a payload that is valid until the next read.
func (r *fileReader) readBlock() (kind byte, payload []byte, err error) {
	header, err := r.readBytes(blockHeaderBytes)
	if err != nil {
		return 0, nil, err
	}
	r.checksum.Write(header)
	kind, size := header[0], binary.LittleEndian.Uint32(header[1:])
	if (kind != kindBatch && kind != kindSummary) || size > bulk.MaxBatchBytes {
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
	switch _, err := r.readBytes(1); {
	case err == nil:
		return Summary{}, r.newDamageError("data follows the summary")
	case !errors.Is(err, ErrDamaged):
		return Summary{}, err
	}
	return summary, nil
}

func (r *fileReader) readBytes(size int) ([]byte, error) {
	if len(r.buffer) < size {
		r.buffer = make([]byte, size)
	}
	readCount, err := io.ReadFull(r.input, r.buffer[:size])
	r.offset += int64(readCount)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, r.newDamageError("the file ends before its summary")
	}
	return r.buffer[:size], err
}

func (r *fileReader) newDamageError(format string, arguments ...any) error {
	return fmt.Errorf("%w at offset %d: %s", ErrDamaged, r.offset, fmt.Sprintf(format, arguments...))
}
