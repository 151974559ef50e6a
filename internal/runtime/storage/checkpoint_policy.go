package storage

// This file decides when the log writes a checkpoint, and when it does without one. Its methods require l.mutex.
const (
	// typicalRowBytes is the size of a stored row without its key.
	typicalRowBytes = 32
	// replayRatio limits the replayed segments, relative to the checkpoint. It adds a third to the bytes written.
	replayRatio = 3
	// A checkpoint above these fractions of the live data or of the spare capacity takes more space than it is worth.
	liveBytesPerCheckpoint, spareBytesPerCheckpoint = 4, 8
	// spareBytesPerInterval limits the replayed segments, which no compaction can take.
	spareBytesPerInterval = 4
)

func (l *Log) hasCheckpoint() bool { return l.checkpointBytes > 0 }

func (l *Log) estimateCheckpointBytes() int64 {
	return l.totals.keyBytes + typicalRowBytes*int64(l.totals.keyCount)
}

// computeCheckpointInterval returns the size of the segments between two checkpoints.
func (l *Log) computeCheckpointInterval() int64 {
	interval := max(replayRatio*l.estimateCheckpointBytes(), min(l.options.MinCheckpointBytes, l.totals.liveBytes/2))
	return max(min(interval, l.countSpareBytes()/spareBytesPerInterval), l.options.MinSegmentBytes)
}

// benefitsFromCheckpoint is false for tiny records, whose checkpoint is nearly as large as their
// entries, and so shortens no restart. A first checkpoint needs a margin, so that the log does not alternate.
func (l *Log) benefitsFromCheckpoint() bool {
	checkpointBytes := l.estimateCheckpointBytes()
	if !l.hasCheckpoint() {
		checkpointBytes += checkpointBytes / 4
	}
	return checkpointBytes <= min(l.totals.liveBytes/liveBytesPerCheckpoint, l.countSpareBytes()/spareBytesPerCheckpoint)
}

// isEndingCheckpoint reports whether compaction moves all live entries to the replayed segments.
// Those must have no move entry, which a restart can apply only to a checkpoint.
func (l *Log) isEndingCheckpoint() bool {
	return l.hasCheckpoint() && !l.benefitsFromCheckpoint() && l.lastMoveSegment < l.segments[0].number
}

func (l *Log) needsCheckpoint() bool {
	first := l.appendedEnd.getSegment()
	replayedBytes := sumSizes(l.listSegmentsBefore(first))
	if replayedBytes == 0 || l.estimateCheckpointBytes()+l.options.MinSegmentBytes/2 > l.countFreeBytes() {
		return false
	}
	switch {
	case !l.hasCheckpoint() && !l.needsNewestFormat.Load():
		return false
	case l.isCompactionBlocked() && l.findEmptiestSegment(l.listSegmentsBefore(first), false) != nil:
		return true // Compaction can then take those segments in any order.
	case !l.benefitsFromCheckpoint():
		return l.hasCheckpoint() && !l.isEndingCheckpoint() && l.lastMoveSegment < first
	}
	return (l.hasCheckpoint() || l.totals.liveBytes >= l.options.MinCheckpointBytes) && replayedBytes >= l.computeCheckpointInterval()
}

// isCompactionBlocked reports whether the log needs more room, and no victim both fits and frees any.
func (l *Log) isCompactionBlocked() bool {
	if l.countMissingRoomBytes() <= 0 {
		return false
	}
	if !l.hasCheckpoint() {
		return !l.canCompact(l.segments[0])
	}
	return !l.needsCompaction() && !l.canRemoveCheckpoint()
}

func (l *Log) canRemoveCheckpoint() bool { return len(l.checkpointed) == 0 && l.isEndingCheckpoint() }
