package coordinator

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file keeps the home terms below their ceiling (M23).

// termLimit is a lower bound of the ceiling that needs no wall clock. Every coordinator
// keeps one, so that a new leader can begin a term at once.
type termLimit struct {
	// term was within the ceiling at the monotonic time seenAt.
	term    uint64
	seenAt  time.Duration
	seenMap *clustermap.Map
}

func (c *Coordinator) getMaxHomeTerm() uint64 {
	interval := time.Duration(float64(clustermap.TermInterval) * (1 + c.member.Config.MaxClockDrift))
	return c.termLimit.term + uint64((c.member.Now.Monotonic-c.termLimit.seenAt)/interval)
}

func (c *Coordinator) advanceTermLimit() {
	limit, current := &c.termLimit, c.State.Map
	if current == nil || current == limit.seenMap {
		return
	}
	if term := max(current.FindHighestHomeTerm(), current.Settings.FirstHomeTerm-1); limit.seenMap == nil || term > c.getMaxHomeTerm() {
		limit.term, limit.seenAt = term, c.member.Now.Monotonic
	}
	limit.seenMap = current
}

// ExceedsTermLimit reports whether delta must wait, which takes about clustermap.TermInterval at most.
func (c *Coordinator) ExceedsTermLimit(delta *clustermap.Delta) bool {
	c.advanceTermLimit()
	maxTerm := c.getMaxHomeTerm()
	if delta.Settings != nil {
		maxTerm = max(maxTerm, delta.Settings.GetOpeningTerm()) // That term is derived from the ceiling (M23, M31).
	}
	return c.State.Map.Settings.HasTermCeiling() &&
		slices.ContainsFunc(delta.Partitions, func(change clustermap.PartitionChange) bool { return change.Partition.HomeTerm > maxTerm })
}
