package ownership

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// turnState says who may use a record during a turn. See Turn.
type turnState struct {
	// holder is 0 outside a turn.
	holder    clustermap.Incarnation
	expiresAt time.Duration
}

// getTurn returns the phase of a turn that j is, and the node that asked for j.
func (l *Layer) getTurn(j *job) (clientapi.Turn, clustermap.Incarnation) {
	switch {
	case j.forwarded != nil:
		return j.forwarded.Batch.Turn, j.forwarded.Attempt.Origin
	case j.task != nil && !j.task.isDone():
		return j.task.request.Turn, l.self
	}
	return clientapi.NoTurn, l.self
}

// passesTurn reports whether a new job may run now.
func (l *Layer) passesTurn(p *pipeline, j *job) bool {
	if p.turn.holder == 0 {
		return true
	}
	phase, node := l.getTurn(j)
	// A forwarded BeginTurn from the holder is a retry whose answer was lost.
	return node == p.turn.holder && (phase == clientapi.EndTurn || phase == clientapi.BeginTurn && j.forwarded != nil)
}

// updateTurn begins or ends a turn, as a job that is about to run asks.
func (l *Layer) updateTurn(p *pipeline, j *job) {
	switch phase, node := l.getTurn(j); {
	case phase == clientapi.BeginTurn && !p.isLeaving:
		p.turn = turnState{holder: node, expiresAt: l.now.Monotonic + l.config.TurnTimeout}
	case phase == clientapi.EndTurn:
		p.turn = turnState{}
	}
}
