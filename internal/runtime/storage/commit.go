package storage

import (
	"fmt"
	"slices"
	"time"
)

// maxIdleBufferBytes limits the buffer that is kept after a burst.
const maxIdleBufferBytes = 512 << 10

// batchBuffer is a batch in memory whose location is already fixed.
type batchBuffer struct {
	start location
	data  []byte
}

func (b *batchBuffer) getEnd() location { return b.start + location(len(b.data)) }

// reserve makes space for byteCount more bytes by doubling. append grows a large
// slice by a quarter, which in a burst copies it five times over.
func (b *batchBuffer) reserve(byteCount int) {
	if cap(b.data)-len(b.data) < byteCount {
		b.data = append(make([]byte, 0, 2*len(b.data)+byteCount), b.data...)
	}
}

// copyEntry fills encoded from the given location, if the batch contains it.
func (b *batchBuffer) copyEntry(encoded []byte, at location) bool {
	if at < b.start || at >= b.getEnd() {
		return false
	}
	copy(encoded, b.data[at-b.start:])
	return true
}

// Sync makes every mutation so far durable, with one write and one fdatasync,
// and returns their position. After an I/O error, the mutations stay in memory
// and a later call tries again.
func (l *Log) Sync() (uint64, error) {
	position, err := l.commitPending()
	if err != nil {
		return l.reportedPosition.Load(), err
	}
	l.reportedPosition.Store(position)
	return position, nil
}

// commitPending writes the pending batch and returns the position that it covers.
func (l *Log) commitPending() (uint64, error) {
	l.commitMutex.Lock()
	defer l.commitMutex.Unlock()
	if l.droppedSegments != nil {
		return 0, l.Err()
	}
	// A batch that failed is still in l.writing, and goes first.
	if err := l.writeBatch(); err != nil {
		return 0, err
	}
	l.mutex.Lock()
	position := l.position.Load()
	if len(l.pending.data) > batchHeaderBytes {
		l.swapBuffers()
	}
	l.mutex.Unlock()
	err := l.writeBatch()
	if time.Since(l.space.measuredAt) >= busyMeasurementInterval {
		l.measureCapacity()
	}
	return position, err
}

// swapBuffers ends the pending batch and begins the next one.
func (l *Log) swapBuffers() {
	l.totals.assertIsConsistent()
	l.writing, l.pending = l.pending, l.writing
	l.averageBatchBytes += (int64(len(l.writing.data)) - l.averageBatchBytes) / 8
	l.active.end += int64(len(l.writing.data))
	l.active.size = max(l.active.size, l.active.end)
	l.beginBatch()
	l.updateSpace()
}

// beginBatch fixes the location of an empty pending batch. If the active
// segment is full and none is preallocated, the segment grows, so a commit never
// waits for the maintenance goroutine.
func (l *Log) beginBatch() {
	if preallocated := l.findSegment(l.active.number + 1); preallocated != nil && l.active.end >= l.computeSegmentLimit() {
		l.active = preallocated
	}
	l.pending.start = makeLocation(l.active.number, l.active.end)
	l.pending.data = slices.Grow(l.pending.data[:0], batchHeaderBytes)[:batchHeaderBytes]
}

// writeBatch makes l.writing durable, if there is one. A retry writes the whole
// batch again: the kernel marks pages clean although it failed to write them, so
// a second sync alone would succeed and store nothing.
func (l *Log) writeBatch() error {
	l.mutex.Lock()
	batch, previousEnd, err := l.writing, l.getDurableEnd(), l.failures.permanent
	target := l.findSegment(batch.start.getSegment())
	l.mutex.Unlock()
	if len(batch.data) == 0 || err != nil {
		return err
	}
	if batch.start.getOffset()+int64(len(batch.data)) > maxFileBytes {
		return l.recordResult(committing, fmt.Errorf("segment %d would exceed %d bytes", target.number, int64(maxFileBytes)))
	}
	if l.needsNewestFormat.Load() {
		if err := l.raiseFormat(); err != nil {
			return l.recordResult(committing, err)
		}
	}
	batch.assertFollows(previousEnd)
	sealBatch(batch.data, target.tag, previousEnd)
	startedAt := time.Now()
	if err := writeAndSync(target.file, batch.data, batch.start.getOffset()); err != nil {
		if isResourceShortage(err) {
			l.maintenanceSignal.Raise() // It may be able to reset the log.
		}
		return l.recordResult(committing, err)
	}
	l.marker.recordEnd(target.tag, batch.getEnd())
	duration := time.Since(startedAt)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.durableEnd.Store(uint64(batch.getEnd()))
	l.writing.data = batch.data[:0]
	if cap(batch.data) > l.bufferLimit.RecordUse(len(batch.data), maxIdleBufferBytes) {
		l.writing.data = nil
	}
	l.counters.Syncs++
	l.counters.SyncLatency.AddDuration(duration)
	l.counters.WrittenBytes += uint64(len(batch.data))
	return l.recordResultLocked(committing, nil)
}
