package goredis

import (
	"sync"
	"time"
)

const (
	indexShardCount = 64
	// checkTimePerLog lengthens closeCheckInterval for a write that hundreds of connections send, since each check is a system call.
	checkTimePerLog = 10 * time.Microsecond
)

// pipelineIndex has the latest pipeline of each connection by its first write. A resend can arrive
// before the connection of the original has noticed its close, so it looks for that itself.
type pipelineIndex [indexShardCount]indexShard

// indexShard's mutex precedes those of its logs.
type indexShard struct {
	mutex   sync.Mutex
	buckets map[uint64]pipelineBucket
}

// pipelineBucket is a linked list, so that a pipeline allocates nothing.
type pipelineBucket struct {
	first     *writeLog
	logCount  int
	checkedAt time.Time
}

// indexEntry is the position of a log. Its shard's mutex guards the links, and only its connection uses the rest.
type indexEntry struct {
	previous, next *writeLog
	fingerprint    uint64
	isIndexed      bool
}

func (i *pipelineIndex) lockShard(fingerprint uint64) *indexShard {
	shard := &i[fingerprint%indexShardCount]
	shard.mutex.Lock()
	return shard
}

// moveLog puts l in the bucket of fingerprint.
func (i *pipelineIndex) moveLog(l *writeLog, fingerprint uint64) {
	if l.entry.isIndexed && l.entry.fingerprint == fingerprint {
		return
	}
	i.removeLog(l)
	shard := i.lockShard(fingerprint)
	defer shard.mutex.Unlock()
	if shard.buckets == nil {
		shard.buckets = map[uint64]pipelineBucket{}
	}
	bucket := shard.buckets[fingerprint]
	if l.entry = (indexEntry{next: bucket.first, fingerprint: fingerprint, isIndexed: true}); bucket.first != nil {
		bucket.first.entry.previous = l
	}
	bucket.first, bucket.logCount = l, bucket.logCount+1
	shard.buckets[fingerprint] = bucket
}

func (i *pipelineIndex) removeLog(l *writeLog) {
	entry := &l.entry
	if !entry.isIndexed {
		return
	}
	shard := i.lockShard(entry.fingerprint)
	defer shard.mutex.Unlock()
	bucket := shard.buckets[entry.fingerprint]
	if entry.previous == nil {
		bucket.first = entry.next
	} else {
		entry.previous.entry.next = entry.next
	}
	if entry.next != nil {
		entry.next.entry.previous = entry.previous
	}
	if bucket.logCount--; bucket.logCount == 0 {
		delete(shard.buckets, entry.fingerprint)
	} else {
		shard.buckets[entry.fingerprint] = bucket
	}
	*entry = indexEntry{}
}

// checkPipelines checks the connections, other than that of own, whose pipelines start with the write of fingerprint.
func (i *pipelineIndex) checkPipelines(fingerprint uint64, own *writeLog) {
	shard := i.lockShard(fingerprint)
	defer shard.mutex.Unlock()
	bucket := shard.buckets[fingerprint]
	if bucket.logCount == 0 || bucket.logCount == 1 && bucket.first == own {
		return
	}
	now := time.Now()
	if now.Sub(bucket.checkedAt) < max(closeCheckInterval, time.Duration(bucket.logCount)*checkTimePerLog) {
		return
	}
	bucket.checkedAt = now
	shard.buckets[fingerprint] = bucket
	for l := bucket.first; l != nil; l = l.entry.next {
		if l != own {
			l.mutex.Lock()
			l.checkCloseLocked()
			l.mutex.Unlock()
		}
	}
}
