package placement

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file keeps the planner's own work from adding to the cluster's load (D8, D9).

const (
	// After a change of members, mapBurstCount maps can follow at once, and then one in every
	// pacedBatchFactor times Config.BatchInterval.
	mapBurstCount    = 20
	pacedBatchFactor = 5
)

// mapBudget is a token bucket for the changes that no request awaits. Every member installs each map,
// and a long copy would otherwise commit one whenever another partition has finished.
type mapBudget struct {
	// emptyUntil is when the bucket has its next token. Each earlier interval up to now is one more.
	emptyUntil time.Duration
}

func (b *mapBudget) hasToken(now time.Duration) bool { return now >= b.emptyUntil }

// recordChange takes a token for delta, unless it changes who is a member or drains, which fills the bucket.
func (b *mapBudget) recordChange(current *clustermap.Map, delta *clustermap.Delta, interval, now time.Duration) {
	fullAt := now - mapBurstCount*interval
	changesMembers := len(delta.Removed) > 0 || slices.ContainsFunc(delta.Members, func(member clustermap.Member) bool {
		previous := current.FindMember(member.Incarnation)
		return previous == nil || previous.Draining != member.Draining
	})
	if changesMembers {
		b.emptyUntil = fullAt
	} else {
		b.emptyUntil = min(max(b.emptyUntil, fullAt), now) + interval
	}
}

// isUrgent reports whether input has a change that cannot wait for a token. The end of a demotion can.
func isUrgent(current *clustermap.Map, input Input) bool {
	for incarnation, demotion := range input.Demotions {
		if member := current.FindMember(incarnation); member != nil && demotion&^member.Demotion != 0 {
			return true
		}
	}
	input.Demotions = nil
	return len(input.LostDisks) > 0 || planMembers(current, input) != nil
}

// overloadTimer postpones the work that follows the end of a demotion or a join. The overload signal comes and goes
// within seconds, so a short gap does not count. An overload without end must not postpone repairs and purges for ever.
type overloadTimer struct{ startedAt, endsAt time.Duration }

// postponesWork takes the overload signal of each call of the planner.
func (t *overloadTimer) postponesWork(config *Config, isOverloaded bool, now time.Duration) bool {
	if isOverloaded {
		if now >= t.endsAt {
			t.startedAt = now
		}
		t.endsAt = now + config.RebalanceDelay
	}
	return now < t.endsAt && now < t.startedAt+config.RetirementDelay
}
