package ownership

import (
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// step is the operations of one request, whether it is local, forwarded or an acquire.
type step struct {
	operations []record.Operation
	// results has one element for each operation.
	results []record.Result
	// isFenced is set if the request's token is not current.
	isFenced   bool
	usesHandle bool
	// isAcquire runs the operations as the record's holder, and applies all or none.
	isAcquire    bool
	hasRequestID bool
	// token is the request's, or 0. firstSeenAt is that of a call of format 5, or 0.
	token       uint64
	firstSeenAt int64
}

// applyOperations runs s on the latest record, and reports whether that has changed.
func (l *Layer) applyOperations(p *pipeline, s step) (result lookup.Status, isChanged bool) {
	if s.isFenced {
		return lookup.StatusFenced, false
	}
	if s.hasRequestID && l.failOversizedStep(p.entry.key, &s) {
		return l.checkGrowth(p, &s, p.latest.record), false
	}
	if l.hasPrematureExpiry(s.operations) {
		return lookup.StatusTimeAhead, false
	}
	if !l.retainWatchedRevision(p, s.operations) {
		l.stats.Refusals++
		return lookup.StatusMemoryFull, false
	}
	context := l.buildRecordContext(p)
	if s.isAcquire {
		context.Held, context.HasSession, context.HasHandle = true, true, true
	} else if !record.AreReadOnly(s.operations) {
		context.Suspension = l.getIdleSuspension(p)
	}
	const fixedCostBytes = 512
	p.processedBytes += len(s.operations) * (fixedCostBytes + len(p.latest.record))
	l.work.meter, context.Work = record.WorkMeter{}, &l.work.meter
	next, isChanged := record.Apply(p.latest.record, s.operations, context, s.results)
	l.chargeWork(p, l.work.meter.Total)
	if s.isAcquire && hasFailure(s.results) {
		next, isChanged = p.latest.record, false
	}
	if result = l.checkGrowth(p, &s, next); result != lookup.StatusApplied || !isChanged {
		return result, false
	}
	if !s.usesHandle && !s.isAcquire {
		p.outsideChanges.inLatest = true
	}
	previous := p.latest.record
	l.setRecord(p, next)
	p.latest.setIdleSuspension(context.Suspension)
	if !s.isAcquire {
		l.followIdleTimeout(p, previous, s.operations)
	}
	return lookup.StatusApplied, true
}

// checkGrowth applies the limits to next, and to the results that s will log.
func (l *Layer) checkGrowth(p *pipeline, s *step, next record.Record) lookup.Status {
	addedBytes := len(next) - len(p.latest.record)
	if s.hasRequestID && !record.HasFailedGuard(s.results) {
		addedLogBytes, hasSpace := p.entry.requests.MakeSpace(new(l.buildWriteContext(p)), s.results, max(len(p.latest.record), len(next)))
		if !hasSpace {
			return lookup.StatusRequestLogFull
		}
		addedBytes += addedLogBytes
	}
	if addedBytes > 0 && l.staysAbove(growthPercent) {
		l.stats.Refusals++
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
