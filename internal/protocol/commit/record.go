package commit

import (
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
)

// sendState describes a record's write to the voters.
type sendState uint8

const (
	notSending sendState = iota
	// sendingLazily lets the voters acknowledge after their next background sync.
	sendingLazily
	sendingUrgently
)

// dirtyRecord is a record whose voters may lack its last logged version (L4).
type dirtyRecord struct {
	ownerlog.Record
	flushState
}

// flushState is what a dirtyRecord knows of its voters.
type flushState struct {
	// sent is the last copy that the voters were given.
	sent versioned.Copy
	// patch, if not zero, leads to the version patched.
	patch   versioned.Patch
	patched versioned.Version
	state   sendState
	// mayLackBase is set from a loss, which may have taken the log with the earlier entries, until the next entry (R24).
	mayLackBase bool
	// isRewritten is set if an entry since sent has changed too much for a patch.
	isRewritten bool
	// isScheduled is set while the record is in a flushGroup.
	isScheduled bool
	// isAwaited is set once Flush has promised a call of OnCommitted.
	isAwaited bool
	// waiters is in order of version.
	waiters []flushWaiter
}

// flushWaiter is a call of Router.AfterFlush.
type flushWaiter struct {
	version versioned.Version
	then    func()
}

func (d *dirtyRecord) notifyWaiters(flushed versioned.Version) {
	for len(d.waiters) > 0 && d.waiters[0].version.Compare(flushed) <= 0 {
		first := d.waiters[0]
		d.waiters = d.waiters[1:]
		first.then()
	}
}

// addDirtyRecord precedes the first entry of key. The voters have been given sent.
func (r *Router) addDirtyRecord(key string, sent versioned.Copy) *dirtyRecord {
	var record *dirtyRecord
	if last := len(r.freeRecords) - 1; last >= 0 {
		record, r.freeRecords = r.freeRecords[last], r.freeRecords[:last]
	} else {
		record = new(dirtyRecord)
	}
	record.Key, record.Partition, record.sent = key, r.clusterMap.HashKey(key), sent
	r.records[key] = record
	return record
}

// recycleIfClean must be the last use of record. One that a flushGroup still lists is left to the collector.
func (r *Router) recycleIfClean(record *dirtyRecord) {
	const maxFreeRecords = 1024
	if !record.HasEntries() && !record.isScheduled && len(r.freeRecords) < maxFreeRecords {
		record.Reset()
		record.flushState, r.freeRecords = flushState{}, append(r.freeRecords, record)
	}
}

// findPatch returns the logged patch from sent to version, or the zero Patch. Most records have one write between two flushes.
func (d *dirtyRecord) findPatch(version versioned.Version) versioned.Patch {
	if d.patch.Base != d.sent.Version || d.patched != version {
		return versioned.Patch{}
	}
	return d.patch
}

// countBytes returns the size of the entries of d, which may be nil.
func (d *dirtyRecord) countBytes() int {
	if d == nil {
		return 0
	}
	return d.CountBytes()
}
