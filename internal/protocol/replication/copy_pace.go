package replication

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/sharding"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// This file makes copies yield to the takeovers that follow a failure, because devices wait for those (B12).

const (
	// A voter is busy for busyTickCount ticks from minBusyLoadCount takeovers within that time, whose reads took minLateReadTime.
	minBusyLoadCount = 32
	busyTickCount    = 50
	minLateReadTime  = 10 * time.Millisecond
	// Prompt loads wait for nothing here, so only a storm of them, which needs the processors of their owners too, has that effect.
	// It has one load for each workPerStormLoad of Config.WorkPerTick, which is 2,000 a second.
	workPerStormLoad, minStormLoadCount = 32, 64
	// Copies get their budget divided by yieldBudgetDivisor, for at most maxYieldTickCount ticks.
	yieldBudgetDivisor = 32
	maxYieldTickCount  = 6000
)

// copyPace says whether this voter or a source of its copies serves takeovers. Its times are tick counts.
type copyPace struct {
	tickCount, loadCount, lateLoadCount int
	busyUntil, sourceBusyUntil          int
	// yieldTickCount is reset when no copy is left.
	yieldTickCount int
}

// isTakeover reports whether the token of a loaded record is attached, so that its owner has failed or left.
func isTakeover(held versioned.Header) bool {
	process, _ := versioned.DecodeHolder(held.Holder)
	return process != 0
}

func (p *copyPace) recordLoad(held versioned.Header, config *Config) {
	if !isTakeover(held) {
		return
	}
	if p.loadCount++; p.loadCount >= max(minStormLoadCount, config.WorkPerTick/workPerStormLoad) {
		p.busyUntil = p.tickCount + busyTickCount
	}
}

// recordLoadRead takes the time from the arrival of a load until its value was read.
func (p *copyPace) recordLoadRead(held versioned.Header, readTime time.Duration, shard sharding.Assignment) {
	if readTime < minLateReadTime || !isTakeover(held) {
		return
	}
	if p.lateLoadCount++; p.lateLoadCount >= shard.DivideLimit(minBusyLoadCount) {
		p.busyUntil = p.tickCount + busyTickCount
	}
}

func (p *copyPace) isBusy() bool { return p.tickCount < p.busyUntil }

// recordFetch is for a new voter, which serves no load until it has copied.
func (p *copyPace) recordFetch(reply *FetchReply) {
	if reply.IsSourceBusy {
		p.sourceBusyUntil = p.tickCount + busyTickCount
	}
}

// refillCopyBudget runs on each tick.
func (v *Voter) refillCopyBudget() {
	copies, pace, work := &v.copies, &v.copies.pace, v.config.WorkPerTick
	switch {
	case len(copies.waiting)+len(copies.active) == 0:
		pace.yieldTickCount = 0
	case pace.tickCount >= max(pace.busyUntil, pace.sourceBusyUntil) || pace.yieldTickCount >= maxYieldTickCount:
	case !slices.ContainsFunc(copies.waiting[:min(len(copies.waiting), 1)], v.isCopyUrgent) && !slices.ContainsFunc(copies.active, v.isCopyUrgent):
		pace.yieldTickCount++
		work = max(work/yieldBudgetDivisor, 1)
	}
	if pace.tickCount++; pace.tickCount%busyTickCount == 0 {
		pace.loadCount, pace.lateLoadCount = 0, 0
	}
	copies.budget.refill(work)
}

// isCopyUrgent reports whether writes, a node's readiness or a drain wait for task, or one more failure could lose those of a closed set.
func (v *Voter) isCopyUrgent(task *copyTask) bool {
	return !v.canCommit(task.configuration) || slices.ContainsFunc(task.configuration.ClosedSets, v.hasSingleRunningNode) ||
		v.delaysReadiness(task) || v.delaysFormerVoter(task.configuration)
}

func (v *Voter) hasSingleRunningNode(set clustermap.ReplicaSet) bool {
	runningCount := 0
	for index := range set.Members {
		if v.clusterMap.FindNode(&set.Members[index]) != nil {
			runningCount++
		}
	}
	return runningCount < 2
}
