package owner

import (
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file runs jobs on the latest state of a record.

func (shard *Shard) executeJob(e *entry, j job) {
	if j.isAcquire() && j.task.request.AsAcquire().isCancelled() {
		shard.failTask(j.task, "the request was cancelled")
	}
	if j.isAbandoned() {
		return
	}
	p := e.pipeline
	p.updateTurn(&j, &shard.shardState)
	shard.sessions.applyExpiry(p)
	switch {
	case j.forwarded != nil:
		if !shard.executeBatch(p, &j) {
			return
		}
	case j.task != nil:
		shard.tasks.timeStage(j.task, clientapi.StageCommit)
		j.err = shard.executeTask(p, j.task)
	}
	shard.awaitCommit(e, j)
	if j.isAcquire() && j.task == p.acquirer && j.task.request.getResumed() != nil {
		shard.shareResumeCommit(p, j.task.request.getResumed())
	}
}

// executeTask runs a local request, and returns its error.
func (shard *Shard) executeTask(p *pipeline, t *task) error {
	request := t.request
	switch payload := request.Payload.(type) {
	case *Acquire:
		shard.stats.Operations++
		return shard.executeAcquire(p, t)
	case *detachToken:
		return convertStatus(shard.sessions.detachToken(p, payload.detachment), request, &shard.config)
	case *Describe:
		payload.Result = shard.describeState(p, payload.Unconfirmed)
		return nil
	case *Acknowledge:
		t.inDoubt = true
		shard.sessions.acknowledgeEvent(p, payload.ID)
		return nil
	case *Release:
		if t.inDoubt = shard.sessions.releaseToken(p, payload.Token, payload.IsAbandoned); !t.inDoubt {
			return newFencedError(request)
		}
		return nil
	}
	p.entry.countUse()
	shard.stats.LocalOperations++
	if p.entry.hasHandle(request.GetToken()) && p.entry.handle.hasFlag(awaitsFirstWriteFlag) && !record.AreReadOnly(request.GetOperations()) {
		p.entry.handle.setFlag(awaitsFirstWriteFlag, false)
	}
	s := step{operations: request.GetOperations(), results: request.GetResults(), usesHandle: request.GetToken() != 0}
	s.isFenced = isFenced(request, p.entry) && !shard.handles.isResuming(p.entry, request.GetToken())
	s.token, s.maxResultBytes = request.GetToken(), request.getMaxResultBytes()
	result, isWritten := shard.steps.applyOnce(p, request.GetRequestID(), s)
	t.inDoubt = isWritten
	if request.EndsHandle() && !s.isFenced {
		t.hasEndedHandle = shard.handles.endLocalHandle(request.Key, request.GetToken(), clientapi.Released)
	}
	return convertStatus(result, request, &shard.config)
}

// executeCall runs a forwarded request, and returns its encoded outcome.
func (shard *Shard) executeCall(p *pipeline, c *lookup.Call) string {
	if c.IsDescribe {
		return shard.encodeString(new(shard.describeState(p, c.Unconfirmed)))
	}
	p.entry.countUse()
	if c.Detached.Token != 0 {
		return shard.encodeString(&lookup.Outcome{Status: shard.sessions.detachToken(p, c.Detached)})
	}
	if c.Acknowledged.Token != 0 {
		shard.sessions.acknowledgeEvent(p, c.Acknowledged)
	}
	s := step{operations: c.Operations, results: make([]record.Result, len(c.Operations)), token: c.Token, firstSeenAt: c.FirstSeenAt}
	s.maxResultBytes = c.MaxResultBytes
	s.isFenced = c.Fenced || c.ReleasedToken != 0 && !shard.sessions.releaseToken(p, c.ReleasedToken, c.IsAbandoned)
	if result, _ := shard.steps.applyOnce(p, c.RequestID, s); result == lookup.StatusResultTooLarge {
		return shard.encodeString(&lookup.Outcome{Status: result, Results: s.results[:1]})
	} else if result != lookup.StatusApplied {
		return shard.encodeString(&lookup.Outcome{Status: result})
	}
	return shard.encodeString(&lookup.Outcome{Results: s.results})
}
