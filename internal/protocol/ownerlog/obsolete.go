package ownerlog

import (
	"cmp"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// This file tells which of an owner's entries are obsolete, and repeats those that stay live (L6, L7, L13).

// RepeatOldEntries appends the records that cannot be flushed again, so that they
// retain no other entries and no closed log (L6).
func (a *Appender) RepeatOldEntries(now time.Duration) {
	budget := a.config.Shard.DivideLimit(a.config.MaxMessageBytes)
	for _, log := range a.logs {
		maxAge := a.config.FlushInterval + a.voterDelay
		if log == a.current && !log.isRetainedByFewEntries(a.config.MaxLogBytes/2) {
			maxAge *= repeatFlushCount
		}
		for _, batch := range log.retained[log.obsoleteCount:] {
			if batch == a.open || now < batch.sentAt+maxAge {
				break
			}
			for index := 0; batch.liveCount > 0 && index < len(batch.writes); index++ {
				if budget <= 0 || a.current == nil || a.IsStalled() || a.current.countBytes() >= repetitionLogFactor*a.config.MaxLogBytes {
					return
				}
				record := batch.writes[index].record
				if !batch.writes[index].isReleased() && len(record.entries) > 0 && record.entries[0].batch == batch && now >= record.repeatedAt+a.config.MaxTimeout {
					record.repeatedAt = now
					a.stats.Repeats++
					budget -= a.appendEntry(record, &versioned.Patch{}, true, now)
				}
			}
		}
	}
}

// isRetainedByFewEntries reports whether the log has minBytes, although most of its entries are obsolete.
// A late voter does that. Repeating its entries costs less than a full log, whose writes would all be direct.
func (l *ownedLog) isRetainedByFewEntries(minBytes int) bool {
	if l.countBytes() < minBytes {
		return false
	}
	liveCount, totalCount := 0, 0
	for _, batch := range l.retained[l.obsoleteCount:] {
		liveCount, totalCount = liveCount+batch.liveCount, totalCount+len(batch.writes)
	}
	return 2*liveCount < totalCount
}

// ListObsoleteLogs returns the closed logs that the leader may remove (L7).
func (a *Appender) ListObsoleteLogs() (ids []clustermap.LogID) {
	for _, log := range a.logs {
		if log != a.current && log.findFirstLive() == nil {
			ids = append(ids, log.id)
		}
	}
	return ids
}

// BarrierAnswer collects the member's side of L13 and L14 from each of its shards.
type BarrierAnswer struct {
	Reply      BarrierReply
	isRepeated bool
}

// NewBarrierAnswer returns the answer of a member without shards.
func NewBarrierAnswer(request BarrierRequest) *BarrierAnswer {
	return &BarrierAnswer{BarrierReply{BarrierRequest: request, IsReached: true}, request.End != 0}
}

// AnswerBarrier adds the state of this shard to answer, and reports whether that has reached the goal.
func (a *Appender) AnswerBarrier(answer *BarrierAnswer, partitionCount int) (isReached bool) {
	reply := &answer.Reply
	if reply.End = cmp.Or(reply.End, a.sequencer.getEnd()); a.hasReached(reply.Goal, reply.End) {
		return true
	}
	// Most barriers pass by their second request, so the first is not worth a walk of the dirty records.
	if answer.isRepeated {
		reached := a.listReachedPartitions(reply.Goal, reply.End, partitionCount)
		if !reply.IsReached {
			reached = reached.Intersect(reply.ReachedPartitions)
		}
		reply.ReachedPartitions = reached
	}
	reply.IsReached = false
	return false
}

// hasReached reports whether all writes that were first logged before end have reached goal.
func (a *Appender) hasReached(goal BarrierGoal, end uint64) bool {
	for _, log := range a.logs {
		for _, batch := range log.retained {
			if batch.origin < end && (goal == Truncated || batch.liveCount > 0) {
				return false
			}
		}
	}
	return true
}

// listReachedPartitions returns partitions for whose writes hasReached would be true.
func (a *Appender) listReachedPartitions(goal BarrierGoal, end uint64, partitionCount int) clustermap.PartitionSet {
	var pending []clustermap.PartitionID
	for _, log := range a.logs {
		for _, batch := range log.retained {
			switch {
			case batch.origin >= end || goal == Flushed && batch.liveCount == 0:
			case batch.position >= end:
				pending = append(pending, batch.repeatedPartitions...)
			case goal == Flushed:
				pending = batch.appendLivePartitions(pending)
			default:
				return "" // The batch may have obsolete entries of any partition, until repetitions let it go (L6).
			}
		}
	}
	return clustermap.MakeComplementSet(partitionCount, slices.Values(pending))
}

// appendLivePartitions appends the partition of each record that may have a live entry in b.
func (b *sentBatch) appendLivePartitions(partitions []clustermap.PartitionID) []clustermap.PartitionID {
	for _, write := range b.writes {
		if entries := write.record.entries; !write.isReleased() && len(entries) > 0 && entries[0].batch.position <= b.position {
			partitions = append(partitions, write.record.Partition)
		}
	}
	return partitions
}
