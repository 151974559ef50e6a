package importer

import (
	"context"

	"github.com/redis/go-redis/v9"
)

// This file finds the size of each reply before it is requested. The source
// counts buffered replies towards its maxmemory, and evicts keys to make room.

const (
	// maxInFlightBytes limits the replies that are requested and not yet read.
	maxInFlightBytes = 2 << 20
	// framingBytes bounds what a reply adds to the memory of a string or of a
	// field: two headers, and the digits of an integer that is stored in binary.
	framingBytes = 48
	// maxSampledFields bounds the work of one MEMORY USAGE or HSCAN. A hash with
	// more fields is measured with HSCAN, because HGETALL would block the source.
	maxSampledFields = 1024
	// unknownSizePageFields is the COUNT of HSCAN for fields of unknown size.
	unknownSizePageFields = 16
)

// readSize sets replyBytes, and skips an item that is too large.
func (i *importer) readSize(ctx context.Context, pipeline redis.Pipeliner, it *item) func() error {
	if !it.isHash {
		length := pipeline.StrLen(ctx, it.key)
		return func() error {
			i.setSize(it, length.Val(), 1)
			return length.Err()
		}
	}
	fieldCount, usage := pipeline.HLen(ctx, it.key), pipeline.MemoryUsage(ctx, it.key, maxSampledFields)
	return func() (err error) {
		if fieldCount.Err() != nil {
			return fieldCount.Err()
		}
		// If the source refuses MEMORY USAGE, the hash takes the whole budget.
		size, pageFields := i.budgetBytes, int64(unknownSizePageFields)
		if usage.Err() == nil {
			size = usage.Val()
			pageFields = i.getChunkBytes() * fieldCount.Val() / max(size, 1)
		}
		if fieldCount.Val() > maxSampledFields || size+framingBytes*fieldCount.Val() > min(maxRecordBytes, i.maxReplyBytes) {
			size, err = i.measureHash(ctx, it.key, min(max(pageFields, 1), maxSampledFields))
		}
		i.setSize(it, size, fieldCount.Val())
		return err
	}
}

func (i *importer) setSize(it *item, contentBytes, elementCount int64) {
	it.replyBytes = contentBytes + framingBytes*elementCount
	switch {
	case contentBytes > maxRecordBytes || len(it.key) > maxKeyBytes:
		it.skipReason = ReasonTooLarge
	case it.replyBytes > i.maxReplyBytes:
		it.skipReason = ReasonSourceMemory
	}
}

// measureHash returns the bytes of a hash, and stops counting above maxRecordBytes.
func (i *importer) measureHash(ctx context.Context, key string, pageFields int64) (byteCount int64, err error) {
	iterator := i.client.HScan(ctx, key, 0, "", pageFields).Iterator()
	for nameOrValue := range iterator.Vals(ctx) {
		if byteCount += int64(len(nameOrValue)); byteCount > maxRecordBytes {
			break
		}
	}
	return byteCount, iterator.Err()
}

// getChunkBytes returns one reader's share of the budget.
func (i *importer) getChunkBytes() int64 { return i.budgetBytes / readConcurrency }

// cutChunk returns the first items whose replies fit in maxBytes, and at least one.
func cutChunk(items []*item, maxBytes int64) (chunk, rest []*item, replyBytes int64) {
	for index, it := range items {
		if !it.isPending() {
			continue
		}
		if replyBytes > 0 && replyBytes+it.replyBytes > maxBytes {
			return items[:index], items[index:], replyBytes
		}
		replyBytes += it.replyBytes
	}
	return items, nil, replyBytes
}
