package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// A checkpoint is a copy of the index, so that a restart replays only the segments from the
// manifest's first, whose number is in the file's name. The earlier segments then hold nothing
// but values, and compaction can take them in any order. See journal/design/cold-data.md.
//
// The file is a sequence of batches, whose integers are unsigned varints:
//
//	first batch    for each earlier segment: number, end, and 1 if it is cold or 0
//	later batches  for each partition: number, replay start, sync mark, its location and length,
//	               key count, memory of the rows, and for each key two strings: the key and its row
//	last batch     empty
//
// Writes continue meanwhile. So each partition has its own replay start, and the
// checkpoint includes its entries before that location.
const (
	checkpointSuffix = ".checkpoint"
	// checkpointBatchBytes is small, so that no commit queues behind a long write.
	checkpointBatchBytes = 512 << 10
	maxCheckpointPause   = 20 * time.Millisecond
)

func formatCheckpointName(first uint32) string {
	return fmt.Sprintf("%010d%s", first, checkpointSuffix)
}

func (l *Log) getCheckpointPath(first uint32) string {
	return filepath.Join(l.path, formatCheckpointName(first))
}

func (m *manifest) computeCheckpointTag(first uint32) uint64 { return ^m.computeTag(first) }

func (l *Log) writeDueCheckpoint() error {
	l.mutex.Lock()
	isDue, first := l.needsCheckpoint(), l.appendedEnd.getSegment()
	l.mutex.Unlock()
	if !isDue {
		return nil
	}
	if l.isManifestInDoubt {
		// The disk's manifest may name the file of an earlier attempt.
		if err := l.rewriteManifest(); err != nil {
			return err
		}
	}
	if err := l.removeOtherCheckpoints(); err != nil {
		return err
	}
	file, err := l.options.FileSystem.Create(l.getCheckpointPath(first))
	if err != nil {
		return err
	}
	writer := checkpointWriter{log: l, file: file, tag: l.manifest.computeCheckpointTag(first), batch: make([]byte, batchHeaderBytes)}
	if err := errors.Join(writer.writeIndex(first), file.Close()); err != nil {
		return errors.Join(err, l.removeOtherCheckpoints())
	}
	return l.adoptCheckpoint(first, writer.end)
}

// adoptCheckpoint makes a restart use the checkpoint that precedes segment first.
func (l *Log) adoptCheckpoint(first uint32, checkpointBytes int64) error {
	// The checkpoint refers to entries that may still be in memory.
	if _, err := l.commitPending(); err != nil {
		return err
	}
	if err := l.syncNames(); err != nil {
		return err
	}
	if err := l.updateManifest(first, l.manifest.last, true); err != nil {
		return err
	}
	l.mutex.Lock()
	earlier := l.listSegmentsBefore(first)
	l.checkpointed, l.segments = append(l.checkpointed, earlier...), slices.Clone(l.segments[len(earlier):])
	l.checkpointBytes = checkpointBytes
	l.markColdSegments()
	l.counters.Checkpoints++
	l.counters.WrittenBytes += uint64(checkpointBytes)
	l.mutex.Unlock()
	return l.removeOtherCheckpoints()
}

// removeUnneededCheckpoint makes a restart replay the segments alone, once they have every live entry.
func (l *Log) removeUnneededCheckpoint() error {
	l.mutex.Lock()
	isDue := l.canRemoveCheckpoint()
	l.mutex.Unlock()
	if !isDue {
		return nil
	}
	if err := l.updateManifest(l.manifest.first, l.manifest.last, false); err != nil {
		return err
	}
	l.mutex.Lock()
	l.checkpointBytes = 0
	l.mutex.Unlock()
	return l.removeOtherCheckpoints()
}

// removeOtherCheckpoints keeps only the one that the manifest names.
func (l *Log) removeOtherCheckpoints() error {
	names, err := l.options.FileSystem.List(l.path)
	for _, name := range names {
		if strings.HasSuffix(name, checkpointSuffix) && (!l.manifest.hasCheckpoint || name != formatCheckpointName(l.manifest.first)) {
			err = errors.Join(err, l.options.FileSystem.Remove(filepath.Join(l.path, name)))
		}
	}
	return err
}

type checkpointWriter struct {
	log   *Log
	file  File
	tag   uint64
	batch []byte
	end   int64
}

func (w *checkpointWriter) appendUints(values ...uint64) {
	for _, value := range values {
		w.batch = binary.AppendUvarint(w.batch, value)
	}
}

func (w *checkpointWriter) writeIndex(first uint32) error {
	l := w.log
	l.mutex.Lock()
	for _, s := range slices.Concat(l.checkpointed, l.listSegmentsBefore(first)) {
		var isCold uint64
		if s.isCold {
			isCold = 1
		}
		w.appendUints(uint64(s.number), uint64(s.end), isCold)
	}
	l.mutex.Unlock()
	if err := w.writeBatch(); err != nil {
		return err
	}
	for partition := range l.index.listPartitions() {
		if w.appendPartition(partition); len(w.batch) >= checkpointBatchBytes {
			if err := w.writeBatchAndPause(); err != nil {
				return err
			}
		}
	}
	if len(w.batch) > batchHeaderBytes {
		if err := w.writeBatch(); err != nil {
			return err
		}
	}
	return w.writeBatch()
}

func (w *checkpointWriter) appendPartition(partition uint32) {
	l := w.log
	p := l.index.lockPartition(partition)
	defer p.mutex.Unlock()
	if !p.isUsed {
		return
	}
	l.mutex.Lock()
	replayStart := l.appendedEnd
	l.mutex.Unlock()
	w.appendUints(uint64(partition), uint64(replayStart), p.syncMark, uint64(p.syncMarkExtent.location), uint64(p.syncMarkExtent.length),
		uint64(p.rows.Len()), uint64(p.rows.CountRowBytes()))
	for key, row := range p.rows.All() {
		w.batch = appendField(appendField(w.batch, key), []byte(row))
	}
}

func (w *checkpointWriter) writeBatch() error {
	sealBatch(w.batch, w.tag, 0)
	err := writeAndSync(w.file, w.batch, w.end)
	w.end, w.batch = w.end+int64(len(w.batch)), w.batch[:batchHeaderBytes]
	return err
}

// writeBatchAndPause leaves half of the disk's time to the commits, unless compaction is waiting.
func (w *checkpointWriter) writeBatchAndPause() error {
	startedAt := time.Now()
	if err := w.writeBatch(); err != nil {
		return err
	}
	w.log.mutex.Lock()
	_, excessBytes := w.log.chooseVictim()
	isBehind := excessBytes > w.log.computeCheckpointInterval()
	w.log.mutex.Unlock()
	if !isBehind {
		time.Sleep(min(time.Since(startedAt), maxCheckpointPause))
	}
	return w.log.serveUrgentWork()
}

// replayState is what a checkpoint says about the entries that follow it.
type replayState struct {
	// starts has the location from which each partition's entries apply.
	starts map[uint32]location
	// earlier has the segments before the first of the manifest, and the archive segments, without their files.
	earlier map[uint32]*segment
}

func (l *Log) readCheckpoint(scanner *batchScanner, state *replayState) error {
	file, err := l.options.FileSystem.Open(l.getCheckpointPath(l.manifest.first))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: the checkpoint is missing", ErrCorrupt)
	} else if err != nil {
		return err
	}
	defer file.Close()
	if l.checkpointBytes, err = file.Size(); err != nil {
		return err
	}
	scanner.reset(file, l.checkpointBytes, l.manifest.computeCheckpointTag(l.manifest.first))
	for isFirst := true; scanner.scanBatch(); isFirst = false {
		payload, _ := scanner.getPayload()
		if !isFirst && len(payload) == 0 {
			return file.Sync() // The directory may be a fresh copy.
		}
		reader := fieldReader{input: payload}
		for len(reader.input) > 0 {
			if isFirst {
				s := &segment{number: uint32(reader.readUint()), end: int64(reader.readUint()), isCold: reader.readUint() != 0}
				state.earlier[s.number] = s
			} else {
				l.loadPartition(&reader, state)
			}
		}
		if reader.isMalformed {
			break
		}
	}
	if scanner.err != nil {
		return scanner.err
	}
	return fmt.Errorf("%w: invalid batch in the checkpoint near offset %d", ErrCorrupt, scanner.end)
}

func (l *Log) loadPartition(reader *fieldReader, state *replayState) {
	partition, replayStart := reader.readUint(), location(reader.readUint())
	mark := indexChange{entry: &entry{kind: syncMarkKind, syncMark: reader.readUint()}}
	mark.next.extent = extent{location(reader.readUint()), int64(reader.readUint())}
	keyCount, rowBytes := reader.readUint(), reader.readUint()
	if inputBytes := uint64(len(reader.input)); partition >= maxPartitionCount || keyCount > inputBytes || rowBytes > 4*inputBytes {
		*reader = fieldReader{isMalformed: true}
		return
	}
	state.starts[uint32(partition)] = replayStart
	p := l.index.getPartition(uint32(partition))
	l.applyLoaded(p, &mark)
	p.rows.Grow(int(keyCount), int(rowBytes))
	change := indexChange{entry: &entry{kind: copyKind}}
	for range keyCount {
		change.entry.key = reader.readString()
		change.next.decode(reader.readBytes())
		l.applyLoaded(p, &change)
	}
}
