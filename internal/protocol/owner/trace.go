package owner

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file fills Request.Stages and Acquire.Trace.

// beginStage returns the trace of r, or nil if it has none.
func (r *Request) beginStage(stage clientapi.Stage, now time.Duration) *clientapi.Trace {
	r.Stages.BeginStage(stage, now)
	acquire := r.AsAcquire()
	if acquire == nil || acquire.Trace == nil {
		return nil
	}
	acquire.Trace.BeginStage(stage, now)
	return acquire.Trace
}

// traceStage begins stage and returns the trace of t, or returns nil if there is none.
func (tasks *taskTable) traceStage(t *task, stage clientapi.Stage) *clientapi.Trace {
	if t == nil || t.isDone() {
		return nil
	}
	return t.request.beginStage(stage, tasks.now.Monotonic)
}

// timeStage is traceStage for Request.Stages alone.
func (tasks *taskTable) timeStage(t *task, stage clientapi.Stage) {
	if t != nil && !t.isDone() {
		t.request.Stages.BeginStage(stage, tasks.now.Monotonic)
	}
}

func (tasks *taskTable) traceLookup(t *task) {
	if trace := tasks.traceStage(t, clientapi.StageLookup); trace != nil {
		trace.Home = tasks.getName(tasks.findPartition(t.request.Key).Home)
		if t.request.AttemptCount > 1 {
			trace.RetryCount++
		}
	}
}

func (tasks *taskTable) traceHandover(t *task, owner clustermap.Incarnation) {
	if trace := tasks.traceStage(t, clientapi.StageCommit); trace != nil {
		trace.Owner, trace.Voters = tasks.getName(owner), nil
	}
}

func (tasks *taskTable) traceGrant(t *task) {
	if trace := tasks.traceStage(t, clientapi.StageLoad); trace != nil {
		voters := tasks.findPartition(t.request.Key).Voters
		trace.Owner, trace.Voters = "", make([]string, len(voters))
		for index := range voters {
			trace.Voters[index] = voters[index].Name
		}
	}
}
