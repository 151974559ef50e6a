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
	isAcquire    bool
	hasRequestID bool
	// token is the request's, or 0. firstSeenAt is that of a call of format 5, or 0.
	token       uint64
	firstSeenAt int64
}

// applyOperations runs s on the latest record, and reports whether that has changed.
func (l *Layer) applyOperations(p *pipeline, s step) (result status, isChanged bool) {
	if s.isFenced {
		return statusFenced, false
	}
	if s.hasRequestID && l.failOversizedStep(p.entry.key, &s) {
		return l.checkGrowth(p, &s, p.latest.record), false
	}
	if l.hasPrematureExpiry(s.operations) {
		return statusTimeAhead, false
	}
	if !l.retainWatchedRevision(p, s.operations) {
		l.stats.Refusals++
		return statusMemoryFull, false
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
	if result = l.checkGrowth(p, &s, next); result != statusApplied || !isChanged {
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
	return statusApplied, true
}

// checkGrowth applies the limits to next, and to the results that s will log.
func (l *Layer) checkGrowth(p *pipeline, s *step, next record.Record) status {
	addedBytes := len(next) - len(p.latest.record)
	if s.hasRequestID && !record.HasFailedGuard(s.results) {
		requests := p.entry.requests
		resultBytes := record.MeasureResults(s.results)
		if maxKeptBytes := l.getMaxLogBytes(p, next) - resultBytes; len(requests.getLatest().Data) > maxKeptBytes {
			l.trimRequestLog(p, uint64(max(0, maxKeptBytes)))
		}
		logBytes := len(requests.getLatest().Data)
		if logBytes > 0 && logBytes+resultBytes > l.getMaxLogBytes(p, next) {
			return statusRequestLogFull
		}
		expiredBytes := max(0, len(requests.getCommitted().Data)-logBytes)
		addedBytes += heapBytesPerLogByte * (resultBytes - expiredBytes)
	}
	if addedBytes > 0 && l.staysAbove(growthPercent) {
		l.stats.Refusals++
		return statusMemoryFull
	}
	return statusApplied
}

// getMaxLogBytes returns the limit of the request log of p, for a step that leads to next.
func (l *Layer) getMaxLogBytes(p *pipeline, next record.Record) int {
	if p.entry.requests.needsUndo() {
		return l.config.MaxRequestLogBytes - max(len(p.latest.record), len(next)) // room for a lastUndo
	}
	return l.config.MaxRequestLogBytes
}

func hasFailure(results []record.Result) bool {
	for index := range results {
		if results[index].Failure != record.NoFailure {
			return true
		}
	}
	return false
}
