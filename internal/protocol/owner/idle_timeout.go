package owner

import (
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file suspends the idle timeout of a session whose handle is not here (Q1).

// canSuspendIdleTimeout reports whether the latest token is live and has no handle here.
func (p *pipeline) canSuspendIdleTimeout() bool {
	return !p.hasHolder() && p.latest.hasSession()
}

// suspendIdleTimeout runs before next replaces the latest record.
func (p *pipeline) suspendIdleTimeout(next record.Record) {
	if timeout := p.latest.record.IdleTimeout(); timeout != 0 && next.IdleTimeout() == 0 && p.canSuspendIdleTimeout() {
		p.latest.getToken().SuspendedIdleTimeout = timeout
	}
}

// getIdleSuspension returns record.Context.Suspension for a step.
func (p *pipeline) getIdleSuspension() *record.IdleSuspension {
	if !p.canSuspendIdleTimeout() {
		return nil
	}
	return &record.IdleSuspension{Timeout: p.latest.getToken().SuspendedIdleTimeout}
}

// applyChangesOfAcquire is applyOnce for an acquire. A repeat
// continues the session of its first run, whose changes it does not apply again.
func (shard *Shard) applyChangesOfAcquire(p *pipeline, acquire *Acquire) lookup.Status {
	previous, suspendedTimeout := p.latest.record, p.latest.getToken().SuspendedIdleTimeout
	prepared := p.latest.getToken().PrepareForAcquire(previous, acquire.Condition.Token == 0 && !shard.steps.hasLoggedRequest(p, acquire.RequestID))
	hasChanged := len(prepared) != len(previous)
	if hasChanged {
		shard.setRecord(p, prepared)
	}
	s := step{operations: acquire.Operations, results: acquire.Results, maxResultBytes: acquire.MaxResultBytes, isAcquire: true}
	s.addedTokenBytes = estimateTokenGrowth(p, acquire)
	result, _ := shard.steps.applyOnce(p, acquire.RequestID, s)
	if hasChanged && (result != lookup.StatusApplied || hasFailure(s.results)) {
		shard.setRecord(p, previous)
		p.latest.getToken().SuspendedIdleTimeout = suspendedTimeout
	}
	return result
}
