package owner

import (
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/session"
)

// This file tells a record whether its token has reached a client (H21, H22).

// inheritEvents makes token the successor of the latest one. It returns the Inherited of its discard.
func (s *sessionEditor) inheritEvents(p *pipeline, token *session.Token, condition clientapi.Condition) (inherited string) {
	predecessor := *p.latest.getToken()
	if p.isTokenDelivered || condition.Token == predecessor.Token {
		predecessor.ConfirmDelivery()
	}
	token.Inherited = predecessor.GetSuccessorEvents(p.isTokenUndelivered)
	if s.clusterMap.GetFormatVersion() < finalFormatVersion {
		token.InheritLossChain(&predecessor, s.getProcessID())
		return ""
	}
	token.InheritLossChain(&predecessor, 0)
	return token.MarkUnproven(&predecessor, s.getProcessID())
}

// dropInheritance drops inherited events of at least the given kind if the handle's token is delivered.
// It reports whether it did.
func (p *pipeline) dropInheritance(least session.Inheritance) bool {
	e := p.entry
	if e.inheritance < least || e.handle == nil || e.handle.IsUndelivered() {
		return false
	}
	e.inheritance = session.NoInheritance
	p.latest.getToken().ConfirmDelivery()
	return true
}

// disarmInheritance starts the write that keeps a delivered token from causing the event of its predecessor (H22).
func (s *sessionEditor) disarmInheritance(p *pipeline) {
	if s.canExecute(p) && p.dropInheritance(session.ArmedInheritance) {
		s.updateHolder(p)
	}
}

// DiscardHandle ends the handle of an acquire whose reply will not reach its client (H21).
// The token is discarded even if that handle has ended already.
func (shard *Shard) DiscardHandle(key string, token uint64) {
	if !shard.beginCall() {
		return
	}
	if e := shard.entries.find(key); e != nil && e.hasHandle(token) {
		shard.handles.revokeHandle(e, clientapi.Released)
	}
	shard.process.DiscardHandle(key, token)
	shard.admitWaitingWork()
}

// discardFailedToken follows the failure of an acquire that has run. If the record is still here,
// it does not leave before the discard, because a successor would inherit the token's own events.
func (t *handleTable) discardFailedToken(failed *task) {
	discard := lookup.Detachment{Token: failed.newToken, IsDiscarded: true, Inherited: failed.inherited}
	t.process.queueDetachment(failed.request.Key, discard)
	if e := t.entries.find(failed.request.Key); e != nil && e.pipeline != nil {
		e.pipeline.discard = &discard
	}
}

// detachToken runs a call of the detach queue, which may be a repetition (H18, H21, H25).
func (s *sessionEditor) detachToken(p *pipeline, d lookup.Detachment) lookup.Status {
	if p.dropInheritance(session.StoredInheritance) {
		s.updateHolder(p)
	}
	token, isNamed := p.latest.getToken().WithDetachment(d, s.buildSessionContext(p))
	process, _ := session.DecodeAttachment(p.latest.holder)
	if isNamed && p.entry.handle != nil {
		return lookup.StatusApplied
	}
	if isNamed && process != 0 {
		p.latest.holder = uint64(process) // Without a limit, the token is detached at once (H9).
	}
	if isNamed && process != 0 || token != *p.latest.getToken() {
		s.setToken(p, token)
		s.applyExpiry(p)
	}
	if p.latest.getToken().NeedsRepeat(d) {
		return lookup.StatusDiscardTooEarly
	}
	return lookup.StatusApplied
}
