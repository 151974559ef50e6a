package ownership

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/record"
)

// This file keeps a session's idle timeout while its record must not have it (Q1).
//
// An owner without the handle cannot know whether the session will continue. So when the
// timeout ends with the contents, the token keeps it as suspended, until it has a handle again.

// canSuspendIdleTimeout reports whether the latest token is live and has no handle here.
func (l *Layer) canSuspendIdleTimeout(p *pipeline) bool {
	return !p.hasHolder() && l.clusterMap.GetFormatVersion() >= processFormatVersion && p.latest.hasSession()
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
	m := p.latest.getMetadata()
	hasTimeout := func(r replacedToken) bool { return r.State.SuspendedIdleTimeout != 0 }
	return &record.IdleSuspension{Timeout: m.Token.SuspendedIdleTimeout, HasEarlierTimeout: slices.ContainsFunc(m.Replaced, hasTimeout)}
}

// setIdleSuspension stores what the step that produced the record of s has made of a result of getIdleSuspension.
func (s *state) setIdleSuspension(suspension *record.IdleSuspension) {
	if suspension == nil {
		return
	}
	m := s.getMetadata()
	if m.Token.SuspendedIdleTimeout = suspension.Timeout; s.record.IdleTimeout() != 0 {
		m.Token.SuspendedIdleTimeout = 0
	}
	for index := 0; suspension.IsDiscarded && index < len(m.Replaced); index++ {
		m.Replaced[index].State.SuspendedIdleTimeout = 0
	}
}

// applyChangesOfAcquire is applyOnce for an acquire. A session that continues gets its
// timeout back, and a new one inherits none from a record without contents. A repeat
// continues the session of its first run, whose changes it does not apply again.
func (l *Layer) applyChangesOfAcquire(p *pipeline, request *Request) (result status, isWritten bool) {
	previous, suspendedTimeout := p.latest.record, p.latest.getToken().SuspendedIdleTimeout
	prepared := previous
	if request.Condition.Token == 0 && !l.hasLoggedRequest(p, request.RequestID) {
		prepared = previous.TrimIdleTimeout()
	} else if suspendedTimeout != 0 {
		prepared = previous.WithIdleTimeout(suspendedTimeout)
	}
	hasChanged := len(prepared) != len(previous)
	if hasChanged {
		l.setRecord(p, prepared)
	}
	s := step{operations: request.Operations, results: request.Results, isAcquire: true}
	if result, isWritten = l.applyOnce(p, request.RequestID, s); hasChanged && (result != statusApplied || hasFailure(s.results)) {
		l.setRecord(p, previous)
		p.latest.getToken().SuspendedIdleTimeout = suspendedTimeout
	}
	return result, isWritten
}

// stopIdleTimeout runs when a token is restored. If that is attached, the idle timeout ran only
// for the withdrawn one. It must not delete the contents under the handle, even if it has just passed.
func (l *Layer) stopIdleTimeout(p *pipeline) {
	current := p.latest.record
	if _, limit := decodeAttachment(p.latest.holder); limit != 0 && current.IdleExpiresAt() != 0 {
		l.setRecord(p, current.WithIdleTimeout(current.IdleTimeout()))
	}
}

// postponeIdleTimeout starts a restored record's idle timeout at the end of the restore,
// before which no client could stop it (M10).
func (l *Layer) postponeIdleTimeout(p *pipeline) {
	settings, current := &l.clusterMap.Settings, p.latest.record
	switch expiresAt := current.IdleExpiresAt(); {
	case expiresAt == 0:
	case settings.AwaitedBackup != "" && expiresAt <= l.now.UnixMilli():
		l.setRecord(p, current.WithIdleStart(l.now.UnixMilli()))
	case settings.RestoredAt != 0 && expiresAt-current.IdleTimeout() < settings.RestoredAt:
		l.setRecord(p, current.WithIdleStart(settings.RestoredAt))
	}
}

// revertIdleTimeout follows a withdrawal, and undoes what applyChangesOfAcquire did to the timeout.
func (l *Layer) revertIdleTimeout(p *pipeline) {
	switch token, current := p.latest.getToken(), p.latest.record; {
	case token.SuspendedIdleTimeout == 0:
	case current.Exists():
		l.setRecord(p, current.WithIdleTimeout(0))
	default:
		l.setRecord(p, current.WithIdleTimeout(token.SuspendedIdleTimeout))
		token.SuspendedIdleTimeout = 0
		l.applyExpiry(p)
	}
}
