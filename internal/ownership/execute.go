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
	switch {
	case request.Action == Acquire:
		l.stats.Operations++
		return l.executeAcquire(w, t)
	case request.Acknowledged.Token != 0:
		t.inDoubt = true
		l.acknowledgeEvent(w, request.Acknowledged)
		return nil
	case request.Action == Release && l.releaseToken(w, request.Token, request.IsAbandoned):
		t.inDoubt = true
		return nil
	case request.Action == Release:
		return newFencedError(request)
	}
	w.entry.useCount.Add(1)
	l.stats.LocalOperations++
	s := step{operations: request.Operations, results: request.Results, isFenced: isFenced(request, w.entry), usesHandle: request.Token != 0}
	result, isWritten := l.applyOnce(w, request.RequestID, s)
	t.inDoubt = isWritten
	return l.convertStatus(result, request)
}

// executeCall runs a forwarded request, and returns its encoded outcome.
func (l *Layer) executeCall(w *work, c *call) string {
	w.entry.useCount.Add(1)
	if c.Acknowledged.Token != 0 {
		l.acknowledgeEvent(w, c.Acknowledged)
	}
	s := step{operations: c.Operations, results: make([]record.Result, len(c.Operations))}
	s.isFenced = c.Fenced || c.ReleasedToken != 0 && !l.releaseToken(w, c.ReleasedToken, c.IsAbandoned)
	if result, _ := l.applyOnce(w, c.RequestID, s); result != statusApplied {
		return l.encodeString(&outcome{Status: result})
	}
	return l.encodeString(&outcome{Results: s.results})
}
