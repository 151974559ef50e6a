package ownership

import (
	"github.com/roamkv/roamkv/internal/record"
)

// This file runs jobs on the latest state of a record.

func (l *Layer) executeJob(e *entry, j job) {
	if j.isAbandoned() {
		return
	}
	w := e.work
	l.updateTurn(w, &j)
	l.applyExpiry(w)
	switch {
	case j.relay != nil:
		if !l.executeBatch(w, &j) {
			return
		}
	case j.task != nil:
		j.err = l.executeTask(w, j.task)
	}
	l.awaitCommit(e, j)
}

func (l *Layer) makeContext(w *work) record.Context {
	return record.Context{
		Now: l.addMilliseconds(0), Version: w.getNextVersion(), MaxBytes: l.clusterMap.Settings.GetParameters().MaxRecordBytes,
		Held: isAttached(w.latest.holder), HasSession: w.latest.hasSession(),
	}
}

func (l *Layer) setRecord(w *work, next record.Record) {
	w.latest.record = next
	w.markChanged()
}

// executeTask runs a local request, and returns its error.
func (l *Layer) executeTask(w *work, t *task) error {
	request := t.request
	fenced := isFenced(request, w.entry)
	switch {
	case request.Action == Acquire:
		l.stats.Operations++
		return l.executeAcquire(w, t)
	case request.Action == Execute && request.RequestID != "":
		t.inDoubt = true
		encoded := l.executeCall(w, &call{Operations: request.Operations, RequestID: request.RequestID, Fenced: fenced})
		return l.decodeOutcome(encoded, request)
	case request.AcknowledgedToken != 0:
		t.inDoubt = true
		l.acknowledgeEvent(w, request.AcknowledgedToken)
		return nil
	case fenced:
		return newFencedError(request)
	case request.Action == Release && l.releaseToken(w, request.Token):
		t.inDoubt = true
		return nil
	case request.Action == Release:
		return newFencedError(request)
	}
	w.entry.useCount.Add(1)
	l.stats.LocalOperations++
	next, isChanged, result := l.applyOperations(w, l.makeContext(w), request.Operations, request.Results)
	if isChanged {
		t.inDoubt = true
		l.setRecord(w, next)
	}
	return l.convertStatus(result, request)
}

// applyOperations computes the next record without installing it.
func (l *Layer) applyOperations(w *work, context record.Context, operations []record.Operation, results []record.Result) (record.Record, bool, status) {
	if l.hasPrematureExpiry(operations) {
		return "", false, statusTimeAhead
	}
	const fixedCostBytes = 512
	w.processedBytes += len(operations) * (fixedCostBytes + len(w.latest.record))
	next, isChanged := record.Apply(w.latest.record, operations, context, results)
	if len(next) > len(w.latest.record) && l.isMemoryFull() {
		l.stats.Refusals++
		return "", false, statusMemoryFull
	}
	return next, isChanged, statusApplied
}

// executeCall runs a call, unless the record remembers its request id (O13),
// and returns the encoded outcome.
func (l *Layer) executeCall(w *work, c *call) string {
	w.entry.useCount.Add(1)
	if c.RequestID == "" {
		encoded, _ := l.runCall(w, c)
		return encoded
	}
	g := w.latest.getLedger()
	receipt, receiptBytes := g.findRequest(c.RequestID)
	if receipt != nil {
		return receipt.Outcome
	}
	if receiptBytes >= l.config.MaxRequestReceiptBytes {
		g.dropExpired(l.now.UnixMilli())
		if _, receiptBytes = g.findRequest(c.RequestID); receiptBytes >= l.config.MaxRequestReceiptBytes {
			return l.encodeString(&outcome{Status: statusReceiptsFull})
		}
	}
	// A failure is remembered too, or a delayed first attempt could still succeed.
	encoded, result := l.runCall(w, c)
	if result != statusMemoryFull && result != statusTimeAhead {
		g.Requests = append(g.Requests, requestReceipt{ID: c.RequestID, ExpiresAt: l.addMilliseconds(l.config.RetryWindow), Outcome: encoded})
		w.markChanged()
	}
	return encoded
}

func (l *Layer) runCall(w *work, c *call) (string, status) {
	if c.AcknowledgedToken != 0 {
		l.acknowledgeEvent(w, c.AcknowledgedToken)
	}
	result := statusFenced
	if !c.Fenced && (c.ReleasedToken == 0 || l.releaseToken(w, c.ReleasedToken)) {
		results := make([]record.Result, len(c.Operations))
		next, isChanged, applied := l.applyOperations(w, l.makeContext(w), c.Operations, results)
		if result = applied; result == statusApplied && measureResults(results) > maxResultBytes {
			result = statusResultTooLarge
		}
		if result == statusApplied {
			if isChanged {
				l.setRecord(w, next)
			}
			return l.encodeString(&outcome{Results: results}), result
		}
	}
	return l.encodeString(&outcome{Status: result}), result
}

func measureResults(results []record.Result) int {
	const fixedFieldBytes = 16
	size := 0
	for index := range results {
		size += fixedFieldBytes + len(results[index].Value)
	}
	return size
}

// executeBatch runs or replays a forwarded batch, and reports whether it did.
func (l *Layer) executeBatch(w *work, j *job) bool {
	forwarded, origin := &j.relay.Batch, j.relay.Attempt.Origin
	if forwarded.isRepeatable() {
		j.outcomes = l.executeCalls(w, forwarded.Calls)
		return true
	}
	g := w.latest.getLedger()
	g.dropExpired(l.now.UnixMilli())
	receipt, otherBytes := g.findBatch(origin)
	refusal := answer{Key: w.entry.key, Verdict: verdictBelowFloor, Floor: g.Floor}
	switch {
	case receipt != nil && receipt.ID == forwarded.ID:
		j.outcomes = l.replayCalls(w, forwarded.Calls, receipt.Outcomes)
		return true
	case receipt != nil && receipt.ID > forwarded.ID, g.isBelowFloor(forwarded):
	case otherBytes >= l.config.MaxBatchReceiptBytes:
		refusal.Verdict = verdictOverloaded
	default:
		version := w.latest.version
		j.outcomes = l.executeCalls(w, forwarded.Calls)
		if forwarded.Calls[0].ReleasedToken != 0 && w.latest.version == version {
			// A token never becomes valid again, so a repeat is refused too.
			return true
		}
		if receipt == nil {
			g.Batches = append(g.Batches, batchReceipt{Origin: origin})
			receipt = &g.Batches[len(g.Batches)-1]
		}
		receipt.record(forwarded, j.outcomes, l.addMilliseconds(l.config.BatchWindow))
		w.markChanged()
		return true
	}
	l.sendAnswer(j.relay.Attempt, refusal)
	return false
}

// executeCalls runs calls until their outcomes fill an answer.
func (l *Layer) executeCalls(w *work, calls []call) []string {
	outcomes := make([]string, 0, len(calls))
	for size := 0; len(outcomes) < len(calls) && size < l.config.MaxBatchBytes; {
		encoded := l.executeCall(w, &calls[len(outcomes)])
		outcomes, size = append(outcomes, encoded), size+len(encoded)
	}
	l.stats.ForwardedOperations += uint64(len(outcomes))
	return outcomes
}

// replayCalls returns the remembered outcomes, and runs the repeatable calls again.
func (l *Layer) replayCalls(w *work, calls []call, remembered []string) []string {
	outcomes := make([]string, min(len(calls), len(remembered)))
	size := 0
	for index := range outcomes {
		switch {
		case remembered[index] != "":
			outcomes[index] = remembered[index]
		case size < l.config.MaxBatchBytes:
			outcomes[index] = l.executeCall(w, &calls[index])
			size += len(outcomes[index])
		default:
			outcomes[index] = l.encodeString(&outcome{Status: statusAnswerFull})
		}
	}
	return outcomes
}
