package ownership

import (
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file takes a record's last token through its states (H1):
//
//	          acquire            H16, H18
//	  (any) ----------> attached -------> detached
//	                       |     <-------    |
//	               release |        H6       | release, grace deadline, idle expiry
//	                       +----> ended <----+

// tokenState is the stored state of the last token. The process to which it
// is attached is in the copy's header, where voters can see it.
type tokenState struct {
	// Token is 0 if the record was never acquired.
	Token uint64
	// GraceDeadline is in Unix milliseconds. It is 0 unless the token is detached.
	GraceDeadline int64
	// ArrivedAt, in Unix milliseconds, is when the acquire had reached its node at the latest. It is 0 before format 6 (H24).
	ArrivedAt int64
	// EndReason is NotLost until the token has ended.
	EndReason clientapi.LossReason
	// Retried is the condition of the acquire that created Token, if that may be retried (H5).
	Retried clientapi.Condition
	Options clientapi.TokenOptions
	// LossToken is 0 unless Token was discarded. It is then the one whose loss event it has taken over, or else Token (H21).
	LossToken uint64
	// ExpiryToken, if not 0, is the earlier token from which Token has taken over ReportsExpiry.
	ExpiryToken uint64
	// Inherited has the events of earlier tokens until Token is known to be delivered or discarded (H22).
	Inherited requestedEvents
	// SuspendedIdleTimeout, in milliseconds, applies again once the token has a handle (Q1).
	SuspendedIdleTimeout int64
}

func (s *tokenState) Code(c *wire.Codec) {
	wire.Uint(c, &s.Token)
	wire.Int(c, &s.GraceDeadline)
	wire.Uint(c, &s.EndReason)
	s.Retried.Code(c)
	s.Options.Code(c)
}

// codeFormat4 codes the fields that Code omits.
func (s *tokenState) codeFormat4(c *wire.Codec) {
	wire.Uint(c, &s.LossToken)
	wire.Int(c, &s.SuspendedIdleTimeout)
}

// isLive reports whether the token is attached or detached.
func (s *tokenState) isLive() bool { return s.Token != 0 && s.EndReason == clientapi.NotLost }

// checkCondition returns NotLost if condition holds, and otherwise why its token
// is no longer valid (H3, H5).
func (s *tokenState) checkCondition(condition clientapi.Condition) clientapi.LossReason {
	isRetry := condition.ClientID != "" && condition.ClientID == s.Retried.ClientID &&
		condition.Token == s.Retried.Token && condition.Attempt > s.Retried.Attempt
	switch {
	case condition.Token == s.Token || isRetry:
		return s.EndReason
	case condition.Token < s.Token:
		return clientapi.TakenOver
	}
	// The record has been purged or restored from a backup.
	return clientapi.Expired
}

func isAttached(holder uint64) bool {
	incarnation, _ := versioned.DecodeHolder(holder)
	return incarnation != 0
}

// hasHolder reports whether the latest token has a handle here, or gets one when it commits.
func (p *pipeline) hasHolder() bool { return p.entry.handle != nil || p.isAttaching && p.hasAcquirer() }

// mustDetach reports whether the token has neither a handle here nor a limit (H9).
func (p *pipeline) mustDetach() bool {
	return isAttached(p.latest.holder) && versioned.DecodeHolderLimit(p.latest.holder) == 0 && !p.hasHolder()
}

// attachToken makes token the latest, and attaches it to this process (H14).
func (l *Layer) attachToken(p *pipeline, token tokenState) {
	*p.latest.getToken(), p.entry.inheritance = token, token.getInheritance()
	p.latest.holder = l.encodeAttachment(&p.latest, l.clusterMap.FindMember(l.self).GetProcess(), l.config.GracePeriod)
	l.updateHolder(p)
}

func (l *Layer) setToken(p *pipeline, token tokenState) {
	*p.latest.getToken() = token
	l.updateHolder(p)
}

// updateHolder follows each change of the token or the events, and tells the voters
// when the record next needs a write (H12, H13).
func (l *Layer) updateHolder(p *pipeline) {
	token, events := p.latest.getToken(), p.latest.getEvents()
	p.entry.hasEvents = len(events.List) > 0
	switch {
	case token.isLive() && token.GraceDeadline == 0:
		// The token stays attached.
	case p.entry.hasEvents:
		p.latest.holder = versioned.EncodeEventOwner(uint64(l.self)) // N11
	case token.isLive():
		p.latest.holder = versioned.EncodeHolderDeadline(token.GraceDeadline)
	default:
		p.latest.holder = 0
	}
	p.markChanged()
	l.resetEventTimer(p)
}

// hasSession reports whether the token is live. It decodes the metadata only if it must.
func (s *state) hasSession() bool {
	return isAttached(s.holder) || s.holder != 0 && s.getToken().isLive()
}

// endToken ends the token if it is live, and any handle that it has on this node (H10).
func (l *Layer) endToken(p *pipeline, reason clientapi.LossReason) {
	token := *p.latest.getToken()
	if !token.isLive() {
		return
	}
	l.endLocalHandle(p.entry.key, token.Token, reason)
	if reason != clientapi.Released {
		l.reportHolderLoss(p)
	}
	l.steps.setRecord(p, p.latest.record.TrimIdleTimeout())
	ended := tokenState{Token: token.Token, EndReason: reason}
	ended.setExpiryToken(token.getArmedEvents().ExpiryToken)
	l.setToken(p, ended)
}

// applyExpiry makes what has expired a change like any other. It also starts or
// cancels the idle expiry, as the token's state requires.
func (l *Layer) applyExpiry(p *pipeline) {
	if token := p.failedToken; token != 0 {
		p.failedToken = 0
		l.detachToken(p, lookup.Detachment{Token: token, IsDiscarded: true})
	}
	l.disarmInheritance(p)
	if p.latest.holder != 0 && !p.hasHolder() {
		l.expireToken(p)
		l.updateEvents(p)
	} else if p.entry.hasEvents {
		l.updateEvents(p)
	}
	l.postponeIdleTimeout(p)
	previous := p.latest.record
	next, isChanged := record.Expire(previous, l.steps.buildRecordContext(p))
	if !isChanged {
		return
	}
	l.steps.setRecord(p, next)
	if next.Revision() != previous.Revision() {
		p.outsideChanges.inLatest = true
	}
	if previous.Exists() && !next.Exists() {
		l.reportExpiry(p)
	}
	l.resetEventTimer(p)
}

// releaseToken ends token, and reports whether it was the record's live one (H10).
func (l *Layer) releaseToken(p *pipeline, token uint64, isAbandoned bool) bool {
	if last := p.latest.getToken(); !last.isLive() || last.Token != token {
		return false
	}
	if isAbandoned {
		l.reportHolderLoss(p)
	}
	l.endToken(p, clientapi.Released)
	l.applyExpiry(p)
	return true
}
