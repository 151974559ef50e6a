package owner

import (
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/events"
	"github.com/roamkv/roamkv/internal/protocol/session"
)

// sessionEditor applies the rules of package session to the latest state of a record, and keeps
// the timers that those need. Its caller commits the result.
type sessionEditor struct {
	*shardState
	handles *handleTable
	router  *events.Router
	timers  eventTimers
	stalls  stallTable
	context session.Context
}

// buildSessionContext returns a context that is valid until the next call.
func (s *sessionEditor) buildSessionContext(p *pipeline) *session.Context {
	s.context = session.Context{
		Now: s.addMilliseconds(0), Timeline: s.host.GetTimeline(), Partition: p.entry.partition,
		DefaultGracePeriod: s.config.GracePeriod, IdleDelay: s.config.IdleDelay,
	}
	return &s.context
}

// hasHolder reports whether the latest token has a handle here, or gets one when it commits.
func (p *pipeline) hasHolder() bool { return p.entry.handle != nil || p.isAttaching && p.hasAcquirer() }

// mustDetach reports whether the token has neither a handle here nor a limit (H9).
func (p *pipeline) mustDetach() bool {
	return session.IsAttached(p.latest.holder) && versioned.DecodeHolderLimit(p.latest.holder) == 0 && !p.hasHolder()
}

func (s *sessionEditor) getProcessID() clustermap.Incarnation {
	return s.clusterMap.FindMember(s.self).GetProcess()
}

// attachToken makes token the latest, and attaches it to this process (H14).
func (s *sessionEditor) attachToken(p *pipeline, token session.Token) {
	*p.latest.getToken(), p.entry.inheritance = token, token.GetInheritance()
	p.latest.holder = token.EncodeAttachment(p.latest.record, s.getProcessID(), s.config.GracePeriod, s.buildSessionContext(p))
	s.updateHolder(p)
}

func (s *sessionEditor) setToken(p *pipeline, token session.Token) {
	*p.latest.getToken() = token
	s.updateHolder(p)
}

// updateHolder follows each change of the token or the events, and tells the voters
// when the record next needs a write (H12, H13).
func (s *sessionEditor) updateHolder(p *pipeline) {
	stored := p.latest.getMetadata()
	p.entry.hasEvents, p.latest.holder = len(stored.Events.List) > 0, stored.UpdateHolder(p.latest.holder, s.self)
	p.markChanged()
	s.resetEventTimer(p)
}

// hasSession reports whether the token is live. It decodes the metadata only if it must.
func (s *state) hasSession() bool {
	return session.IsAttached(s.holder) || s.holder != 0 && s.getToken().IsLive()
}

// endToken ends the token if it is live, and any handle that it has on this node (H10).
func (s *sessionEditor) endToken(p *pipeline, reason clientapi.LossReason) {
	token := *p.latest.getToken()
	if !token.IsLive() {
		return
	}
	s.handles.endLocalHandle(p.entry.key, token.Token, reason)
	if reason != clientapi.Released {
		s.reportHolderLoss(p)
	}
	s.setRecord(p, p.latest.record.TrimIdleTimeout())
	s.setToken(p, token.WithEnd(reason))
}

// applyExpiry makes what has expired a change like any other. It also starts or
// cancels the idle expiry, as the token's state requires.
func (s *sessionEditor) applyExpiry(p *pipeline) {
	if discard := p.discard; discard != nil {
		p.discard = nil
		s.detachToken(p, *discard)
	}
	s.disarmInheritance(p)
	if p.latest.holder != 0 && !p.hasHolder() {
		s.expireToken(p)
		s.updateEvents(p)
	} else if p.entry.hasEvents {
		s.updateEvents(p)
	}
	if start := session.GetRestoredIdleStart(p.latest.record, &s.clusterMap.Settings, s.now.UnixMilli()); start != 0 {
		s.setRecord(p, p.latest.record.WithIdleStart(start))
	}
	previous := p.latest.record
	next, isChanged := record.Expire(previous, s.buildRecordContext(p))
	if !isChanged {
		return
	}
	s.setRecord(p, next)
	if next.Revision() != previous.Revision() {
		p.outsideChanges.inLatest = true
	}
	if previous.Exists() && !next.Exists() {
		s.reportExpiry(p)
	}
	s.resetEventTimer(p)
}

// releaseToken ends token, and reports whether it was the record's live one (H10).
func (s *sessionEditor) releaseToken(p *pipeline, token uint64, isAbandoned bool) bool {
	if last := p.latest.getToken(); !last.IsLive() || last.Token != token {
		return false
	}
	if isAbandoned {
		s.reportHolderLoss(p)
	}
	s.endToken(p, clientapi.Released)
	s.applyExpiry(p)
	return true
}
