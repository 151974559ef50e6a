package commit

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
	"github.com/roamkv/roamkv/internal/protocol/replication"
	"github.com/roamkv/roamkv/internal/support/prefetch"
)

// This file makes entries obsolete (L4, L5).

// flushSchedule groups the dirty records by their voters, so that flushes share packets.
type flushSchedule struct {
	// byVoter is keyed by the newest voter of a record's partition.
	byVoter map[clustermap.Incarnation]*flushGroup
	// groups is in order of creation.
	groups []*flushGroup
}

type flushGroup struct {
	voter   clustermap.Incarnation
	dueAt   time.Duration
	records []*dirtyRecord
	// isAwaited is set once a barrier or the removal of a log waits for the group.
	isAwaited bool
}

func (s *flushSchedule) expediteAll() {
	for _, group := range s.groups {
		group.isAwaited = true
	}
}

// Flush reports whether key is dirty. If so it starts the flush, and OnCommitted will follow (L5).
func (r *Router) Flush(key string) (isDirty bool) {
	record := r.records[key]
	if record != nil {
		record.isAwaited = true
		r.flushRecord(record, sendingUrgently)
	}
	return record != nil
}

// AfterFlush calls then once a write quorum has the committed version of key, which may be inside the call.
// It never does if the record is superseded first.
func (r *Router) AfterFlush(key string, version versioned.Version, then func()) {
	if record := r.records[key]; record == nil {
		then()
	} else {
		record.waiters = append(record.waiters, flushWaiter{version, then})
		r.flushRecord(record, sendingUrgently)
	}
}

// scheduleFlush does nothing while a flush is in flight. Replacing that could keep a
// busy record dirty for ever, so its commit schedules the next.
func (r *Router) scheduleFlush(record *dirtyRecord, now time.Duration) {
	if record.isScheduled || record.state != notSending {
		return
	}
	voter := r.clusterMap.Partitions[record.Partition].FindNewestVoter()
	group := r.flushes.byVoter[voter]
	if group == nil {
		group = &flushGroup{voter: voter, dueAt: r.shared.flushTimes.chooseTime(voter, now+r.logConfig.FlushInterval)}
		r.flushes.byVoter[voter], r.flushes.groups = group, append(r.flushes.groups, group)
	}
	record.isScheduled, group.records = true, append(group.records, record)
}

// flushDueGroups starts at most one group for its age. That spreads the groups over the
// ticks, and bounds the packets that flushes cost however many voters there are.
func (r *Router) flushDueGroups(now time.Duration) {
	budget, mayStartOldGroup := r.logConfig.Shard.DivideLimit(messagesPerTick*r.logConfig.MaxMessageBytes), true
	r.flushes.groups = slices.DeleteFunc(r.flushes.groups, func(group *flushGroup) bool {
		isOld := mayStartOldGroup && now >= group.dueAt
		if !group.isAwaited && !isOld && len(group.records) < r.logConfig.Shard.DivideLimit(r.config.FlushGroupSize) {
			return false
		}
		mayStartOldGroup = mayStartOldGroup && !isOld
		for ; len(group.records) > 0 && budget > 0; group.records = group.records[1:] {
			prefetchRecords(group.records)
			group.records[0].isScheduled = false
			budget -= r.flushRecord(group.records[0], sendingLazily)
		}
		if len(group.records) > 0 {
			return false
		}
		delete(r.flushes.byVoter, group.voter)
		r.shared.flushTimes.recordFlush(group)
		return true
	})
}

// prefetchRecords precedes the flush of the first of records. A second after their writes, none is in the cache.
func prefetchRecords(records []*dirtyRecord) {
	const valueDistance, recordDistance, maxValueBytes = 2, 4, 2 << 10
	if len(records) > recordDistance {
		prefetch.Object(records[recordDistance])
	}
	if len(records) > valueDistance {
		record := records[valueDistance]
		logged := record.GetLogged()
		texts := []string{record.Key, logged.Metadata, string(record.patch.Edits), logged.Value, record.sent.Value}
		if patch := record.findPatch(logged.Version); !patch.IsZero() {
			texts = texts[:3]
		} else if record.isRewritten {
			texts = texts[:4]
		}
		for _, text := range texts {
			prefetch.String(text, maxValueBytes)
		}
	}
}

// flushRecord sends the last logged version to the voters, unless a later one has left:
// it could then arrive after the purge of that one (L4).
func (r *Router) flushRecord(record *dirtyRecord, state sendState) (sentBytes int) {
	order := record.GetLogged().Version.Compare(record.sent.Version)
	if !record.HasEntries() || order < 0 || record.state > state || record.state == state && order == 0 {
		return 0
	}
	r.stats.Flushes++
	return r.sendToVoters(record, record.GetLogged(), state)
}

func (r *Router) sendToVoters(record *dirtyRecord, copied *versioned.Copy, state sendState) (sentBytes int) {
	options := replication.WriteOptions{IsLazy: state == sendingLazily, NeedsSync: true}
	base, patch := record.sent, record.findPatch(copied.Version)
	if record.state, record.sent = state, *copied; base.Version == copied.Version {
		r.client.Expedite(record.Key)
		return 0
	}
	if record.isRewritten {
		base, record.isRewritten = versioned.Copy{}, false // A second comparison would only take cache misses.
	}
	return r.client.OverwriteWithPatch(record.Key, &base, copied, patch, options)
}

// OnCommitted implements replication.Listener.
func (r *Router) OnCommitted(key string, version versioned.Version) {
	r.shared.overlaps.recordCommit(key)
	if record := r.records[key]; record != nil {
		r.releaseEntries(record, version)
		record.notifyWaiters(version)
		// The owner would only take cache misses to find that it knows of this commit.
		isKnown := record.HasCommitted(version) && !record.isAwaited
		if r.recycleIfClean(record); isKnown {
			return
		}
	}
	r.Listener.OnCommitted(key, version)
}

// releaseEntries follows the end of the write of flushed to the voters.
func (r *Router) releaseEntries(record *dirtyRecord, flushed versioned.Version) {
	record.state = notSending
	if record.ReleaseThrough(flushed); record.HasEntries() {
		r.scheduleFlush(record, r.host.Now().Monotonic)
		return
	}
	// Its batches still refer to it.
	record.sent, record.patch = versioned.Copy{}, versioned.Patch{}
	delete(r.records, record.Key)
}

// AnswerBarrier adds the state of this shard to answer, and starts the flushes for which a scan waits (L13).
func (r *Router) AnswerBarrier(answer *ownerlog.BarrierAnswer) {
	if !r.appender.AnswerBarrier(answer, len(r.clusterMap.Partitions)) && answer.Reply.Goal == ownerlog.Flushed {
		r.flushes.expediteAll()
	}
}
