package bulk

import (
	"fmt"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// ChangeBatch is a list of changes within the limits of a Batch. Its encoding is part of the backup format,
// and omits the token and its holder.
type ChangeBatch struct{ Changes []Change }

// SplitChanges returns the batches that hold changes, in their order.
func SplitChanges(changes []Change) (batches []*ChangeBatch) {
	start, byteCount := 0, 0
	for index, change := range changes {
		byteCount += len(change.Key) + len(change.Record)
		if end := index + 1; end == len(changes) || end-start == fullBatchEntries || byteCount >= FullBatchBytes {
			batches = append(batches, &ChangeBatch{changes[start:end:end]})
			start, byteCount = end, 0
		}
	}
	return batches
}

// Code implements wire.Codable.
func (b *ChangeBatch) Code(c *wire.Codec) {
	wire.Slice(c, &b.Changes, func(c *wire.Codec, change *Change) {
		wire.Struct(c, &change.Entry)
		change.Version.Code(c)
		wire.Int(c, &change.Time)
	})
}

// Encode returns the encoding of the batch.
func (b *ChangeBatch) Encode() []byte {
	const headerBytesPerChange = 32
	byteCount := 0
	for _, change := range b.Changes {
		byteCount += headerBytesPerChange + len(change.Key) + len(change.Record)
	}
	return wire.Append(make([]byte, 0, byteCount), b)
}

// DecodeChangeBatch decodes a batch and validates its records.
func DecodeChangeBatch(encoded []byte) (*ChangeBatch, error) {
	batch := new(ChangeBatch)
	if err := decodeEntries(encoded, batch); err != nil {
		return nil, err
	}
	for index, change := range batch.Changes {
		if err := change.Record.Validate(); err != nil {
			return nil, fmt.Errorf("change %d of the batch: %w", index, err)
		}
	}
	return batch, nil
}

// ValidateExternal checks the records of a batch that a cluster with clients will store.
func (b *ChangeBatch) ValidateExternal() error {
	for index, change := range b.Changes {
		if err := change.Record.ValidateExternal(); err != nil {
			return fmt.Errorf("change %d of the batch: %w", index, err)
		}
	}
	return nil
}
