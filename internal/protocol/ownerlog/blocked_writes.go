package ownerlog

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// This file logs the writes that would be direct, while their voters have no write quorum (L2).

// lacksQuorum reports whether the map shows that a direct write of key would wait.
func (w *Writer) lacksQuorum(key string) bool {
	return w.isBlocked(w.clusterMap.Partitions[w.clusterMap.HashKey(key)])
}

func (w *Writer) isBlocked(partition *clustermap.Partition) bool {
	return !w.zoneRule.CanCommit(partition, w.clusterMap.IsWritable)
}

// shouldReplaceEntries reports whether to log copied although record, which may be nil, is at its limit.
func (w *Writer) shouldReplaceEntries(record *dirtyRecord, copied *versioned.Copy) bool {
	return record != nil && w.appender.hasRoom() && copied.CountBytes() <= w.config.MaxRecordBytes && w.lacksQuorum(record.key)
}

// replaceEntries logs copied as a repetition, whose commit makes the earlier entries obsolete (L6).
func (w *Writer) replaceEntries(record *dirtyRecord, copied *versioned.Copy) (entryBytes int) {
	now := w.host.Now().Monotonic
	record.logged, record.repeatedAt = *copied, now
	w.scheduleFlush(record, now)
	return w.appender.appendEntry(record, &versioned.Patch{}, true, now)
}

// logBlockedWrites logs the direct writes of dirty records that began before their voters failed.
func (w *Writer) logBlockedWrites() {
	if len(w.records) == 0 || !slices.ContainsFunc(w.clusterMap.Partitions, w.isBlocked) {
		return
	}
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
