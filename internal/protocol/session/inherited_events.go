package session

import (
	"cmp"
	"time"

	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file decides whose events a token causes if its client may not have received it (H21, H22).

// RequestedEvents are the events that acquires have asked for. Each names the token of its acquire, or 0 for none.
type RequestedEvents struct {
	LossToken uint64
	// LossData and GracePeriod belong to LossToken.
	LossData    string
	GracePeriod time.Duration
	ExpiryToken uint64
}

// withDefaults returns e with the events of defaults whose kind it lacks.
func (e RequestedEvents) withDefaults(defaults RequestedEvents) RequestedEvents {
	if e.LossToken == 0 {
		e.LossToken, e.LossData, e.GracePeriod = defaults.LossToken, defaults.LossData, defaults.GracePeriod
	}
	e.ExpiryToken = cmp.Or(e.ExpiryToken, defaults.ExpiryToken)
	return e
}

// getOwnEvents returns the events of the token's options.
func (t *Token) getOwnEvents() (events RequestedEvents) {
	if t.Options.ReportsLoss {
		events = RequestedEvents{LossToken: cmp.Or(t.LossToken, t.Token), LossData: t.Options.LossData, GracePeriod: t.Options.GracePeriod}
	}
	if t.Options.ReportsExpiry {
		events.ExpiryToken = cmp.Or(t.ExpiryToken, t.Token)
	}
	return events
}

// GetArmedEvents returns the events that the token's end and the record's expiry would cause now.
func (t *Token) GetArmedEvents() RequestedEvents {
	return t.getOwnEvents().withDefaults(t.Inherited)
}

// GetSuccessorEvents returns what the next token inherits. isUndelivered is set if the token's reply was unsent when the record left its node.
func (t *Token) GetSuccessorEvents(isUndelivered bool) RequestedEvents {
	if isUndelivered && t.Unproven.Token == 0 {
		return t.Inherited.withDefaults(t.getOwnEvents()) // Format 5 cannot correct the events later (H25).
	}
	return t.GetArmedEvents()
}

// TakeExpiryToken returns the token that an expiry event names, or 0. A token reports one
// expiry, so that a late acknowledgement cannot remove the event of another.
func (t *Token) TakeExpiryToken() uint64 {
	expiryToken := t.GetArmedEvents().ExpiryToken
	t.Options.ReportsExpiry, t.Inherited.ExpiryToken, t.DiscardedExpiryToken = false, 0, 0
	return expiryToken
}

// Inheritance says what Token.Inherited means for a token that is delivered.
type Inheritance uint8

// The kinds of inheritance, in rising order of urgency.
const (
	NoInheritance Inheritance = iota
	// StoredInheritance has no effect, so the next write drops it.
	StoredInheritance
	// ArmedInheritance would cause an event, so it needs a write at once.
	ArmedInheritance
)

// GetInheritance classifies the inherited events.
func (t *Token) GetInheritance() Inheritance {
	switch {
	case t.GetArmedEvents() != t.getOwnEvents():
		return ArmedInheritance
	case t.Inherited != RequestedEvents{} || t.Unproven.Token != 0:
		return StoredInheritance
	}
	return NoInheritance
}

// ConfirmDelivery follows any proof that a client has received the token.
func (t *Token) ConfirmDelivery() {
	t.Inherited, t.Unproven, t.DeliveredToken = RequestedEvents{}, Unproven{}, 0
	t.DiscardedExpiryToken, t.ShadowedLosses = 0, ""
}

func (t *Token) isDiscarded() bool { return t.LossToken != 0 }

// discard follows the proof that no client will receive the token. It takes over the loss event
// of its predecessor, or has none. An expiry concerns the record, so its own request stays as a default.
func (t *Token) discard() {
	if t.Unproven.Token != 0 && t.Options.ReportsExpiry {
		t.DiscardedExpiryToken = t.Token
	}
	events := t.Inherited
	events.ExpiryToken = cmp.Or(events.ExpiryToken, t.getOwnEvents().ExpiryToken)
	t.takeOverEvents(events)
}

// getPredecessorEvents returns the events that the token has inherited or, if it is discarded, taken over.
func (t *Token) getPredecessorEvents() RequestedEvents {
	if t.isDiscarded() {
		return t.GetArmedEvents()
	}
	return t.Inherited
}

// setPredecessorEvents replaces the result of getPredecessorEvents.
func (t *Token) setPredecessorEvents(events RequestedEvents) {
	if events.LossToken == 0 {
		t.ShadowedLosses = ""
	}
	if t.isDiscarded() {
		t.takeOverEvents(events)
	} else {
		t.Inherited = events
	}
}

// takeOverEvents makes events those of the discarded token.
func (t *Token) takeOverEvents(events RequestedEvents) {
	if t.LossToken = t.Token; events.LossToken != 0 {
		t.LossToken, t.Options.GracePeriod = events.LossToken, events.GracePeriod
	}
	t.Options.ReportsLoss, t.Options.LossData = events.LossToken != 0, events.LossData
	t.setExpiryToken(events.ExpiryToken)
}

// setExpiryToken makes the event of token, or none for 0, the only one that an expiry causes. It drops the inherited events.
func (t *Token) setExpiryToken(token uint64) {
	t.Inherited, t.Options.ReportsExpiry, t.ExpiryToken = RequestedEvents{}, token != 0, 0
	if token != t.Token {
		t.ExpiryToken = token
	}
}

// WithDetachment returns the token after a call of the detach queue (H18, H21, H25). isNamed is false
// if that call is for another token, or repeats a discard.
func (t *Token) WithDetachment(d lookup.Detachment, c *Context) (next Token, isNamed bool) {
	if next = *t; !t.IsLive() || d.Token > t.Token || d.Token == t.Token && t.isDiscarded() {
		return next, false
	}
	if isNamed = d.Token == t.Token; isNamed && d.IsDiscarded {
		next.discard()
	} else if isNamed && !d.IsUndelivered {
		next.ConfirmDelivery()
	}
	if !isNamed && d.IsDiscarded && d.Inherited == "" {
		next.discardInChain(d.Token)
	}
	if next.applyProof(d); next.GraceDeadline != 0 {
		next.GraceDeadline += next.getGracePeriod(c) - t.getGracePeriod(c)
	}
	return next, isNamed
}
