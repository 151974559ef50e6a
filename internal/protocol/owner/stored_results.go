package owner

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/support/collections"
)

// This file removes the expired results of requests (O13, O14) from a record that nobody writes again.
// They can be far larger than the record, and would stay on three disks with it or its tombstone.

const (
	// Results of minLargeResultBytes, plus the record's size divided by largeResultDivisor, are worth a write.
	minLargeResultBytes, largeResultDivisor = 128, 4
	// minLargeHeldResultBytes is higher, because the device of a held record will probably write it again.
	minLargeHeldResultBytes = 1 << 10
	// maxResultHints limits the evicted records that a shard remembers.
	maxResultHints = 1 << 18
)

// resultHint is for a record that was evicted before its results had expired.
type resultHint struct {
	key string
	// dueAt is monotonic.
	dueAt time.Duration
}

// resultHints has at most one hint for each key, in the order of their times.
type resultHints struct {
	queue []resultHint
	keys  map[string]struct{}
}

func (e *entry) isLargeResultSize(byteCount int) bool {
	if e.handle != nil && byteCount < minLargeHeldResultBytes {
		return false
	}
	return byteCount >= minLargeResultBytes+len(e.readable.get())/largeResultDivisor
}

// getResultExpiry returns from when a write would remove the stored results of an idle record, or 0 if it has none.
func (s *sweeper) getResultExpiry(e *entry) int64 {
	const minTrimmedMetadataBytes = 1 << 10
	lastExpiry := e.requests.GetCommittedRetentionEnd(new(s.steps.buildLogContext(e)))
	if len(e.metadata) >= minTrimmedMetadataBytes || e.isLargeResultSize(len(e.metadata)) {
		lastExpiry = max(lastExpiry, decodeMetadata(e.metadata).getLastExpiry())
	}
	return lastExpiry
}

// hasLargeResults reports whether the stored results of e are worth a write once they have expired. On a full disk, any logged one is.
func (s *sweeper) hasLargeResults(e *entry) bool {
	logBytes := len(e.requests.GetCommitted().Data)
	needsSpace := logBytes > 0 && s.getDiskSpace(e.partition) >= clustermap.SpaceFull
	return (needsSpace || e.isLargeResultSize(logBytes) || e.isLargeResultSize(len(e.metadata))) && s.getResultExpiry(e) != 0
}

// dropExpiredResults writes an idle record whose stored results have all expired.
func (shard *Shard) dropExpiredResults(e *entry) {
	if lastExpiry := shard.sweeper.getResultExpiry(e); e.pipeline == nil && lastExpiry != 0 && lastExpiry <= shard.now.UnixMilli() {
		shard.startPipeline(e).markChanged()
		shard.runJob(e, job{})
	}
}

// scheduleResultHint precedes the release of e.
func (s *sweeper) scheduleResultHint(e *entry) {
	hints, logConfig := &s.resultHints, s.config.getLogConfig()
	if _, isQueued := hints.keys[e.key]; isQueued || len(hints.queue) >= maxResultHints || !s.hasLargeResults(e) {
		return
	}
	if hints.keys == nil {
		hints.keys = map[string]struct{}{}
	}
	hints.keys[e.key] = struct{}{}
	hints.queue = append(hints.queue, resultHint{e.key, s.now.Monotonic + logConfig.RetryWindow + logConfig.GetRepeatPeriod()})
}

// startResultHints leaves half of the slots to the other hints. The write-back of each load drops the expired results.
func (s *sweeper) startResultHints() {
	hints := &s.resultHints
	for len(hints.queue) > 0 && hints.queue[0].dueAt <= s.now.Monotonic && s.owner.CountFreeHintSlots() > s.config.MaxHints/2 {
		key := collections.TakeFirst(&hints.queue).key
		if delete(hints.keys, key); len(hints.queue) == 0 {
			*hints = resultHints{}
		}
		s.hints.startResultHint(key)
	}
}
