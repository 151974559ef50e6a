package storage

import "fmt"

// These assertions run in production, and stop a defect in memory before it
// reaches the disk. Damaged files are errors instead, so replay asserts nothing.

// assertFollows requires the order of batches that replay expects.
func (b *batchBuffer) assertFollows(previousEnd location) {
	if b.start != previousEnd && (b.start < previousEnd || b.start.getOffset() != 0) {
		panic(fmt.Sprintf("storage: a batch starts at location %#x, but the previous one ended at %#x", b.start, previousEnd))
	}
}

// assertIsConsistent requires possible totals, and a base for every patch.
func (x *logIndex) assertIsConsistent() {
	if x.keyCount < 0 || x.liveBytes < 0 || x.brokenChainCount != 0 {
		panic(fmt.Sprintf("storage: the index has keyCount %d, liveBytes %d and brokenChainCount %d", x.keyCount, x.liveBytes, x.brokenChainCount))
	}
}

// assertCanRetire requires the oldest segment, since compaction drops removals,
// and one that receives no more batches.
func (l *Log) assertCanRetire(retired *segment) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if retired != l.segments[0] || retired == l.active {
		panic(fmt.Sprintf("storage: segment %d is retired, but %d is the oldest and %d is active", retired.number, l.segments[0].number, l.active.number))
	}
}
