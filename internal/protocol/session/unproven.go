package session

import (
	"cmp"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file corrects a token's inherited events once it is known which earlier tokens have reached a client (H25).
//
// The unproven tokens of a record form a stack. The record stores only its top. The process
// of each token keeps the element below, and returns it with the token's discard.

// Unproven names the newest token that the record knows neither as delivered nor as discarded. It is zero if no event depends on one.
type Unproven struct {
	Token uint64
	// Process is the one that acquired Token, and that will send the proof.
	Process clustermap.Incarnation
}

// Code implements wire.Codable.
func (u *Unproven) Code(c *wire.Codec) {
	wire.Uint(c, &u.Token)
	wire.Uint(c, &u.Process)
}

// inheritedState is the content of lookup.Detachment.Inherited.
type inheritedState struct {
	events   RequestedEvents
	unproven Unproven
}

func (s *inheritedState) Code(c *wire.Codec) {
	s.events.codeLoss(c)
	wire.Uint(c, &s.events.ExpiryToken)
	s.unproven.Code(c)
}

// MarkUnproven runs on the new token of process, which has inherited from predecessor. It returns
// the Inherited of the token's discard, or "" if no event depends on its delivery.
func (t *Token) MarkUnproven(predecessor *Token, process clustermap.Incarnation) (inherited string) {
	if t.GetArmedEvents() == (RequestedEvents{}) && predecessor.Unproven.Token == 0 {
		return ""
	}
	t.Unproven, t.DeliveredToken = Unproven{Token: t.Token, Process: process}, predecessor.GetDeliveredToken()
	t.DiscardedExpiryToken = predecessor.DiscardedExpiryToken
	return string(wire.Append(nil, &inheritedState{events: t.Inherited, unproven: predecessor.Unproven}))
}

// GetDeliveredToken returns a token at and below which the record needs no proof, or 0.
func (t *Token) GetDeliveredToken() uint64 {
	if armed := t.GetArmedEvents(); t.Unproven.Token == 0 && armed.dropBefore(t.Token) == armed {
		return t.Token
	}
	return t.DeliveredToken
}

// dropBefore returns e without the events of the tokens below delivered, whose sessions have had a successor.
func (e RequestedEvents) dropBefore(delivered uint64) RequestedEvents {
	if e.LossToken < delivered {
		e = RequestedEvents{ExpiryToken: e.ExpiryToken}
	}
	if e.ExpiryToken < delivered {
		e.ExpiryToken = 0
	}
	return e
}

// replaceDiscarded returns e with those of inherited in place of the events of the discarded token.
func (e RequestedEvents) replaceDiscarded(discarded uint64, inherited RequestedEvents) RequestedEvents {
	if e.LossToken == discarded {
		e.LossToken, e.LossData, e.GracePeriod = inherited.LossToken, inherited.LossData, inherited.GracePeriod
	}
	if e.ExpiryToken == discarded {
		e.ExpiryToken = cmp.Or(inherited.ExpiryToken, discarded)
	}
	return e
}

// applyProof applies what d says about the delivery of its token, which is t or an earlier one.
func (t *Token) applyProof(d lookup.Detachment) {
	if t.Unproven.Token == 0 || d.IsUndelivered {
		return
	}
	events := t.getPredecessorEvents()
	if d.IsDiscarded && events.ExpiryToken == d.Token {
		t.DiscardedExpiryToken = max(t.DiscardedExpiryToken, d.Token)
	}
	var inherited inheritedState
	if !d.IsDiscarded {
		t.DeliveredToken = max(t.DeliveredToken, d.Token)
	} else if wire.Decode([]byte(d.Inherited), &inherited) == nil {
		events = events.replaceDiscarded(d.Token, inherited.events)
	}
	if d.IsDiscarded && d.Token == t.Unproven.Token {
		t.Unproven = inherited.unproven
	}
	if events = events.dropBefore(t.DeliveredToken); t.DiscardedExpiryToken > t.DeliveredToken {
		events.ExpiryToken = cmp.Or(events.ExpiryToken, t.DiscardedExpiryToken)
	}
	if t.setPredecessorEvents(events); t.Unproven.Token <= t.DeliveredToken {
		t.Unproven, t.DeliveredToken, t.DiscardedExpiryToken = Unproven{}, 0, 0
	}
}

// NeedsRepeat reports whether d is a discard that may matter again, once that of a later token has been applied.
func (t *Token) NeedsRepeat(d lookup.Detachment) bool {
	return d.IsDiscarded && d.Inherited != "" && t.DeliveredToken < d.Token && d.Token < t.Unproven.Token
}

// AwaitsProof reports whether the token must not end yet, because a member will say whose event that causes.
func (t *Token) AwaitsProof(c *Context) bool {
	return t.Unproven.Token != 0 && !c.Timeline.IsAbsent(t.Unproven.Process)
}
