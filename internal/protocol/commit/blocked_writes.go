package commit

import (
	"maps"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// This file logs the requests that would be direct, while their voters have no write quorum or one is late (L2).

// lacksQuorum reports whether the map shows that a direct write of key would wait.
func (r *Router) lacksQuorum(key string) bool {
	return r.isBlocked(r.clusterMap.Partitions[r.clusterMap.HashKey(key)])
}

func (r *Router) isBlocked(partition *clustermap.Partition) bool {
	return !r.clusterMap.CanCommit(r.zoneRule, partition, r.clusterMap.IsWritable)
}

// blockedCheck is the result of hasBlockedPartition for one map.
type blockedCheck struct {
	clusterMap *clustermap.Map
	isBlocked  bool
}

// hasBlockedPartition reports whether isBlocked is true of any partition of the Router's shard. It searches each map once.
func (r *Router) hasBlockedPartition() bool {
	if check := &r.blockedCheck; check.clusterMap != r.clusterMap {
		*check = blockedCheck{clusterMap: r.clusterMap}
		for index, partition := range r.clusterMap.Partitions {
			check.isBlocked = check.isBlocked || r.logConfig.Shard.HasPartition(clustermap.PartitionID(index)) && r.isBlocked(partition)
		}
	}
	return r.blockedCheck.isBlocked
}

// mayLackQuorum is also true without a lease, because no map may then show a failure.
func (r *Router) mayLackQuorum(key string) bool {
	return !r.host.HasLease(r.host.Now()) || r.lacksQuorum(key)
}

// hasCapacityFor reports whether the size of the log allows a request for key.
func (r *Router) hasCapacityFor(key string) bool {
	return r.appender.HasCapacity() || r.appender.HasReserve() && r.mayLackQuorum(key)
}

// isLarge reports whether copied is logged only while its voters may lack a quorum.
func (r *Router) isLarge(copied *versioned.Copy) bool {
	return copied.CountBytes() > r.config.MaxRecordBytes
}

// mayLogBeyondLimit reports whether copied may be logged although it exceeds Config.MaxRecordBytes
// with the entries of key. Large copies leave the reserve to the others.
func (r *Router) mayLogBeyondLimit(key string, copied *versioned.Copy) bool {
	fits := r.appender.HasReserve()
	if r.isLarge(copied) {
		fits = copied.CountBytes() <= r.logConfig.MaxLogBytes/largeCopyDivisor && r.appender.HasCapacity()
	}
	return fits && r.mayLackQuorum(key)
}

// shouldAppendLarge reports whether a large copy gets an ordinary entry. Its record, which may
// be nil, may have one whole value and Config.MaxRecordBytes of patches.
func (r *Router) shouldAppendLarge(key string, record *dirtyRecord, copied *versioned.Copy) bool {
	return r.isLarge(copied) && record.countBytes() <= copied.CountBytes()+r.config.MaxRecordBytes && r.mayLogBeyondLimit(key, copied)
}

// shouldReplaceEntries reports whether to log copied although record, which may be nil, is at its limit.
func (r *Router) shouldReplaceEntries(record *dirtyRecord, copied *versioned.Copy) bool {
	return record != nil && r.mayLogBeyondLimit(record.Key, copied)
}

// replaceEntries logs copied as a repetition, whose commit makes the earlier entries obsolete (L6).
func (r *Router) replaceEntries(record *dirtyRecord, copied *versioned.Copy) (entryBytes int) {
	now := r.host.Now().Monotonic
	r.scheduleFlush(record, now)
	return r.appender.ReplaceEntries(&record.Record, copied, now)
}

// logBlockedRequests logs the requests that wait for voters which may have failed since.
func (r *Router) logBlockedRequests() {
	now := r.host.Now()
	r.nextBlockedCheckAt = now.Monotonic + r.logConfig.MaxTimeout
	if !r.appender.HasReserve() || r.host.HasLease(now) && !r.hasBlockedPartition() {
		return
	}
	r.logBlockedWrites()
	r.logBlockedCleanWrites()
	r.logBlockedConfirmations()
}

// logBlockedWrites logs the direct writes of dirty records that began before their voters failed.
func (r *Router) logBlockedWrites() {
	var keys []string
	for key, record := range r.records {
		if record.sent.Version.Compare(record.GetLogged().Version) > 0 {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		if record := r.records[key]; r.shouldReplaceEntries(record, &record.sent) {
			r.replaceEntries(record, &record.sent)
		}
	}
}

// logBlockedCleanWrites is logBlockedWrites for clean records. Their writes were direct because
// they were unbatched or large, or because the log was full.
func (r *Router) logBlockedCleanWrites() {
	copies := r.client.ListWrites()
	for _, key := range slices.Sorted(maps.Keys(copies)) {
		if copied := copies[key]; r.records[key] == nil && r.mayLogBeyondLimit(key, &copied) {
			r.logCleanWrite(key, &copied)
		}
	}
}

// logCleanWrite logs the direct write of a clean record, which becomes its flush.
func (r *Router) logCleanWrite(key string, copied *versioned.Copy) {
	record := r.addDirtyRecord(key, *copied)
	record.state = sendingUrgently
	// The flush needs a sync because it makes the entry obsolete (L4).
	r.client.RequireSync(key)
	r.appendWrite(record, nil, copied, false)
}

// logLateWrite logs the direct write of key, which one of its voters delays. It commits on whichever path is faster.
func (r *Router) logLateWrite(key string) {
	copied, isOutstanding := r.client.GetWrite(key)
	switch record := r.records[key]; {
	case !isOutstanding || !r.IsLogging() || r.isLarge(&copied):
	case record == nil:
		r.logCleanWrite(key, &copied)
	case copied.Version.Compare(record.GetLogged().Version) > 0:
		r.replaceEntries(record, &copied)
	}
}
