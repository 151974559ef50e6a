package ownerlog

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// sendState describes a record's write to the voters.
type sendState uint8

const (
	notSending sendState = iota
	// sendingLazily lets the voters acknowledge after their next background sync.
	sendingLazily
	sendingUrgently
)

// dirtyRecord is a record with entries that are not obsolete, committed or not (L4).
type dirtyRecord struct {
	key       string
	partition clustermap.PartitionID
	// entries has those entries in order of position, in which their versions never fall.
	entries     []liveEntry
	entryBuffer [2]liveEntry
	entryBytes  int
	// logged is the copy in the last entry.
	logged versioned.Copy
	// sent is the last copy that the voters were given.
	sent  versioned.Copy
	state sendState
	// isScheduled is set while the record is in a flushGroup.
	isScheduled bool
	repeatedAt  time.Duration
}

type liveEntry struct {
	batch     *sentBatch
	version   versioned.Version
	byteCount int
}

func newDirtyRecord(key string, flushed versioned.Copy) *dirtyRecord {
	r := &dirtyRecord{key: key, sent: flushed}
	r.entries = r.entryBuffer[:0]
	return r
}

// countBytes returns the size of the entries of r, which may be nil.
func (r *dirtyRecord) countBytes() int {
	if r == nil {
		return 0
	}
	return r.entryBytes
}

func (r *dirtyRecord) addEntry(batch *sentBatch, byteCount int) {
	r.entries = append(r.entries, liveEntry{batch, r.logged.Version, byteCount})
	r.entryBytes += byteCount
	batch.liveCount++
}

// releaseWhile makes the oldest entries obsolete.
func (r *dirtyRecord) releaseWhile(isObsolete func(*liveEntry) bool) {
	count := 0
	for ; count < len(r.entries) && isObsolete(&r.entries[count]); count++ {
		batch := r.entries[count].batch
		if batch.liveCount--; batch.liveCount == 0 {
			batch.writes = nil // A dead holder retains the batch, which must not retain its records.
		}
		r.entryBytes -= r.entries[count].byteCount
	}
	r.entries = slices.Delete(r.entries, 0, count)
}

// releaseBefore follows the commit of the batch that repeats r (L6).
func (r *dirtyRecord) releaseBefore(repeating *sentBatch) {
	r.releaseWhile(func(entry *liveEntry) bool { return entry.batch.position < repeating.position })
}
