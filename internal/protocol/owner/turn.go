package owner

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
)

// duringTurn is the Turn of a forwarded batch of reads that its origin sends while it has a turn.
const duringTurn = clientapi.EndTurn + 1

// turnState says who may use a record during a turn. See Turn.
type turnState struct {
	// holder is 0 outside a turn.
	holder    clustermap.Incarnation
	expiresAt time.Duration
	// spentWork is the work on the record during the turn.
	spentWork int
}

// getTurn returns the phase of a turn that j is, and the node that asked for j.
func (j *job) getTurn(self clustermap.Incarnation) (clientapi.Turn, clustermap.Incarnation) {
	switch {
	case j.forwarded != nil:
		return j.forwarded.Batch.Turn, j.forwarded.Attempt.Origin
	case j.task != nil && !j.task.isDone():
		return j.task.request.GetTurn(), self
	}
	return clientapi.NoTurn, self
}

// mayRunDuringTurn reports whether t is a read that the closure of an Update may be waiting for.
func (t *task) mayRunDuringTurn() bool {
	if t.isDone() {
		return false
	}
	execute := t.request.AsExecute()
	return execute != nil && execute.HasNoPredecessor && execute.Turn == clientapi.NoTurn &&
		execute.RequestID == "" && len(execute.Operations) > 0 && record.AreReadOnly(execute.Operations)
}

// isTurnRead reports whether this node has a turn at the remote owner of o, during which it forwards t.
func (origins *originTable) isTurnRead(o *origin, t *task) bool {
	return origins.now.Monotonic < o.turnEndsAt && t.mayRunDuringTurn() && t.request.GetToken() == 0
}

// awaitsEndOfTurn reports whether the next batch of o would wait at the owner, in front of the turn's end.
func (origins *originTable) awaitsEndOfTurn(o *origin) bool {
	if origins.now.Monotonic >= o.turnEndsAt || o.forward != nil && o.forward.hasPendingTask() {
		return false
	}
	return !o.dropCompletedTasks() || !origins.isTurnRead(o, o.queue[0])
}

// passesTurn reports whether a new job may run now.
func (shard *Shard) passesTurn(p *pipeline, j *job) bool {
	if p.turn.holder == 0 {
		return true
	}
	if p.isReadOfTurnHolder(j, shard.self) {
		return !shard.work.deferJob(p, j)
	}
	phase, node := j.getTurn(shard.self)
	// A forwarded BeginTurn from the holder is a retry whose answer was lost.
	return node == p.turn.holder && (phase == clientapi.EndTurn || phase == clientapi.BeginTurn && j.forwarded != nil)
}

// isReadOfTurnHolder reports whether j may run during the turn of p, without ending it.
func (p *pipeline) isReadOfTurnHolder(j *job, self clustermap.Incarnation) bool {
	phase, node := j.getTurn(self)
	return node == p.turn.holder && (phase == duringTurn || j.task != nil && j.task.mayRunDuringTurn())
}

// runDeferredTurnReads runs the reads that have waited for the work budget. The end of the turn may be waiting for them.
func (shard *Shard) runDeferredTurnReads(p *pipeline) {
	for index := 0; index < len(p.queued) && p.turn.holder != 0 && shard.canExecute(p); {
		if j := p.queued[index]; p.isReadOfTurnHolder(&j, shard.self) && !shard.work.deferJob(p, &j) {
			p.queued = slices.Delete(p.queued, index, index+1)
			shard.executeJob(p.entry, j)
		} else {
			index++
		}
	}
}

// updateTurn begins or ends a turn, as a job that is about to run asks.
func (p *pipeline) updateTurn(j *job, node *shardState) {
	switch phase, requester := j.getTurn(node.self); {
	case phase == clientapi.BeginTurn && !p.isLeaving:
		p.turn = turnState{holder: requester, expiresAt: node.now.Monotonic + node.config.TurnTimeout}
	case phase == clientapi.EndTurn:
		p.turn = turnState{}
	}
}
