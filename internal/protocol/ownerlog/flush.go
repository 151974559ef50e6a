package ownerlog

import (
	"cmp"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// This file makes entries obsolete (L4 to L6).

// flushSchedule groups the dirty records by their voters, so that flushes share packets.
type flushSchedule struct {
	// byVoter is keyed by the newest voter of a record's partition.
	byVoter map[clustermap.Incarnation]*flushGroup
	// groups is in order of dueAt.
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
func (w *Writer) Flush(key string) (isDirty bool) {
	record := w.records[key]
	if record != nil {
		w.flushRecord(record, sendingUrgently)
	}
	return record != nil
}

// scheduleFlush does nothing while a flush is in flight. Replacing that could keep a
// busy record dirty for ever, so its commit schedules the next.
func (w *Writer) scheduleFlush(record *dirtyRecord, now time.Duration) {
	if record.isScheduled || record.state != notSending {
		return
	}
	voter := w.clusterMap.Partitions[record.partition].FindNewestVoter()
	group := w.flushes.byVoter[voter]
	if group == nil {
		group = &flushGroup{voter: voter, dueAt: now + w.config.FlushInterval}
		w.flushes.byVoter[voter], w.flushes.groups = group, append(w.flushes.groups, group)
	}
	record.isScheduled, group.records = true, append(group.records, record)
}

// flushDueGroups starts at most one group for its age. That spreads the groups over the
// ticks, and bounds the packets that flushes cost however many voters there are.
func (w *Writer) flushDueGroups(now time.Duration) {
	budget, mayStartOldGroup := messagesPerTick*w.config.MaxMessageBytes, true
	w.flushes.groups = slices.DeleteFunc(w.flushes.groups, func(group *flushGroup) bool {
		isOld := mayStartOldGroup && now >= group.dueAt
		if !group.isAwaited && !isOld && len(group.records) < w.config.FlushGroupSize {
			return false
		}
		mayStartOldGroup = mayStartOldGroup && !isOld
		for ; len(group.records) > 0 && budget > 0; group.records = group.records[1:] {
			group.records[0].isScheduled = false
			budget -= w.flushRecord(group.records[0], sendingLazily)
		}
		if len(group.records) > 0 {
			return false
		}
		delete(w.flushes.byVoter, group.voter)
		return true
	})
}

// flushRecord sends the last logged version to the voters, unless a later one has left:
// it could then arrive after the purge of that one (L4).
func (w *Writer) flushRecord(record *dirtyRecord, state sendState) (sentBytes int) {
	order := record.logged.Version.Compare(record.sent.Version)
	if len(record.entries) == 0 || order < 0 || record.state > state || record.state == state && order == 0 {
		return 0
	}
	w.stats.Flushes++
	return w.sendToVoters(record, &record.logged, state)
}

func (w *Writer) sendToVoters(record *dirtyRecord, copied *versioned.Copy, state sendState) (sentBytes int) {
	options := replication.WriteOptions{IsLazy: state == sendingLazily, NeedsSync: true}
	base := record.sent
	if record.state, record.sent = state, *copied; base.Version == copied.Version {
		w.client.Expedite(record.key)
		return 0
	}
	return w.client.Overwrite(record.key, base, *copied, options)
}

// OnCommitted implements replication.Listener.
func (w *Writer) OnCommitted(key string, version versioned.Version) {
	w.overlaps.recordCommit(key)
	if record := w.records[key]; record != nil {
		w.releaseEntries(record, version)
	}
	w.Listener.OnCommitted(key, version)
}

// releaseEntries follows the end of the write of flushed to the voters.
func (w *Writer) releaseEntries(record *dirtyRecord, flushed versioned.Version) {
	record.state = notSending
	record.releaseWhile(func(entry *liveEntry) bool { return entry.version.Compare(flushed) <= 0 })
	if len(record.entries) > 0 {
		w.scheduleFlush(record, w.host.Now().Monotonic)
		return
	}
	// Its batches still refer to it.
	record.logged, record.sent = versioned.Copy{}, versioned.Copy{}
	delete(w.records, record.key)
}

// repeatOldEntries appends the records that cannot be flushed again, so that they
// retain no other entries and no closed log (L6).
func (w *Writer) repeatOldEntries(now time.Duration) {
	a, budget := &w.appender, w.config.MaxMessageBytes
	for _, log := range a.logs {
		maxAge := w.config.FlushInterval + a.voterDelay
		if log == a.current {
			maxAge *= repeatFlushCount
		}
		for _, batch := range log.retained[log.obsoleteCount:] {
			if batch == a.open || now < batch.sentAt+maxAge {
				break
			}
			for index := 0; batch.liveCount > 0 && index < len(batch.writes); index++ {
				if budget <= 0 || a.current == nil || a.isStalled() || a.current.retainedBytes >= repetitionLogFactor*w.config.MaxLogBytes {
					return
				}
				record := batch.writes[index].record
				if len(record.entries) > 0 && record.entries[0].batch == batch && now >= record.repeatedAt+w.config.MaxTimeout {
					record.repeatedAt = now
					w.stats.Repeats++
					budget -= a.appendEntry(record, &versioned.Patch{}, true, now)
				}
			}
		}
	}
}

// answerBarrier is the member's side of L13 and L14.
func (w *Writer) answerBarrier(from clustermap.Incarnation, request BarrierRequest) {
	isRepeated := request.End != 0
	request.End = cmp.Or(request.End, w.appender.lastPosition+1)
	reply := &BarrierReply{BarrierRequest: request, IsReached: w.appender.hasReached(request.Goal, request.End)}
	if !reply.IsReached && request.Goal == Flushed {
		w.flushes.expediteAll()
	}
	// Most barriers pass by their second request, so the first is not worth a walk of the dirty records.
	if !reply.IsReached && isRepeated {
		reply.ReachedPartitions = w.appender.listReachedPartitions(request.Goal, request.End, len(w.clusterMap.Partitions))
	}
	w.host.Send(from, wire.DataLane, reply)
}
