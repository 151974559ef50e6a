package ownership

import "github.com/roamkv/roamkv/internal/model/record"

// step is the operations of one request, whether it is local, forwarded or an acquire.
type step struct {
	operations []record.Operation
	// results has one element for each operation.
	results []record.Result
	// isFenced is set if the request's token is not current.
	isFenced   bool
	usesHandle bool
	// isAcquire runs the operations as the record's holder, and applies all or none.
	isAcquire bool
	// logBytes is the size of the request log to which the results must be added, or 0.
	logBytes int
}

// applyOperations runs s on the latest record, and reports whether that has changed.
func (l *Layer) applyOperations(p *pipeline, s step) (result status, isChanged bool) {
	if s.isFenced {
		return statusFenced, false
	}
	if l.hasPrematureExpiry(s.operations) {
		return statusTimeAhead, false
	}
	context := l.makeContext(p)
	if s.isAcquire {
		context.Held, context.HasSession = true, true
	}
	const fixedCostBytes = 512
	p.processedBytes += len(s.operations) * (fixedCostBytes + len(p.latest.record))
	next, isChanged := record.Apply(p.latest.record, s.operations, context, s.results)
	switch {
	case s.logBytes > 0 && s.logBytes+record.MeasureResults(s.results) > l.config.MaxRequestLogBytes && !record.HasFailedGuard(s.results):
		return statusRequestLogFull, false
	case !isChanged || s.isAcquire && hasFailure(s.results):
		return statusApplied, false
	case len(next) > len(p.latest.record) && !l.reclaimMemory(growthPercent):
		l.stats.Refusals++
		return statusMemoryFull, false
	}
	if !s.usesHandle && !s.isAcquire {
		p.outsideChanges.inLatest = true
	}
	l.setRecord(p, next)
	return statusApplied, true
}

func hasFailure(results []record.Result) bool {
	for index := range results {
		if results[index].Failure != record.NoFailure {
			return true
		}
	}
	return false
}
