package storage

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/support/wakeup"
)

// Log is the replica log. Mutations are visible at once, never wait for the
// disk, and become durable in order. It is safe for concurrent use.
type Log struct {
	path    string
	options Options

	// commitMutex serializes batch writes. It is taken before mutex, which is
	// never held during I/O.
	commitMutex sync.Mutex
	mutex       sync.Mutex
	// marker is guarded by commitMutex.
	marker endMarker

	index logIndex
	// longChains has the keys that wait for flattenLongChains.
	longChains map[partitionKey]struct{}
	// segments are consecutive: the sealed ones, the active one, then the preallocated ones.
	segments []*segment
	active   *segment
	// droppedSegments is not nil while a reset awaits the manifest, and no batch may be written.
	// A change needs both mutexes.
	droppedSegments []*segment
	// pending collects entries while writing goes to the disk.
	pending, writing batchBuffer
	durableEnd       location
	// averageBatchBytes is a moving average.
	averageBatchBytes int64
	// peakBatchBytes is the size of the largest recent batch.
	peakBatchBytes int
	counters       Stats
	failures       failureState

	position, reportedPosition atomic.Uint64
	isBacklogged               atomic.Bool

	// These belong to the maintenance goroutine while it runs.
	manifest     manifest
	manifestFile File
	// isManifestInDoubt is set while the disk may hold another manifest.
	isManifestInDoubt bool
	// preallocationErr suspends preallocation until the next retry or retired segment.
	preallocationErr  error
	retired           []*segment
	maintenanceSignal wakeup.Signal
	stop, stopped     chan struct{}
}

// Stats is a snapshot of the replica log's counters.
type Stats struct {
	// Keys includes tombstones.
	Keys, Segments int
	// LiveBytes is the size of the entries that the current state needs, with
	// each chain counted as its result.
	LiveBytes, DiskBytes, UnsyncedBytes int64
	// Syncs and WrittenBytes count batches, those of compaction included.
	Syncs, WrittenBytes uint64
	// CompactedBytes counts the live entries that compaction rewrote.
	CompactedBytes, CompactedSegments uint64
	// ReadRequests counts the entries read, which for a chain are several.
	ReadRequests uint64
	// MaxUnsyncedBytes is the threshold of IsBacklogged.
	MaxUnsyncedBytes int64
	// SyncLatency times the write and the sync of each batch.
	SyncLatency clientapi.LatencyHistogram
}

// GetHeader returns the header of the copy of key, from memory.
func (l *Log) GetHeader(partition uint32, key string) (versioned.Header, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	row, found := l.index.findRow(partition, key)
	return row.header, found
}

// Put sets the copy of key, whatever its version.
func (l *Log) Put(partition uint32, key string, copied versioned.Copy) {
	l.mutate(newWholeEntry(partition, key, copied))
}

// Remove deletes the copy of key, leaving no tombstone.
func (l *Log) Remove(partition uint32, key string) {
	l.mutate(&entry{kind: removalKind, partition: partition, key: key})
}

// SetSyncMark sets the partition's sync mark (R5). 0 removes it.
func (l *Log) SetSyncMark(partition uint32, number uint64) {
	l.mutate(&entry{kind: syncMarkKind, partition: partition, syncMark: number})
}

func (l *Log) mutate(e *entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.appendMutation(e)
}

func (l *Log) appendMutation(e *entry) {
	l.appendToPending(e)
	l.position.Add(1)
	l.updateBacklog()
}

// appendToPending adds e to the pending batch and the index, and returns its length.
func (l *Log) appendToPending(e *entry) int64 {
	at := l.pending.getEnd()
	l.pending.reserve(maxEntryOverheadBytes + len(e.key) + len(*e.getContents()) + len(e.copied.Metadata) + len(e.copied.Log.Data))
	l.pending.data = appendEntry(l.pending.data, e)
	length := int64(l.pending.getEnd() - at)
	l.index.applyEntry(e, at, length)
	return length
}

// GetSyncMark returns the partition's sync mark, or 0.
func (l *Log) GetSyncMark(partition uint32) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.index.findPartition(partition).syncMark
}

// Range calls visit for each key of the partition until it returns false.
// visit must not call the log. It may keep the key, which pins the memory of
// the partition's other keys.
func (l *Log) Range(partition uint32, visit func(key string, header versioned.Header) bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for key, encoded := range l.index.findPartition(partition).rows.All() {
		if !visit(key, decodeRow(encoded).header) {
			return
		}
	}
}

// Position returns the number of mutations since Open.
func (l *Log) Position() uint64 { return l.position.Load() }

// IsDirty reports whether Sync would return a higher position than it last did.
func (l *Log) IsDirty() bool { return l.reportedPosition.Load() < l.position.Load() }

// IsBacklogged reports whether the caller should stop adding data, because too
// much is unsynced or the disk has failed.
func (l *Log) IsBacklogged() bool { return l.isBacklogged.Load() }

func (l *Log) updateBacklog() {
	isBacklogged := l.failures.getError() != nil || l.active.end >= maxActiveBytes || l.countUnsyncedBytes() > l.options.MaxUnsyncedBytes
	if isBacklogged != l.isBacklogged.Load() {
		l.isBacklogged.Store(isBacklogged)
	}
}

func (l *Log) countUnsyncedBytes() int64 {
	return int64(len(l.pending.data) - batchHeaderBytes + len(l.writing.data))
}

// Stats returns a snapshot of the counters.
func (l *Log) Stats() Stats {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	stats := l.counters
	stats.MaxUnsyncedBytes = l.options.MaxUnsyncedBytes
	stats.Keys, stats.LiveBytes = l.index.keyCount, l.index.liveBytes
	stats.Segments, stats.UnsyncedBytes = len(l.segments), l.countUnsyncedBytes()
	for _, s := range l.segments {
		stats.DiskBytes += s.size
	}
	return stats
}

// close syncs the log and records its end, so that the next Open does not
// mistake corruption of the last batch for a torn write.
func (l *Log) close() error {
	if l.stop != nil {
		close(l.stop)
		<-l.stopped
	}
	_, err := l.Sync()
	if err == nil {
		err = l.rewriteManifest()
	}
	l.commitMutex.Lock()
	defer l.commitMutex.Unlock()
	_ = l.recordResult(committing, ErrClosed)
	return errors.Join(err, l.closeFiles())
}

func (l *Log) closeFiles() (err error) {
	l.marker.close()
	for _, segments := range [][]*segment{l.segments, l.retired, l.droppedSegments} {
		for _, s := range segments {
			err = errors.Join(err, s.file.Close())
		}
	}
	if l.manifestFile != nil {
		err = errors.Join(err, l.manifestFile.Close())
	}
	return err
}
