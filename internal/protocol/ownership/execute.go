package ownership

import (
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file runs jobs on the latest state of a record.

func (l *Layer) executeJob(e *entry, j job) {
	if j.isAcquire() && j.task.request.AsAcquire().isCancelled() {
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
	if j.isAcquire() && j.task == p.acquirer && j.task.request.getResumed() != nil {
		l.shareResumeCommit(p, j.task.request.getResumed())
	}
}

// executeTask runs a local request, and returns its error.
func (l *Layer) executeTask(p *pipeline, t *task) error {
	request := t.request
	switch payload := request.Payload.(type) {
	case *Acquire:
		l.stats.Operations++
		return l.executeAcquire(p, t)
	case *detachToken:
		l.sessions.detachToken(p, payload.detachment)
		return nil
	case *Acknowledge:
		t.inDoubt = true
		l.sessions.acknowledgeEvent(p, payload.ID)
		return nil
	case *Release:
		if t.inDoubt = l.sessions.releaseToken(p, payload.Token, payload.IsAbandoned); !t.inDoubt {
			return newFencedError(request)
		}
		return nil
	}
	p.entry.useCount.Add(1)
	l.stats.LocalOperations++
	if p.entry.hasHandle(request.GetToken()) && p.entry.handle.awaitsFirstWrite && !record.AreReadOnly(request.GetOperations()) {
		p.entry.handle.awaitsFirstWrite = false
	}
	s := step{operations: request.GetOperations(), results: request.GetResults(), usesHandle: request.GetToken() != 0}
	s.isFenced = isFenced(request, p.entry) && !l.handles.isResuming(p.entry, request.GetToken())
	s.token = request.GetToken()
	result, isWritten := l.steps.applyOnce(p, request.GetRequestID(), s)
	t.inDoubt = isWritten
	if request.EndsHandle() && !s.isFenced {
		t.hasEndedHandle = l.handles.endLocalHandle(request.Key, request.GetToken(), clientapi.Released)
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
