package storage

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
)

const (
	segmentSuffix   = ".segment"
	maxSegmentBytes = 64 << 20
	// segmentsPerLiveData sets the size of new segments relative to the live data.
	segmentsPerLiveData = 8
	// minBatchesPerSegment leaves time for the syncs that add the next segment and retire an earlier one.
	minBatchesPerSegment = 8
	// bulkBatchBytes is the average batch size from which writing a segment
	// twice costs more than the metadata updates of a growing file.
	bulkBatchBytes = 64 << 10
	// prewriteBytes is small, so that no commit queues behind a long write.
	prewriteBytes = 256 << 10
	// maxRetiredSegments limits the files that wait to be recycled.
	maxRetiredSegments = 2
)

// segment is one file of the replica log.
type segment struct {
	number uint32
	tag    uint64
	file   File
	// size is the size of the file, and end the offset after its last batch.
	size, end int64
	// isCold is set for an archive segment, and for one that was mostly current when a checkpoint passed it.
	isCold bool
	// dependentBytes has the flattened length of the chains with a patch here, by the earlier segment of their base. It is nil until that was measured.
	dependentBytes map[uint32]int64
	// isRetired is set before the file is closed or recycled.
	isRetired atomic.Bool
	// isUnverified is set while the segment is in Log.unverified, and so probably not in the page cache.
	isUnverified atomic.Bool
}

func formatSegmentName(number uint32) string { return fmt.Sprintf("%010d%s", number, segmentSuffix) }

func (l *Log) getSegmentPath(number uint32) string {
	return filepath.Join(l.path, formatSegmentName(number))
}

// findSegment returns the one of l.segments with the given number, or nil.
func (l *Log) findSegment(number uint32) *segment {
	if index := int64(number) - int64(l.segments[0].number); index >= 0 && index < int64(len(l.segments)) {
		return l.segments[index]
	}
	return nil
}

// listSegmentsBefore returns those of l.segments whose number is lower.
func (l *Log) listSegmentsBefore(number uint32) []*segment {
	return l.segments[:max(number, l.segments[0].number)-l.segments[0].number]
}

func sumSizes(segments []*segment) (byteCount int64) {
	for _, s := range segments {
		byteCount += s.size
	}
	return byteCount
}

// publishSegments follows each change of the set of segments.
func (l *Log) publishSegments() {
	readable := make(map[uint32]*segment, len(l.segments)+len(l.checkpointed))
	for _, s := range slices.Concat(l.segments, l.checkpointed) {
		readable[s.number] = s
	}
	l.readable.Store(&readable)
}

// findReadableSegment takes no lock, and returns nil if the segment has been retired.
func (l *Log) findReadableSegment(number uint32) *segment { return (*l.readable.Load())[number] }

func (l *Log) syncNames() error { return l.options.FileSystem.SyncDirectory(l.path) }

func (l *Log) computeSegmentSize() int64 {
	size := l.totals.liveBytes / segmentsPerLiveData
	if l.isBulkLoad() {
		size = max(size, l.averageBatchBytes*minBatchesPerSegment)
	}
	return max(l.options.MinSegmentBytes, min(size, l.computeMaxSegmentSize()))
}

func (l *Log) computeMaxSegmentSize() int64 {
	return min(l.space.capacityBytes/segmentsPerCapacity, maxSegmentBytes)
}

func (l *Log) isBulkLoad() bool { return l.averageBatchBytes >= bulkBatchBytes }

// computeSegmentLimit returns the offset at which the active segment is full.
// Outside a bulk load, that is before a batch would extend the file.
func (l *Log) computeSegmentLimit() int64 {
	targetSize, size := l.computeSegmentSize(), l.active.size
	limit := min(size-min(size/4, max(size/64, 2*l.averageBatchBytes)), 2*targetSize)
	// A compaction for room would never end if its own segments had an unused tail.
	if l.isShortOfSpace() || l.countMissingRoomBytes() > 0 {
		return max(size-size/64, targetSize)
	}
	if l.isBulkLoad() {
		return max(limit, targetSize)
	}
	return max(limit, 1)
}

func (l *Log) needsPreallocation() bool {
	return l.findSegment(l.active.number+1) == nil && l.active.end > l.computeSegmentLimit()/2
}

// preallocateSegment appends an empty segment to the log.
func (l *Log) preallocateSegment() error {
	l.mutex.Lock()
	size, growsFile := l.computeSegmentSize(), l.isBulkLoad() || l.isShortOfSpace()
	l.mutex.Unlock()

	number := l.manifest.last + 1
	preallocated, err := l.recycleSegment(number, size)
	if err == nil && preallocated == nil {
		if growsFile {
			size = 0
		}
		preallocated, err = l.createSegment(number, size)
	}
	if err != nil {
		return err
	}
	if err := l.appendSegment(preallocated); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.pending.data) == batchHeaderBytes {
		l.beginBatch()
	}
	l.updateSpace()
	return nil
}

// appendSegment records a segment in the manifest, before any batch goes there.
func (l *Log) appendSegment(added *segment) error {
	err := l.syncNames()
	if err == nil {
		err = l.updateManifest(l.manifest.first, added.number, l.manifest.hasCheckpoint)
	}
	if err != nil {
		return errors.Join(err, added.file.Close())
	}
	added.tag = l.manifest.computeTag(added.number)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.segments = append(l.segments, added)
	l.publishSegments()
	return nil
}

// recycleSegment renames a retired file of about the given size, or returns
// nil. Its contents stay: they have another tag.
func (l *Log) recycleSegment(number uint32, size int64) (*segment, error) {
	if err := l.removeRetired(func(s *segment) bool { return s.size < size/2 || s.size > 2*size }); err != nil || len(l.retired) == 0 {
		return nil, err
	}
	recycled := l.retired[0]
	if err := l.options.FileSystem.Rename(l.getSegmentPath(recycled.number), l.getSegmentPath(number)); err != nil {
		// The file may have either name now, so the next attempt uses another.
		return nil, errors.Join(err, l.removeRetired(func(s *segment) bool { return s == recycled }))
	}
	l.setRetired(l.retired[1:])
	return &segment{number: number, file: recycled.file, size: recycled.size}, nil
}

// createSegment creates a file of zeros. Unlike fallocate, writing them leaves
// no metadata for a commit's fdatasync to update.
func (l *Log) createSegment(number uint32, size int64) (*segment, error) {
	path := l.getSegmentPath(number)
	file, err := l.options.FileSystem.Create(path)
	if err != nil {
		return nil, err
	}
	zeros := make([]byte, min(size, prewriteBytes))
	for offset := int64(0); offset == 0 || offset < size; offset += prewriteBytes {
		if err := writeAndSync(file, zeros[:min(prewriteBytes, size-offset)], offset); err != nil {
			return nil, errors.Join(err, file.Close(), l.options.FileSystem.Remove(path))
		}
	}
	return &segment{number: number, file: file, size: size}, nil
}

// removeRetired deletes the retired files that match.
func (l *Log) removeRetired(shouldRemove func(*segment) bool) (err error) {
	var kept []*segment
	for _, s := range l.retired {
		if shouldRemove(s) {
			err = errors.Join(err, s.file.Close(), l.options.FileSystem.Remove(l.getSegmentPath(s.number)))
		} else {
			kept = append(kept, s)
		}
	}
	l.setRetired(kept)
	return err
}

func (l *Log) setRetired(retired []*segment) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.retired, l.counters.DiskBytes = retired, sumSizes(retired)
}
