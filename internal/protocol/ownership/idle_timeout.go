package ownership

import "github.com/roamkv/roamkv/internal/model/record"

// This file keeps a session's idle timeout while its record must not have it (Q1).
//
// An owner without the handle cannot know whether the session will continue. So when the
// timeout ends with the contents, the token keeps it as suspended, until it has a handle again.

// suspendIdleTimeout runs before next replaces the latest record.
func (l *Layer) suspendIdleTimeout(p *pipeline, next record.Record) {
	if p.hasHolder() || l.clusterMap.GetFormatVersion() < processFormatVersion {
		return
	}
	if timeout := p.latest.record.IdleTimeout(); timeout != 0 && next.IdleTimeout() == 0 && p.latest.hasSession() {
		p.latest.getToken().SuspendedIdleTimeout = timeout
	}
}

// discardSuspendedIdleTimeout follows the step s, which may have set or removed the timeout on purpose.
func (p *pipeline) discardSuspendedIdleTimeout(s *step) {
	for index := range s.operations {
		if p.hasHolder() || !s.results[index].Applied || !s.operations[index].OverridesIdleTimeout() {
			continue
		}
		m := p.latest.getMetadata()
		m.Token.SuspendedIdleTimeout = 0
		for index := range m.Replaced {
			m.Replaced[index].State.SuspendedIdleTimeout = 0
		}
	}
}

// prepareIdleTimeout precedes the changes of an acquire. A session that continues gets its
// timeout back, and a new one inherits none from a record without contents.
func (l *Layer) prepareIdleTimeout(p *pipeline, continuesSession bool) {
	next := p.latest.record
	if !continuesSession {
		next = next.TrimIdleTimeout()
	} else if timeout := p.latest.getToken().SuspendedIdleTimeout; timeout != 0 {
		next = next.WithIdleTimeout(timeout)
	}
	if len(next) != len(p.latest.record) {
		l.setRecord(p, next)
	}
}

// revertIdleTimeout undoes prepareIdleTimeout after the acquire has failed or was withdrawn.
func (l *Layer) revertIdleTimeout(p *pipeline) {
	switch token, current := p.latest.getToken(), p.latest.record; {
	case token.SuspendedIdleTimeout == 0:
	case current.Exists():
		l.setRecord(p, current.WithIdleTimeout(0))
	default:
		l.setRecord(p, current.WithIdleTimeout(token.SuspendedIdleTimeout))
		token.SuspendedIdleTimeout = 0
	}
}
