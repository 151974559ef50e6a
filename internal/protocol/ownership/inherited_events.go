package ownership

import (
	"cmp"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file decides whose events a token causes if its client may not have received it (H21, H22).

// requestedEvents are the events that acquires have asked for. Each names the token of its acquire, or 0 for none.
type requestedEvents struct {
	LossToken uint64
	// LossData and GracePeriod belong to LossToken.
	LossData    string
	GracePeriod time.Duration
	ExpiryToken uint64
}

// withDefaults returns e with the events of defaults whose kind it lacks.
func (e requestedEvents) withDefaults(defaults requestedEvents) requestedEvents {
	if e.LossToken == 0 {
		e.LossToken, e.LossData, e.GracePeriod = defaults.LossToken, defaults.LossData, defaults.GracePeriod
	}
	e.ExpiryToken = cmp.Or(e.ExpiryToken, defaults.ExpiryToken)
	return e
}

// getOwnEvents returns the events of the token's options.
func (s *tokenState) getOwnEvents() (events requestedEvents) {
	if s.Options.ReportsLoss {
		events = requestedEvents{LossToken: cmp.Or(s.LossToken, s.Token), LossData: s.Options.LossData, GracePeriod: s.Options.GracePeriod}
	}
	if s.Options.ReportsExpiry {
		events.ExpiryToken = cmp.Or(s.ExpiryToken, s.Token)
	}
	return events
}

// getArmedEvents returns the events that the token's end and the record's expiry would cause now.
func (s *tokenState) getArmedEvents() requestedEvents {
	return s.getOwnEvents().withDefaults(s.Inherited)
}

// getSuccessorEvents returns what the next token inherits. A token whose reply is still unsent
// passes on what it has inherited, so a chain of any length needs no more state.
func (s *tokenState) getSuccessorEvents(isUndelivered bool) requestedEvents {
	if isUndelivered {
		return s.Inherited.withDefaults(s.getOwnEvents())
	}
	return s.getArmedEvents()
}

// hasArmedInheritance reports whether an inherited event would be caused in the absence of the token's own.
func (s *tokenState) hasArmedInheritance() bool { return s.getArmedEvents() != s.getOwnEvents() }

// confirmDelivery follows any proof that a client has received the token.
func (s *tokenState) confirmDelivery() { s.Inherited = requestedEvents{} }

func (s *tokenState) isDiscarded() bool { return s.LossToken != 0 }

// discard follows the proof that no client will receive the token. It takes over the loss event
// of its predecessor, or has none. An expiry concerns the record, so its own request stays as a default.
func (s *tokenState) discard() {
	loss, expiryToken := s.Inherited, s.getSuccessorEvents(true).ExpiryToken
	if s.LossToken = s.Token; loss.LossToken != 0 {
		s.LossToken, s.Options.GracePeriod = loss.LossToken, loss.GracePeriod
	}
	s.Options = clientapi.TokenOptions{GracePeriod: s.Options.GracePeriod, ReportsLoss: loss.LossToken != 0, LossData: loss.LossData}
	s.setExpiryToken(expiryToken)
}

// setExpiryToken makes the event of token, or none for 0, the only one that an expiry causes. It drops the inherited events.
func (s *tokenState) setExpiryToken(token uint64) {
	s.Inherited, s.Options.ReportsExpiry, s.ExpiryToken = requestedEvents{}, token != 0, 0
	if token != s.Token {
		s.ExpiryToken = token
	}
}

// inheritance says what the latest state of an entry with a handle has in tokenState.Inherited.
type inheritance uint8

const (
	noInheritance inheritance = iota
	// storedInheritance has no effect once the token is delivered, so the next write drops it.
	storedInheritance
	// armedInheritance needs a write as soon as the token is delivered.
	armedInheritance
)

func (s *tokenState) getInheritance() inheritance {
	switch {
	case s.hasArmedInheritance():
		return armedInheritance
	case s.Inherited != requestedEvents{}:
		return storedInheritance
	}
	return noInheritance
}

// dropInheritance drops inherited events of at least the given kind if the handle's token is delivered.
// It reports whether it did.
func (p *pipeline) dropInheritance(least inheritance) bool {
	e := p.entry
	if e.inheritance < least || e.handle == nil || e.handle.isUndelivered.Load() {
		return false
	}
	e.inheritance = noInheritance
	p.latest.getToken().confirmDelivery()
	return true
}

// disarmInheritance starts the write that keeps a delivered token from causing the event of its predecessor (H22).
func (l *Layer) disarmInheritance(p *pipeline) {
	if l.canExecute(p) && p.dropInheritance(armedInheritance) {
		l.updateHolder(p)
	}
}

// DiscardHandle ends the handle of an acquire whose reply will not reach its client (H21).
// The token is discarded even if that handle has ended already.
func (l *Layer) DiscardHandle(key string, token uint64) {
	if !l.beginCall() {
		return
	}
	if e := l.entries.find(key); e != nil && e.hasHandle(token) {
		l.revokeHandle(e, clientapi.Released)
	}
	l.process.DiscardHandle(key, token)
	l.admitWaitingWork()
}

// discardFailedToken follows the failure of an acquire that has run. If the record is still here,
// it does not leave before the discard, because a successor would inherit the token's own events.
func (l *Layer) discardFailedToken(key string, token uint64) {
	l.process.queueDetachment(key, lookup.Detachment{Token: token, IsDiscarded: true})
	if e := l.entries.find(key); e != nil && e.pipeline != nil {
		e.pipeline.failedToken = token
	}
}

// detachToken runs a call of the detach queue, which may be a repetition (H18, H21).
func (l *Layer) detachToken(p *pipeline, d lookup.Detachment) {
	previous := *p.latest.getToken()
	if p.entry.handle != nil || !previous.isLive() || previous.Token != d.Token || previous.isDiscarded() {
		return
	}
	token := previous
	if d.IsDiscarded {
		token.discard()
	} else if !d.IsUndelivered {
		token.confirmDelivery()
	}
	if token.GraceDeadline != 0 {
		token.GraceDeadline += l.getGracePeriod(&token) - l.getGracePeriod(&previous)
	}
	process, _ := decodeAttachment(p.latest.holder)
	if process == 0 && token == previous {
		return
	}
	p.latest.holder = uint64(process) // Without a limit, the token is detached at once (H9).
	l.setToken(p, token)
	l.applyExpiry(p)
}
