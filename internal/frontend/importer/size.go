package importer

import (
	"context"
	"strconv"

	"github.com/redis/rueidis"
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
func (i *importer) readSize(ctx context.Context, it *item) ([]rueidis.Completed, replyHandler) {
	if !it.isHash {
		return []rueidis.Completed{i.client.buildKeyCommand("STRLEN", it.key)}, func(replies []rueidis.RedisResult) error {
			length, err := replies[0].ToInt64()
			i.setSize(it, length, 1)
			return err
		}
	}
	commands := []rueidis.Completed{
		i.client.buildKeyCommand("HLEN", it.key), i.client.buildKeyCommand("MEMORY USAGE", it.key, "SAMPLES", strconv.Itoa(maxSampledFields)),
	}
	return commands, func(replies []rueidis.RedisResult) error {
		fieldCount, err := replies[0].ToInt64()
		if err != nil {
			return err
		}
		// If the source refuses MEMORY USAGE, the hash takes the whole budget.
		size, pageFields := i.budgetBytes, int64(unknownSizePageFields)
		if usedBytes, err := replies[1].ToInt64(); err == nil {
			size, pageFields = usedBytes, i.getChunkBytes()*fieldCount/max(usedBytes, 1)
		}
		if fieldCount > maxSampledFields || size+framingBytes*fieldCount > min(maxRecordBytes, i.maxReplyBytes) {
			size, err = i.measureHash(ctx, it.key, min(max(pageFields, 1), maxSampledFields))
		}
		i.setSize(it, size, fieldCount)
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
	for cursor := uint64(0); ; {
		page, err := i.client.Do(ctx, i.client.B().Hscan().Key(key).Cursor(cursor).Count(pageFields).Build()).AsScanEntry()
		for _, nameOrValue := range page.Elements {
			byteCount += int64(len(nameOrValue))
		}
		if cursor = page.Cursor; err != nil || cursor == 0 || byteCount > maxRecordBytes {
			return byteCount, err
		}
	}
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
