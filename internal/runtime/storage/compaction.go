package storage

import (
	"fmt"
	"slices"
)

const (
	// maxSealedRatio limits the sealed segments to twice the live data. The
	// active, preallocated and retired files add about half the live data.
	maxSealedRatio = 2
	// minCompactionStepBytes is how much compaction adds to one batch.
	minCompactionStepBytes = 128 << 10
)

func (l *Log) needsCompaction() bool { return l.countExcessBytes() > 0 }

// countExcessBytes returns by how much the sealed segments exceed their limit.
func (l *Log) countExcessBytes() int64 {
	var sealedBytes int64
	for _, s := range l.segments[:l.active.number-l.segments[0].number] {
		sealedBytes += s.size
	}
	return sealedBytes - maxSealedRatio*l.index.liveBytes - l.options.MinSegmentBytes
}

// compactOldest appends the live entries of the oldest segment to the log and
// retires the segment. It drops removals: what they removed cannot be in any
// other segment, because none is older.
func (l *Log) compactOldest(scanner *batchScanner, pace throttle) error {
	// The segment's last batch may still be in memory.
	if _, err := l.commitPending(); err != nil {
		return err
	}
	l.mutex.Lock()
	oldest := l.segments[0]
	// Steps grow with the foreground's batches, so that compaction keeps up.
	stepBytes := max(minCompactionStepBytes, min(2*l.averageBatchBytes, l.options.MaxUnsyncedBytes/4))
	l.mutex.Unlock()

	var copiedBytes int64
	for scanner.reset(oldest.file, oldest.end, oldest.tag); scanner.scanBatch(); {
		err := visitEntries(scanner, oldest.number, func(e *entry, encoded []byte, at location) error {
			addedBytes, err := l.preserveEntry(e, encoded, at)
			copiedBytes += addedBytes
			pace.pauseIfDue()
			return err
		})
		if err == nil && copiedBytes >= stepBytes {
			copiedBytes = 0
			if _, err = l.commitPending(); err == nil {
				err = l.serveUrgentWork()
			}
		}
		if err != nil {
			return err
		}
	}
	if scanner.err != nil {
		return scanner.err
	}
	if scanner.end != oldest.end {
		return fmt.Errorf("%w: invalid batch in segment %d at offset %d", ErrCorrupt, oldest.number, scanner.end)
	}
	// The relocated entries, and those that superseded the others, must be durable first.
	if _, err := l.commitPending(); err != nil {
		return err
	}
	return l.retireSegment(oldest)
}

// preserveEntry appends what the current state needs of an entry, and returns
// the bytes added.
func (l *Log) preserveEntry(e *entry, encoded []byte, at location) (int64, error) {
	l.mutex.Lock()
	use := l.index.findUse(e, at)
	if use == usedAlone {
		l.index.applyEntry(e, l.pending.getEnd(), int64(len(encoded)))
		l.pending.data = append(l.pending.data, encoded...)
		l.counters.CompactedBytes += uint64(len(encoded))
	}
	l.mutex.Unlock()
	switch use {
	case usedAlone:
		return int64(len(encoded)), nil
	case usedByChain:
		return l.flattenChain(e.partition, e.key, at.getSegment())
	default:
		return 0, nil
	}
}

// retireSegment takes the oldest segment out of the log, and keeps its file
// for recycling if there is a use for it.
func (l *Log) retireSegment(oldest *segment) error {
	l.assertCanRetire(oldest)
	if err := l.updateManifest(oldest.number+1, l.manifest.last); err != nil {
		return err
	}
	oldest.isRetired.Store(true)
	l.mutex.Lock()
	l.segments = slices.Delete(l.segments, 0, 1)
	l.counters.CompactedSegments++
	allowedBytes := maxRetiredSegments * l.computeSegmentSize()
	l.mutex.Unlock()

	l.setRetired(append(l.retired, oldest))
	return l.removeRetired(func(s *segment) bool {
		if s.size > allowedBytes {
			return true
		}
		allowedBytes -= s.size
		return false
	})
}
