package storage

import (
	"errors"
	"slices"
)

// Removals need space in the log too, so on a full disk no compaction could ever free the space of
// what they removed. Once nothing is left, the log instead drops its batches and all of its segments.

// needsReset requires l.mutex. It is false if no batch takes space, since a reset would only hide the failure.
func (l *Log) needsReset() bool {
	return l.failures.permanent == nil && l.getDurableEnd() != 0 && isResourceShortage(l.failures.transient[committing]) && l.totals.liveBytes == 0
}

// resetIfEmpty needs no free block. One update of the manifest takes the log from its last
// durable state to the empty one, which is its present state, so a crash still keeps a prefix.
func (l *Log) resetIfEmpty() error {
	l.mutex.Lock()
	isDue := l.droppedSegments != nil || l.needsReset()
	l.mutex.Unlock()
	if !isDue {
		return nil
	}
	l.commitMutex.Lock()
	defer l.commitMutex.Unlock()
	if l.droppedSegments == nil {
		if err := l.switchToEmptySegment(); err != nil || l.droppedSegments == nil {
			return err
		}
	}
	if err := l.updateManifest(l.manifest.last, l.manifest.last, false); err != nil {
		return err
	}
	l.setRetired(append(l.retired, l.droppedSegments...))
	l.mutex.Lock()
	l.droppedSegments = nil
	_ = l.recordResultLocked(committing, nil)
	l.mutex.Unlock()
	l.options.Logger.Warn("the disk is full and the replica log has no copy left, so its segments are deleted")
	return errors.Join(l.removeRetired(func(*segment) bool { return true }), l.removeOtherCheckpoints())
}

// switchToEmptySegment sets l.droppedSegments, unless a mutation or a commit has come first.
func (l *Log) switchToEmptySegment() error {
	empty, err := l.createSegment(l.manifest.last+1, 0)
	if err == nil {
		err = l.appendSegment(empty)
	}
	if err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.needsReset() {
		return nil
	}
	l.droppedSegments = slices.Concat(l.checkpointed, l.segments[:len(l.segments)-1])
	for _, dropped := range l.droppedSegments {
		dropped.isRetired.Store(true)
	}
	l.segments, l.active, l.appendedEnd = []*segment{empty}, empty, 0
	l.checkpointed, l.archive, l.checkpointBytes = nil, nil, 0
	l.durableEnd.Store(0)
	l.publishSegments()
	clear(l.totals.wholeBytes)
	clear(l.totals.chainBytes)
	l.pending, l.writing = batchBuffer{}, batchBuffer{}
	l.beginBatch()
	return nil
}
