package storage

import "errors"

// A copy that has outlived its segment is probably cold. Once the log has a checkpoint, compaction
// writes such copies to an archive segment, which holds nothing else, and so is not compacted again
// until half of them are replaced. The log itself gets only a move entry for each.
const (
	// archiveBit is set in the number of an archive segment, which has no position in the log's order.
	archiveBit = 1 << 31
	// archiveBatchBytes is small, so that no commit queues behind a long write.
	archiveBatchBytes = 512 << 10
)

func isArchive(number uint32) bool { return number&archiveBit != 0 }

// archiveBatch collects the entries for one write of an archive segment.
type archiveBatch struct {
	data []byte
	// sources has the present location of each entry.
	sources []location
}

func (b *archiveBatch) addEntry(encoded []byte, at location) {
	if len(b.data) == 0 {
		b.data = append(b.data, make([]byte, batchHeaderBytes)...)
	}
	b.data, b.sources = append(b.data, encoded...), append(b.sources, at)
}

// flushArchived makes the collected entries durable, and then moves those that are still current.
// If the disk has no space for them, they go to the log, whose files are recycled.
func (c *compaction) flushArchived() error {
	batch := c.archived
	if len(batch.sources) == 0 {
		return nil
	}
	target, err := c.log.writeArchiveBatch(batch.data)
	if err != nil && !isResourceShortage(err) {
		return err
	}
	isArchived, offset := err == nil, batchHeaderBytes
	for _, source := range batch.sources {
		var e entry
		length, err := decodeEntry(batch.data[offset:], &e)
		if err == nil && isArchived {
			err = c.replaceEntry(&e, source, &entry{kind: moveKind, partition: e.partition, key: e.key, target: target + location(offset)})
		} else if err == nil {
			err = c.replaceEntry(&e, source, &e)
		}
		if offset += length; err != nil {
			return err
		}
		c.pace.pauseIfDue()
	}
	batch.data, batch.sources = batch.data[:0], batch.sources[:0]
	return nil
}

// writeArchiveBatch durably appends batch to an archive segment, and returns its location.
func (l *Log) writeArchiveBatch(batch []byte) (location, error) {
	l.workerMutex.Lock()
	defer l.workerMutex.Unlock()
	l.mutex.Lock()
	needsSegment := l.archive == nil || l.archive.end >= l.computeSegmentSize()
	l.mutex.Unlock()
	if needsSegment {
		if err := l.createArchive(); err != nil {
			return 0, err
		}
	}
	archive, start := l.archive, l.archive.end
	sealBatch(batch, archive.tag, 0)
	if err := writeAndSync(archive.file, batch, start); err != nil {
		return 0, err
	}
	l.mutex.Lock()
	archive.end += int64(len(batch))
	archive.size = archive.end
	l.counters.WrittenBytes += uint64(len(batch))
	l.counters.CompactedBytes += uint64(len(batch))
	l.counters.MovedBytes += uint64(len(batch))
	l.mutex.Unlock()
	l.appendSegmentEnd(archive.number, archive.end)
	return makeLocation(archive.number, start), nil
}

func (l *Log) createArchive() error {
	l.lastArchiveNumber = (l.lastArchiveNumber + 1) | archiveBit
	created, err := l.createSegment(l.lastArchiveNumber, 0)
	if err != nil {
		return err
	}
	if err := l.syncNames(); err != nil {
		return errors.Join(err, created.file.Close())
	}
	created.tag, created.isCold = l.manifest.computeTag(created.number), true
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.archive, l.checkpointed = created, append(l.checkpointed, created)
	l.publishSegments()
	return nil
}

// appendSegmentEnd logs the end of a segment that replay does not read, or its removal with an end of 0.
func (l *Log) appendSegmentEnd(number uint32, end int64) {
	encoded := appendEntry(nil, &entry{kind: segmentEndKind, target: makeLocation(number, end)})
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.appendEncoded(encoded)
}
