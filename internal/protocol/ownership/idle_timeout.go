package ownership

import (
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file keeps a session's idle timeout while its record must not have it (Q1).
//
// An owner without the handle cannot know whether the session will continue. So when the
// timeout ends with the contents, the token keeps it as suspended, until it has a handle again.

// canSuspendIdleTimeout reports whether the latest token is live and has no handle here.
func (l *Layer) canSuspendIdleTimeout(p *pipeline) bool {
	return !p.hasHolder() && p.latest.hasSession()
}

// suspendIdleTimeout runs before next replaces the latest record.
func (l *Layer) suspendIdleTimeout(p *pipeline, next record.Record) {
	if timeout := p.latest.record.IdleTimeout(); timeout != 0 && next.IdleTimeout() == 0 && l.canSuspendIdleTimeout(p) {
		p.latest.getToken().SuspendedIdleTimeout = timeout
	}
}

// getIdleSuspension returns record.Context.Suspension for a step.
func (l *Layer) getIdleSuspension(p *pipeline) *record.IdleSuspension {
	if !l.canSuspendIdleTimeout(p) {
		return nil
	}
	return &record.IdleSuspension{Timeout: p.latest.getToken().SuspendedIdleTimeout}
}

// setIdleSuspension stores what the step that produced the record of s has made of a result of getIdleSuspension.
func (s *state) setIdleSuspension(suspension *record.IdleSuspension) {
	if suspension == nil {
		return
	}
	token := s.getToken()
	if token.SuspendedIdleTimeout = suspension.Timeout; s.record.IdleTimeout() != 0 {
		token.SuspendedIdleTimeout = 0
	}
}

// applyChangesOfAcquire is applyOnce for an acquire. A session that continues gets its
// timeout back, and a new one inherits none from a record without contents. A repeat
// continues the session of its first run, whose changes it does not apply again.
func (l *Layer) applyChangesOfAcquire(p *pipeline, request *Request) lookup.Status {
	previous, suspendedTimeout := p.latest.record, p.latest.getToken().SuspendedIdleTimeout
	prepared := previous
	if request.Condition.Token == 0 && !l.steps.hasLoggedRequest(p, request.RequestID) {
		prepared = previous.TrimIdleTimeout()
	} else if suspendedTimeout != 0 {
		prepared = previous.WithIdleTimeout(suspendedTimeout)
	}
	hasChanged := len(prepared) != len(previous)
	if hasChanged {
		l.steps.setRecord(p, prepared)
	}
	s := step{operations: request.Operations, results: request.Results, isAcquire: true}
	result, _ := l.steps.applyOnce(p, request.RequestID, s)
	if hasChanged && (result != lookup.StatusApplied || hasFailure(s.results)) {
		l.steps.setRecord(p, previous)
		p.latest.getToken().SuspendedIdleTimeout = suspendedTimeout
	}
	return result
}

// postponeIdleTimeout starts a restored record's idle timeout at the end of the restore,
// before which no client could stop it (M10).
func (l *Layer) postponeIdleTimeout(p *pipeline) {
	settings, current := &l.clusterMap.Settings, p.latest.record
	switch expiresAt := current.IdleExpiresAt(); {
	case expiresAt == 0:
	case settings.AwaitedBackup != "" && expiresAt <= l.now.UnixMilli():
		l.steps.setRecord(p, current.WithIdleStart(l.now.UnixMilli()))
	case settings.RestoredAt != 0 && expiresAt-current.IdleTimeout() < settings.RestoredAt:
		l.steps.setRecord(p, current.WithIdleStart(settings.RestoredAt))
	}
}
