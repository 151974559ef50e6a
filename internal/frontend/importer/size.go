package importer

import (
	"cmp"
	"context"
	"strconv"

	"github.com/redis/rueidis"
)

// This file finds the size of each reply before it is requested. The source
// counts buffered replies towards its maxmemory, and evicts keys to make space.

const (
	// maxInFlightBytes limits the replies that are requested and not yet read.
	maxInFlightBytes = 2 << 20
	// framingBytes bounds what a reply adds to the memory of a string or of a
	// field: two headers, and the digits of an integer that is stored in binary.
	framingBytes = 48
	// minFieldBytes is the least that a field takes in a record, and maxFieldOverheadBytes
	// the most that it takes in the source besides its name and value.
	minFieldBytes, maxFieldOverheadBytes = 2, 128
	// maxSampledFields bounds the work of a first MEMORY USAGE, and of one HSCAN. A hash with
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
		usedBytes, err := replies[1].ToInt64()
		if err != nil {
			return i.measureFields(ctx, it, fieldCount)
		}
		if fieldCount <= maxSampledFields && usedBytes+framingBytes*fieldCount <= min(maxRecordBytes, i.maxReplyBytes) {
			i.setSize(it, usedBytes, fieldCount)
			return nil
		}
		return i.measureLargeHash(ctx, it, fieldCount, usedBytes)
	}
}

// measureLargeHash scans a hash whose sample has sampledBytes, unless one page could evict keys.
// Even a page of one field can have nearly all of the hash's memory, which a sample may miss.
func (i *importer) measureLargeHash(ctx context.Context, it *item, fieldCount, sampledBytes int64) (err error) {
	if fieldCount > maxRecordBytes/minFieldBytes {
		it.skipReason = ReasonTooLarge
		return nil
	}
	pageFields, maxPageBytes := min(max(i.getChunkBytes()*fieldCount/max(sampledBytes, 1), 1), maxSampledFields), i.getChunkBytes()
	if i.initialState.canEvict() {
		usedBytes := sampledBytes
		if fieldCount > maxSampledFields {
			if usedBytes, err = i.client.Do(ctx, i.client.buildKeyCommand("MEMORY USAGE", it.key, "SAMPLES", "0")).ToInt64(); err != nil {
				return err
			}
		}
		if maxPageBytes = usedBytes + framingBytes*min(fieldCount, maxSampledFields); maxPageBytes > i.maxReplyBytes {
			// An allocation is at most twice the size of its contents.
			if it.skipReason = ReasonSourceMemory; usedBytes/2-maxFieldOverheadBytes*fieldCount > maxRecordBytes {
				it.skipReason = ReasonTooLarge
			}
			return nil
		}
	}
	return i.runWithinBudget(ctx, maxPageBytes, func() error { return i.scanHash(ctx, it, fieldCount, pageFields) })
}

// measureFields measures a hash on a source that refuses MEMORY USAGE. It reads no value if that could evict keys.
func (i *importer) measureFields(ctx context.Context, it *item, fieldCount int64) error {
	switch canEvict := i.initialState.canEvict(); {
	case !canEvict && fieldCount <= maxSampledFields:
		i.setSize(it, i.budgetBytes, fieldCount)
		return nil
	case !canEvict:
		return i.scanHash(ctx, it, fieldCount, unknownSizePageFields)
	case fieldCount > maxSampledFields:
		it.skipReason = ReasonSourceMemory
		return nil
	}
	return i.runWithinBudget(ctx, i.budgetBytes, func() error {
		names, err := i.client.Do(ctx, i.client.buildKeyCommand("HKEYS", it.key)).AsStrSlice()
		var byteCount int64
		var commands []rueidis.Completed
		for _, name := range names {
			byteCount, commands = byteCount+int64(len(name)), append(commands, i.client.buildKeyCommand("HSTRLEN", it.key, name))
		}
		for _, reply := range i.client.DoMulti(ctx, commands...) {
			length, lengthErr := reply.ToInt64()
			byteCount, err = byteCount+length, cmp.Or(err, lengthErr)
		}
		i.setSize(it, byteCount, fieldCount)
		return err
	})
}

// runWithinBudget calls read once the budget has space for replyBytes. A larger reply is read alone.
func (i *importer) runWithinBudget(ctx context.Context, replyBytes int64, read func() error) error {
	replyBytes = min(replyBytes, i.budgetBytes)
	if err := i.budget.Acquire(ctx, replyBytes); err != nil {
		return err
	}
	defer i.budget.Release(replyBytes)
	return read()
}

func (i *importer) setSize(it *item, contentBytes, elementCount int64) {
	it.replyBytes = contentBytes + framingBytes*elementCount
	switch {
	case contentBytes > maxRecordBytes:
		it.skipReason = ReasonTooLarge
	case it.replyBytes > i.maxReplyBytes:
		it.skipReason = ReasonSourceMemory
	}
}

// scanHash sets the size of a hash, and stops counting above maxRecordBytes.
func (i *importer) scanHash(ctx context.Context, it *item, fieldCount, pageFields int64) error {
	var byteCount int64
	for cursor := uint64(0); ; {
		page, err := i.client.Do(ctx, i.client.B().Hscan().Key(it.key).Cursor(cursor).Count(pageFields).Build()).AsScanEntry()
		for _, nameOrValue := range page.Elements {
			byteCount += int64(len(nameOrValue))
		}
		if cursor = page.Cursor; err != nil || cursor == 0 || byteCount > maxRecordBytes {
			i.setSize(it, byteCount, fieldCount)
			return err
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
