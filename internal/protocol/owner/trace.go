package owner

import (
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file fills Request.Trace.

// traceStage begins stage and returns the trace of t, or returns nil if there is none.
func (tasks *taskTable) traceStage(t *task, stage clientapi.Stage) *clientapi.Trace {
	if t == nil || t.isDone() || t.request.AsAcquire() == nil {
		return nil
	}
	trace := t.request.AsAcquire().Trace
	trace.BeginStage(stage, tasks.now.Monotonic)
	return trace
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
