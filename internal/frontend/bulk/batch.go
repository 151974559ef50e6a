// Package bulk is a node's side of backups, restores and imports: it reads and
// writes whole records in large batches. Every call is safe to repeat.
package bulk

import (
	"encoding/binary"
	"fmt"

	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/wire"
)

const (
	// MaxBatchBytes bounds the encoding of a batch. It has space for a batch that
	// is almost full, plus the largest record.
	MaxBatchBytes = 6 << 20

	// FullBatchBytes or fullBatchEntries make a batch full.
	FullBatchBytes   = 1 << 20
	fullBatchEntries = 1024
)

// Entry is a whole record, with its expiry and locks.
type Entry struct {
	Key    string
	Record record.Record
}

// Code implements wire.Codable.
func (e *Entry) Code(c *wire.Codec) {
	wire.String(c, &e.Key)
	wire.String(c, &e.Record)
}

// stopIdleTimeout returns source with its idle timeout stopped. An entry has no token,
// so its session may be live, and its client cannot reconnect before the restore.
func stopIdleTimeout(source record.Record) record.Record {
	if source.IdleExpiresAt() == 0 {
		return source
	}
	return source.WithIdleTimeout(source.IdleTimeout())
}

// HasContents reports whether source would have contents if it were restored at now, in Unix milliseconds.
func HasContents(source record.Record, now int64) bool {
	expiresAt := stopIdleTimeout(source).ExpiresAt()
	return source.Exists() && (expiresAt == 0 || expiresAt > now)
}

// isExpired reports whether neither contents nor locks remain at now, in Unix milliseconds.
func (e *Entry) isExpired(now int64) bool {
	return !HasContents(e.Record, now) && e.Record.RetainUntil() <= now
}

// Batch is a list of entries. Its encoding is part of the backup format.
type Batch struct {
	Entries   []Entry
	byteCount int
}

// Add appends an entry.
func (b *Batch) Add(entry Entry) {
	b.Entries = append(b.Entries, entry)
	b.byteCount += len(entry.Key) + len(entry.Record)
}

// IsFull reports whether the caller of Add should start another batch.
func (b *Batch) IsFull() bool {
	return len(b.Entries) >= fullBatchEntries || b.byteCount >= FullBatchBytes
}

// Code implements wire.Codable.
func (b *Batch) Code(c *wire.Codec) { wire.Slice(c, &b.Entries, wire.Struct) }

// Encode returns the encoding of the batch.
func (b *Batch) Encode() []byte {
	const lengthBytesPerEntry = 8
	return wire.Append(make([]byte, 0, b.byteCount+lengthBytesPerEntry*len(b.Entries)), b)
}

// decodeEntries decodes a Batch or a ChangeBatch.
func decodeEntries(encoded []byte, batch wire.Codable) error {
	// The count comes first. An empty entry takes 2 bytes of encoded, and 32 once decoded.
	if entryCount, _ := binary.Uvarint(encoded); entryCount > fullBatchEntries {
		return fmt.Errorf("the batch has %d entries, and the limit is %d", entryCount, fullBatchEntries)
	}
	return wire.Decode(encoded, batch)
}

// DecodeBatch decodes a batch and validates its records.
func DecodeBatch(encoded []byte) (*Batch, error) {
	batch := new(Batch)
	if err := decodeEntries(encoded, batch); err != nil {
		return nil, err
	}
	for index, entry := range batch.Entries {
		if err := entry.Record.Validate(); err != nil {
			return nil, fmt.Errorf("entry %d of the batch: %w", index, err)
		}
	}
	return batch, nil
}

// ValidateExternal checks the records of a batch that no cluster has stored yet.
func (b *Batch) ValidateExternal() error {
	for index, entry := range b.Entries {
		if err := entry.Record.ValidateExternal(); err != nil {
			return fmt.Errorf("entry %d of the batch: %w", index, err)
		}
	}
	return nil
}
