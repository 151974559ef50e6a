package ownership

import (
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file runs jobs on the latest state of a record.

func (l *Layer) executeJob(e *entry, j job) {
	if j.isAcquire() && j.task.request.IsCancelled != nil && j.task.request.IsCancelled() {
		l.failTask(j.task, "the request was cancelled")
	}
	if j.isAbandoned() {
		return
	}
	p := e.pipeline
	p.updateTurn(&j, &l.nodeState)
	l.sessions.applyExpiry(p)
	switch {
	case j.forwarded != nil:
		if !l.executeBatch(p, &j) {
			return
		}
	case j.task != nil:
		j.err = l.executeTask(p, j.task)
	}
	l.awaitCommit(e, j)
	if j.isAcquire() && j.task == p.acquirer && j.task.request.resumed != nil {
		l.shareResumeCommit(p, j.task.request.resumed)
	}
}

// executeTask runs a local request, and returns its error.
func (l *Layer) executeTask(p *pipeline, t *task) error {
	request := t.request
	switch {
	case request.Action == clientapi.Acquire:
		l.stats.Operations++
		return l.executeAcquire(p, t)
	case request.detached.Token != 0:
		l.sessions.detachToken(p, request.detached)
		return nil
	case request.Acknowledged.Token != 0:
		t.inDoubt = true
		l.sessions.acknowledgeEvent(p, request.Acknowledged)
		return nil
	case request.Action == clientapi.Release && l.sessions.releaseToken(p, request.Token, request.IsAbandoned):
		t.inDoubt = true
		return nil
	case request.Action == clientapi.Release:
		return newFencedError(request)
	}
	p.entry.useCount.Add(1)
	l.stats.LocalOperations++
	if p.entry.hasHandle(request.Token) && p.entry.handle.awaitsFirstWrite && !record.AreReadOnly(request.Operations) {
		p.entry.handle.awaitsFirstWrite = false
	}
	s := step{operations: request.Operations, results: request.Results, usesHandle: request.Token != 0}
	s.isFenced = isFenced(request, p.entry) && !l.handles.isResuming(p.entry, request.Token)
	s.token = request.Token
	result, isWritten := l.steps.applyOnce(p, request.RequestID, s)
	t.inDoubt = isWritten
	if request.DetachesHandle && !s.isFenced {
		t.hasEndedHandle = l.handles.endLocalHandle(request.Key, request.Token, clientapi.Released)
	}
	return convertStatus(result, request, &l.config)
}

// executeCall runs a forwarded request, and returns its encoded outcome.
func (l *Layer) executeCall(p *pipeline, c *lookup.Call) string {
	p.entry.useCount.Add(1)
	if c.Detached.Token != 0 {
		l.sessions.detachToken(p, c.Detached)
	}
	if c.Acknowledged.Token != 0 {
		l.sessions.acknowledgeEvent(p, c.Acknowledged)
	}
	s := step{operations: c.Operations, results: make([]record.Result, len(c.Operations)), token: c.Token, firstSeenAt: c.FirstSeenAt}
	s.isFenced = c.Fenced || c.ReleasedToken != 0 && !l.sessions.releaseToken(p, c.ReleasedToken, c.IsAbandoned)
	if result, _ := l.steps.applyOnce(p, c.RequestID, s); result != lookup.StatusApplied {
		return l.encodeString(&lookup.Outcome{Status: result})
	}
	return l.encodeString(&lookup.Outcome{Results: s.results})
}
