package ownership

import (
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file fills Request.Trace.

// traceStage begins stage and returns the trace of t, or returns nil if there is none.
func (l *Layer) traceStage(t *task, stage clientapi.Stage) *clientapi.Trace {
	if t == nil || t.isDone() {
		return nil
	}
	t.request.Trace.BeginStage(stage, l.now.Monotonic)
	return t.request.Trace
}

func (l *Layer) traceLookup(t *task) {
	if trace := l.traceStage(t, clientapi.StageLookup); trace != nil {
		trace.Home = l.getName(l.findPartition(t.request.Key).Home)
		if t.request.AttemptCount > 1 {
			trace.RetryCount++
		}
	}
}

func (l *Layer) traceHandover(t *task, owner clustermap.Incarnation) {
	if trace := l.traceStage(t, clientapi.StageCommit); trace != nil {
		trace.Owner, trace.Voters = l.getName(owner), nil
	}
}

func (l *Layer) traceGrant(t *task) {
	if trace := l.traceStage(t, clientapi.StageLoad); trace != nil {
		voters := l.findPartition(t.request.Key).Voters
		trace.Owner, trace.Voters = "", make([]string, len(voters))
		for index := range voters {
			trace.Voters[index] = voters[index].Name
		}
	}
}

func (l *Layer) getName(incarnation clustermap.Incarnation) string {
	if member := l.clusterMap.FindMember(incarnation); member != nil {
		return member.Name
	}
	return ""
}
