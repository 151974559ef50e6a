package clientapi

import (
	"context"
	"time"
)

// Stage is a part of a request. Only an acquire or the first request for a record has all of them.
type Stage uint8

// The stages, in their usual order.
const (
	// StageSubmission ends when the node's state machine gets the request (B1).
	StageSubmission Stage = iota
	// StageAdmission is the wait for a slot, or for an earlier request for the key (B2).
	StageAdmission
	// StageLookup ends with the handover or the grant, so it includes expulsions and rebuilds.
	StageLookup
	StageLoad
	StageCommit
	// StageReturn ends when the caller's goroutine runs again.
	StageReturn

	StageCount
)

// Trace records where acquires spent their time. It adds up all calls that use it.
type Trace struct {
	StageTimer
	// RetryCount is the number of lookups that were repeated.
	RetryCount int
	// Home got the last lookup. Either Owner handed the record over, or it was loaded from Voters.
	Home, Owner string
	Voters      []string
}

// StageTimer adds up the time of each stage. It allocates nothing.
type StageTimer struct {
	Durations [StageCount]time.Duration

	stage     Stage
	startedAt time.Duration
}

// BeginCall starts the first stage. All times are readings of one monotonic clock.
func (t *StageTimer) BeginCall(now time.Duration) { t.stage, t.startedAt = StageSubmission, now }

// BeginStage ends the current stage. It does nothing if t is nil.
func (t *StageTimer) BeginStage(stage Stage, now time.Duration) {
	if t != nil {
		t.Durations[t.stage] += now - t.startedAt
		t.stage, t.startedAt = stage, now
	}
}

// EndCall ends the last stage.
func (t *StageTimer) EndCall(now time.Duration) { t.BeginStage(StageSubmission, now) }

type traceKey struct{}

// WithTrace returns a context whose acquires add to trace. They must not overlap.
func WithTrace(ctx context.Context, trace *Trace) context.Context {
	return context.WithValue(ctx, traceKey{}, trace)
}

// FindTrace returns the argument of WithTrace, or nil.
func FindTrace(ctx context.Context) *Trace {
	trace, _ := ctx.Value(traceKey{}).(*Trace)
	return trace
}
