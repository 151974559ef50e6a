package owner

import (
	"cmp"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/record"
)

// This file keeps expensive operations from holding the shard's lock (B6).

// maxWorkPause bounds a pause whose measurement includes a pause of the process.
const maxWorkPause = 500 * time.Millisecond

// turnWorkFactor times Config.MinDeferredWork may run during a turn without waiting, since a turn lasts for only a few refills.
const turnWorkFactor = 64

// workBudget is shared by all records of the shard.
type workBudget struct {
	*shardState
	// meter is the scratch space of the current step.
	meter record.WorkMeter
	// spentWork counts towards Config.MaxWorkPerTick.
	spentWork int
	// refillAt is the monotonic time before which a tick does not reset spentWork.
	refillAt        time.Duration
	hasDeferredJobs bool
}

// charge follows the work. Once the budget is spent, it stays so for as long as the current
// call has taken. The next tick is already due by then, and would otherwise take the lock at once.
func (w *workBudget) charge(p *pipeline, work int) {
	w.spentWork += work
	if p.turn.holder != 0 {
		p.turn.spentWork += work
	}
	if len(p.queued) > 0 {
		p.backlogWork += work
	}
	if w.spentWork >= w.config.MaxWorkPerTick && w.spentWork-work < w.config.MaxWorkPerTick {
		now := w.host.Now().Monotonic
		w.refillAt = now + min(now-w.now.Monotonic, maxWorkPause)
	}
}

// estimateWork is the work of copying the record of p for each of operations.
func (p *pipeline) estimateWork(operations []record.Operation) int {
	return len(operations)*(record.OperationWork+len(p.latest.record)) + record.MeasureOperations(operations)
}

// isExceededBy reports whether operations must wait for a refill. Cheap ones never do.
func (w *workBudget) isExceededBy(p *pipeline, operations []record.Operation) bool {
	if w.spentWork < w.config.MaxWorkPerTick || len(operations) == 0 {
		return false
	}
	minWork := w.config.MinDeferredWork - p.processedBytes
	if p.turn.holder != 0 {
		minWork = max(minWork, turnWorkFactor*w.config.MinDeferredWork-p.turn.spentWork)
	}
	return p.estimateWork(operations) >= minWork || p.latest.record.ReachesWork(operations, minWork)
}

// deferJob reports whether j must wait in the queue of p, and if so arranges for a tick to run it.
func (w *workBudget) deferJob(p *pipeline, j *job) bool {
	isDeferred := w.isExceededBy(p, j.getFirstOperations())
	w.hasDeferredJobs = w.hasDeferredJobs || isDeferred
	return isDeferred
}

func (j *job) getFirstOperations() []record.Operation {
	switch {
	case j.forwarded != nil && len(j.forwarded.Batch.Calls) > 0:
		return j.forwarded.Batch.Calls[0].Operations
	case j.task != nil && !j.task.isDone():
		return j.task.request.GetOperations()
	}
	return nil
}

// refillWorkBudget runs the deferred jobs, first those of the records that have had and need the least work.
func (shard *Shard) refillWorkBudget() {
	if shard.now.Monotonic < shard.work.refillAt {
		return
	}
	if shard.work.spentWork = 0; !shard.work.hasDeferredJobs {
		return
	}
	shard.work.hasDeferredJobs = false
	type backlog struct {
		entry *entry
		work  int
	}
	var backlogs []backlog
	for _, p := range shard.pipelines {
		if len(p.queued) > 0 {
			backlogs = append(backlogs, backlog{p.entry, p.backlogWork + p.estimateWork(p.queued[0].getFirstOperations())})
		}
	}
	slices.SortStableFunc(backlogs, func(a, b backlog) int { return cmp.Compare(a.work, b.work) })
	for _, next := range backlogs {
		if p := next.entry.pipeline; p != nil {
			if !p.isDirty {
				p.processedBytes = 0
			}
			shard.runDeferredTurnReads(p)
			shard.advancePipeline(next.entry)
		}
	}
}
