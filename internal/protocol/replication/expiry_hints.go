package replication

import (
	"slices"
	"strings"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/support/collections"
)

// This file takes the keys that a round has found through the hintQueue to the owner (H12, H28).

type dueCopy struct {
	upcomingKey
	cohort cohortID
}

// queueHints queues those of due that are not yet queued or hinted, unless their cohort is full.
// An earlier call has had those whose checkAt is at most newSince.
func (s *expirySweep) queueHints(partition clustermap.PartitionID, due []dueCopy, newSince int64) (cost int) {
	// Most keys of a backlog share the cohort of their predecessor.
	var lastID cohortID
	isFull := false
	due = slices.DeleteFunc(due, func(next dueCopy) bool {
		if !next.cohort.isFallback && next.checkAt > newSince {
			s.pace.addedCount++
		}
		if cost == 0 || next.cohort != lastID {
			lastID, isFull, cost = next.cohort, s.queue.overflowIfFull(next.cohort, partition), cost+1
		}
		return isFull
	})
	slices.SortFunc(due, func(a, b dueCopy) int { return compareUpcomingKeys(a.upcomingKey, b.upcomingKey) })
	for _, next := range due {
		if _, isKnown := s.dueKeys[next.key]; isKnown {
			continue
		}
		if s.dueKeys == nil {
			s.dueKeys = map[string]struct{}{}
		}
		key := strings.Clone(next.key)
		s.dueKeys[key] = struct{}{}
		s.queue.addKey(next.cohort, key)
	}
	return cost + len(due)*lookupCost
}

// sendHints offers the queued keys until the host is busy.
func (s *expirySweep) sendHints(now time.Duration) {
	queue, budget := &s.queue, workBudget(s.voter.config.WorkPerTick)
	for hintCount := 0; hintCount < s.voter.config.MaxExpiryHintsPerTick && !queue.isEmpty() && !budget.isExhausted(); queue.endTurn() {
		first, id := queue.getFirstCohort()
		if len(first.keys) == 0 {
			partition := first.takeOverflowed(&queue.random)
			s.voter.partitions[partition].expiry.lowerCheckTime(0)
			budget.spend(s.searchPartition(partition))
			continue
		}
		if !s.sendHint(first.keys[0], id, now) {
			return
		}
		collections.TakeFirst(&first.keys)
		hintCount++
	}
}

// sendHint skips a key that was written while it awaited its hint. It returns false if the host is busy.
func (s *expirySweep) sendHint(key string, id cohortID, now time.Duration) bool {
	if _, checkAt := s.findCheckTime(key); checkAt <= s.now || id.class == orphanClass {
		if !s.voter.host.ExpireRecord(key) {
			return false
		}
		s.voter.stats.ExpiryHints++
	}
	if id.class != orphanClass {
		s.sentHints = append(s.sentHints, sentHint{key, now})
	}
	if !id.isFallback {
		s.pace.removedCount++
	}
	return true
}

// checkSentHints returns keys to their partitions. A key stays due, and is hinted in every round, until its owner writes it.
func (s *expirySweep) checkSentHints(now time.Duration) {
	for len(s.sentHints) > 0 && now-s.sentHints[0].sentAt >= s.voter.config.ExpiryInterval/2 {
		sent := collections.TakeFirst(&s.sentHints)
		if delete(s.dueKeys, sent.key); len(s.dueKeys) == 0 {
			s.dueKeys = nil
		}
		// The delay of a fallback also separates its repeated hints, since this copy may be the outdated one.
		state, checkAt := s.findCheckTime(sent.key)
		s.trackKey(state, sent.key, max(checkAt, s.now-(now-sent.sentAt).Milliseconds()), maxUpcomingKeys)
	}
}

// findCheckTime is getCheckTime for the copy of key, if any. It also returns the state of its partition.
func (s *expirySweep) findCheckTime(key string) (*expiryState, int64) {
	partition := s.voter.clusterMap.HashKey(key)
	header, _ := s.voter.store.GetHeader(uint32(partition), key)
	return &s.voter.partitions[partition].expiry, s.getCheckTime(partition, header)
}
