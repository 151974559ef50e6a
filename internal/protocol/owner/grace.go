package owner

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/presence"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/session"
)

// This file detaches and ends the tokens that have no handle here (H14, H16, N6).

// followIdleTimeout runs after operations have replaced previous.
// A new idle timeout changes the limit. During an absence it must start now instead.
func (s *sessionEditor) followIdleTimeout(p *pipeline, previous record.Record, operations []record.Operation) {
	setsTimeout := func(operation record.Operation) bool { return operation.Kind == record.KindSetIdleTimeout }
	idleTimeout := p.latest.record.IdleTimeout()
	if idleTimeout == previous.IdleTimeout() && (idleTimeout == 0 || p.hasHolder() || !slices.ContainsFunc(operations, setsTimeout)) {
		return
	}
	switch process, limit := session.DecodeAttachment(p.latest.holder); {
	case limit == 0:
	case idleTimeout != 0 && !p.hasHolder() && s.host.GetTimeline().IsAbsent(process):
		s.startGracePeriod(p)
		s.applyExpiry(p)
	default:
		// Only the token's own process knows for how long it keeps its handles.
		if p.hasHolder() {
			limit = s.config.GracePeriod
		}
		p.latest.holder = p.latest.getToken().EncodeAttachment(p.latest.record, process, limit, s.buildSessionContext(p))
	}
}

// getDetachTime is session.GetDetachTime, or presence.Never for a token with a handle here.
func (s *sessionEditor) getDetachTime(p *pipeline) int64 {
	if p.hasHolder() {
		return presence.Never
	}
	return session.GetDetachTime(p.latest.holder, s.buildSessionContext(p))
}

// startGracePeriod detaches the attached token.
func (s *sessionEditor) startGracePeriod(p *pipeline) {
	s.setToken(p, p.latest.getToken().WithGraceDeadline(p.latest.holder, s.buildSessionContext(p)))
}

// expireToken detaches a token that has no handle here once it reaches its limit (H16),
// and ends it when its grace period or the idle timeout has passed (H10).
func (s *sessionEditor) expireToken(p *pipeline) {
	if s.getDetachTime(p) <= s.host.GetTimeline().GetConfirmedTime() {
		if start, isAbsent := session.GetIdleStart(p.latest.holder, s.buildSessionContext(p)); isAbsent {
			s.setRecord(p, p.latest.record.WithIdleStart(start))
		}
		s.startGracePeriod(p)
	}
	if session.IsAttached(p.latest.holder) && !p.isReplacingToken() {
		s.resetEventTimer(p)
		s.finishPreload(p)
	}
	if p.latest.getToken().GraceDeadline == 0 || p.latest.getEndTime() > s.now.UnixMilli() {
		return
	}
	if s.restartPeriods(p); p.latest.getEndTime() <= s.now.UnixMilli() {
		s.endToken(p, clientapi.Expired)
	}
}

// isReplacingToken reports whether an acquire is about to replace the attached token, which then needs no timer.
// If the acquire is refused, the voters still hint (N5).
func (p *pipeline) isReplacingToken() bool {
	return session.IsAttached(p.latest.holder) && !p.hasHolder() && p.hasAcquirer()
}

func (s *state) getEndTime() int64 { return s.getToken().GetEndTime(s.record) }

// restartPeriods restarts the periods of the detached token after an outage. Without a lease, one may just have begun (N6).
// They also last while a member has yet to say whose event their end causes (H25).
func (s *sessionEditor) restartPeriods(p *pipeline) {
	evidence := session.OutageEvidence{
		StallEnd: s.stalls.getEnd(p), IsIncomplete: !s.host.HasLease(s.now) || s.mayHaveMissedUnblocking(p), RecheckDelay: s.config.MaxRetryInterval,
	}
	if p.latest.getToken().AwaitsProof(s.buildSessionContext(p)) {
		evidence.IsIncomplete = true
	}
	token, idleStart := p.latest.getToken().RestartPeriods(p.latest.record, evidence, s.buildSessionContext(p))
	if s.setToken(p, token); idleStart != 0 {
		s.setRecord(p, p.latest.record.WithIdleStart(idleStart))
	}
}

// mayHaveMissedUnblocking reports whether p may have been loaded because a log that the
// node's map shows as blocked has got its tail. The end of that block restarts the periods.
func (s *sessionEditor) mayHaveMissedUnblocking(p *pipeline) bool {
	timeline := s.host.GetTimeline()
	return timeline.HasBlockedLog() && (p.loaded != nil || timeline.GetConfirmedTime() < s.addMilliseconds(-s.config.MaxRetryInterval))
}
