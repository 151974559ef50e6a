package ownerlog

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// Record has the entries of one key that are not obsolete, committed or not (L4). It must not be copied once it has any.
type Record struct {
	// The commit of an entry needs only the fields up to committed, which share a cache line.
	Key       string
	Partition clustermap.PartitionID
	// generation counts the calls of Reset.
	generation uint64
	// committed is the version in the last entry whose batch has committed.
	committed versioned.Version
	// entries is in order of position, in which their versions never fall.
	entries     []liveEntry
	entryBuffer [2]liveEntry
	entryBytes  int
	// logged is the copy in the last entry.
	logged     versioned.Copy
	repeatedAt time.Duration
}

type liveEntry struct {
	batch     *sentBatch
	version   versioned.Version
	byteCount int
}

// Reset lets r, which must have no entries, serve another key. The batches that still refer to it then ignore it.
func (r *Record) Reset() { *r = Record{generation: r.generation + 1} }

// HasEntries reports whether r has an entry that is not obsolete.
func (r *Record) HasEntries() bool { return len(r.entries) > 0 }

// GetLogged returns the copy in the last entry of r, which the caller must not modify.
func (r *Record) GetLogged() *versioned.Copy { return &r.logged }

// HasCommitted reports whether AppendListener.OnLogged has had version, and no other since.
func (r *Record) HasCommitted(version versioned.Version) bool { return r.committed == version }

// ReleaseThrough makes the entries up to the version flushed obsolete, because the voters have committed it.
func (r *Record) ReleaseThrough(flushed versioned.Version) {
	if r.releaseWhile(func(entry *liveEntry) bool { return entry.version.Compare(flushed) <= 0 }); !r.HasEntries() {
		r.logged = versioned.Copy{} // Its batches still refer to r.
	}
}

// CountBytes returns the size of the entries of r.
func (r *Record) CountBytes() int { return r.entryBytes }

func (r *Record) addEntry(batch *sentBatch, byteCount int) {
	if r.entries == nil {
		r.entries = r.entryBuffer[:0]
	}
	r.entries = append(r.entries, liveEntry{batch, r.logged.Version, byteCount})
	r.entryBytes += byteCount
	batch.liveCount++
}

// releaseWhile makes the oldest entries obsolete.
func (r *Record) releaseWhile(isObsolete func(*liveEntry) bool) {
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
func (r *Record) releaseBefore(repeating *sentBatch) {
	r.releaseWhile(func(entry *liveEntry) bool { return entry.batch.position < repeating.position })
}
