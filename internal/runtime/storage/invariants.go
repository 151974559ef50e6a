package storage

import (
	"fmt"
	"slices"
)

// These assertions run in production, and stop a defect in memory before it
// reaches the disk. Damaged files are errors instead, so replay asserts nothing.

// assertFollows requires the order of batches that replay expects.
func (b *batchBuffer) assertFollows(previousEnd location) {
	if b.start != previousEnd && (b.start < previousEnd || b.start.getOffset() != 0) {
		panic(fmt.Sprintf("storage: a batch starts at location %#x, but the previous one ended at %#x", b.start, previousEnd))
	}
}

// assertIsConsistent requires possible totals, and a base for every patch.
func (t *indexTotals) assertIsConsistent() {
	if t.keyCount < 0 || t.liveBytes < 0 || t.brokenChainCount != 0 {
		panic(fmt.Sprintf("storage: the index has keyCount %d, liveBytes %d and brokenChainCount %d", t.keyCount, t.liveBytes, t.brokenChainCount))
	}
}

// assertCanRetire requires segments without current entries that receive no more batches.
// They must be the oldest unless a checkpoint follows them, since compaction drops removals.
func (l *Log) assertCanRetire(victims []*segment) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, victim := range victims {
		isEligible := slices.Contains(l.checkpointed, victim) && victim != l.archive
		if !l.hasCheckpoint() {
			isEligible = victim == l.segments[index] && victim.number < l.active.number
		}
		if liveBytes := l.totals.wholeBytes[victim.number]; !isEligible || liveBytes != 0 {
			panic(fmt.Sprintf("storage: segment %d is retired with liveBytes %d, while replay begins at %d and %d is active",
				victim.number, liveBytes, l.segments[0].number, l.active.number))
		}
	}
}
