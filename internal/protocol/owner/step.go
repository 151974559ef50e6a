package owner

import (
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// step is the operations of one request, whether it is local, forwarded or an acquire.
type step struct {
	operations []record.Operation
	// results has one element for each operation.
	results []record.Result
	// maxResultBytes is Step.MaxResultBytes.
	maxResultBytes int
	// isFenced is set if the request's token is not current.
	isFenced   bool
	usesHandle bool
	// isAcquire runs the operations as the record's holder, and applies all or none.
	isAcquire    bool
	hasRequestID bool
	// addedTokenBytes is how much an acquire enlarges the stored token.
	addedTokenBytes int
	// token is the request's, or 0. firstSeenAt is that of a call of format 5, or 0.
	token       uint64
	firstSeenAt int64
}

// stepRunner runs steps on the latest state of a record, within the limits of size, memory and work.
type stepRunner struct {
	*shardState
	memory   *memoryAccount
	work     *workBudget
	sessions *sessionEditor
}

// applyOperations runs s on the latest record, and reports whether that has changed.
func (r *stepRunner) applyOperations(p *pipeline, s step) (result lookup.Status, isChanged bool) {
	if s.isFenced {
		return lookup.StatusFenced, false
	}
	if len(s.operations) > 0 {
		if stamp, createdAt, found := s.operations[0].GetStamp(); found {
			return r.applyOverwrite(p, s, stamp, createdAt)
		}
	}
	if s.hasRequestID && r.failOversizedStep(p.entry.key, &s) {
		return r.checkGrowth(p, &s, p.latest.record), false
	}
	if r.hasPrematureExpiry(s.operations) {
		return lookup.StatusTimeAhead, false
	}
	if !r.retainWatchedRevision(p, s.operations) {
		r.stats.Refusals++
		return lookup.StatusMemoryFull, false
	}
	context := r.buildRecordContext(p)
	if s.isAcquire {
		context.Held, context.HasSession, context.HasHandle = true, true, true
	} else if !record.AreReadOnly(s.operations) {
		context.Suspension = p.getIdleSuspension()
	}
	const fixedCostBytes = 512
	p.processedBytes += len(s.operations) * (fixedCostBytes + len(p.latest.record))
	r.work.meter, context.Work = record.WorkMeter{}, &r.work.meter
	next, isChanged := record.Apply(p.latest.record, s.operations, context, s.results)
	r.work.charge(p, r.work.meter.Total)
	if s.isAcquire && hasFailure(s.results) {
		next, isChanged = p.latest.record, false
	}
	if result = r.checkGrowth(p, &s, next); result != lookup.StatusApplied || !isChanged {
		return result, false
	}
	if !s.usesHandle && !s.isAcquire {
		p.outsideChanges.inLatest = true
	}
	previous := p.latest.record
	r.setRecord(p, next)
	if context.Suspension != nil {
		p.latest.getToken().SetIdleSuspension(*context.Suspension, next)
	}
	if !s.isAcquire {
		r.sessions.followIdleTimeout(p, previous, s.operations)
	}
	return lookup.StatusApplied, true
}

// checkGrowth applies the limits to next, and to the results that s will log.
func (r *stepRunner) checkGrowth(p *pipeline, s *step, next record.Record) lookup.Status {
	if s.dropOversizedResults() {
		return lookup.StatusResultTooLarge
	}
	if r.lacksDiskSpace(p, s.operations, next) || r.lacksDiskSpaceForMetadata(p, s, next) {
		r.stats.Refusals++
		return lookup.StatusDiskFull
	}
	addedBytes := len(next) - len(p.latest.record)
	if s.hasRequestID && !record.HasFailedGuard(s.results) {
		addedLogBytes, hasSpace := p.entry.requests.MakeSpace(new(r.buildWriteContext(p)), s.results, max(len(p.latest.record), len(next)))
		if !hasSpace {
			return lookup.StatusRequestLogFull
		}
		addedBytes += addedLogBytes
	}
	if addedBytes > 0 && r.memory.staysAbove(growthPercent) {
		r.stats.Refusals++
		return lookup.StatusMemoryFull
	}
	return lookup.StatusApplied
}

func hasFailure(results []record.Result) bool {
	for index := range results {
		if results[index].Failure != record.NoFailure {
			return true
		}
	}
	return false
}
