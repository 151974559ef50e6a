package ownerlog

import (
	"maps"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// This file logs the requests that would be direct, while their voters have no write quorum (L2).

// lacksQuorum reports whether the map shows that a direct write of key would wait.
func (w *Writer) lacksQuorum(key string) bool {
	return w.isBlocked(w.clusterMap.Partitions[w.clusterMap.HashKey(key)])
}

func (w *Writer) isBlocked(partition *clustermap.Partition) bool {
	return !w.clusterMap.CanCommit(w.zoneRule, partition, w.clusterMap.IsWritable)
}

// mayLackQuorum is also true without a lease, because no map may then show a failure.
func (w *Writer) mayLackQuorum(key string) bool {
	return !w.host.HasLease(w.host.Now()) || w.lacksQuorum(key)
}

// hasRoomFor reports whether the size of the log allows a request for key.
func (w *Writer) hasRoomFor(key string) bool {
	return w.appender.hasRoom() || w.appender.hasReserve() && w.mayLackQuorum(key)
}

// isLarge reports whether copied is logged only while its voters may lack a quorum.
func (w *Writer) isLarge(copied *versioned.Copy) bool {
	return copied.CountBytes() > w.config.MaxRecordBytes
}

// mayLogBeyondLimit reports whether copied may be logged although it exceeds Config.MaxRecordBytes
// with the entries of key. Large copies leave the reserve to the others.
func (w *Writer) mayLogBeyondLimit(key string, copied *versioned.Copy) bool {
	fits := w.appender.hasReserve()
	if w.isLarge(copied) {
		fits = copied.CountBytes() <= w.config.MaxLogBytes/largeCopyDivisor && w.appender.hasRoom()
	}
	return fits && w.mayLackQuorum(key)
}

// shouldAppendLarge reports whether a large copy gets an ordinary entry. Its record, which may
// be nil, may have one whole value and Config.MaxRecordBytes of patches.
func (w *Writer) shouldAppendLarge(key string, record *dirtyRecord, copied *versioned.Copy) bool {
	return w.isLarge(copied) && record.countBytes() <= copied.CountBytes()+w.config.MaxRecordBytes && w.mayLogBeyondLimit(key, copied)
}

// shouldReplaceEntries reports whether to log copied although record, which may be nil, is at its limit.
func (w *Writer) shouldReplaceEntries(record *dirtyRecord, copied *versioned.Copy) bool {
	return record != nil && w.mayLogBeyondLimit(record.key, copied)
}

// replaceEntries logs copied as a repetition, whose commit makes the earlier entries obsolete (L6).
func (w *Writer) replaceEntries(record *dirtyRecord, copied *versioned.Copy) (entryBytes int) {
	now := w.host.Now().Monotonic
	record.logged, record.repeatedAt = *copied, now
	w.scheduleFlush(record, now)
	return w.appender.appendEntry(record, &versioned.Patch{}, true, now)
}

// logBlockedRequests logs the requests that wait for voters which may have failed since.
func (w *Writer) logBlockedRequests() {
	now := w.host.Now()
	w.nextBlockedCheckAt = now.Monotonic + w.config.MaxTimeout
	if !w.appender.hasReserve() || w.host.HasLease(now) && !slices.ContainsFunc(w.clusterMap.Partitions, w.isBlocked) {
		return
	}
	w.logBlockedWrites()
	w.logBlockedCleanWrites()
	w.logBlockedConfirmations()
}

// logBlockedConfirmations may repeat those that are in a batch already, since that may have been lost.
func (w *Writer) logBlockedConfirmations() {
	for _, key := range slices.Sorted(maps.Keys(w.confirmations)) {
		if w.mayLackQuorum(key) {
			open := w.appender.joinBatch(w.host.Now().Monotonic)
			open.confirmations = append(open.confirmations, w.confirmations[key].confirmation)
		}
	}
}

// logBlockedWrites logs the direct writes of dirty records that began before their voters failed.
func (w *Writer) logBlockedWrites() {
	var keys []string
	for key, record := range w.records {
		if record.sent.Version.Compare(record.logged.Version) > 0 {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		if record := w.records[key]; w.shouldReplaceEntries(record, &record.sent) {
			w.replaceEntries(record, &record.sent)
		}
	}
}

// logBlockedCleanWrites is logBlockedWrites for clean records. Their writes were direct because
// they were lone or large, or because the log was full.
func (w *Writer) logBlockedCleanWrites() {
	copies := w.client.ListWrites()
	for _, key := range slices.Sorted(maps.Keys(copies)) {
		if copied := copies[key]; w.records[key] == nil && w.mayLogBeyondLimit(key, &copied) {
			w.logCleanWrite(key, &copied)
		}
	}
}

// logCleanWrite logs the direct write of a clean record, which becomes its flush.
func (w *Writer) logCleanWrite(key string, copied *versioned.Copy) {
	record := newDirtyRecord(key, *copied)
	record.partition, record.state, w.records[key] = w.clusterMap.HashKey(key), sendingUrgently, record
	// The flush needs a sync because it makes the entry obsolete (L4).
	w.client.RequireSync(key)
	w.appendWrite(record, nil, copied, false)
}

// logLateWrite logs the direct write of key, which one of its voters delays. It commits on whichever path is faster.
func (w *Writer) logLateWrite(key string) {
	copied, isOutstanding := w.client.GetWrite(key)
	switch record := w.records[key]; {
	case !isOutstanding || !w.IsLogging() || w.isLarge(&copied):
	case record == nil:
		w.logCleanWrite(key, &copied)
	case copied.Version.Compare(record.logged.Version) > 0:
		w.replaceEntries(record, &copied)
	}
}
