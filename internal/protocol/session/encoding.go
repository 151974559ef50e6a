package session

import (
	"cmp"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// CodeTail codes all of s but its Generation. Each format has appended its fields, and omits them while
// they and all later ones are zero. So it must come last in its encoding, unless isFollowed is set.
func (s *State) CodeTail(c *wire.Codec, isFollowed bool) {
	hasSection := func(isNeeded bool) bool { return isNeeded || isFollowed || c.Decoding() && c.HasInput() }
	if hasSection(!c.Decoding()) {
		s.Token.codeFormat3(c)
		s.Events.codeFormat3(c)
	}
	var chain []replacedToken
	if !c.Decoding() {
		chain = s.Token.encodeChain()
	}
	needsFormat6 := s.Token.ArrivedAt != 0 || s.Token.Unproven.Token != 0
	needsExpiryTokens := needsFormat6 || s.Token.ExpiryToken != 0 || slices.ContainsFunc(chain, func(r replacedToken) bool { return r.Token.ExpiryToken != 0 })
	needsFormat5 := needsExpiryTokens || slices.ContainsFunc(s.Events.List, func(e PendingEvent) bool { return e.DueAt != 0 })
	if hasSection(needsFormat5 || len(chain) > 0 || s.Token.isDiscarded() || s.Token.SuspendedIdleTimeout != 0) {
		s.Token.codeFormat4(c)
		wire.Slice(c, &chain, wire.Struct)
	}
	if hasSection(needsFormat5) {
		for index := range s.Events.List {
			wire.Int(c, &s.Events.List[index].DueAt)
		}
	}
	if hasSection(needsExpiryTokens) {
		wire.Uint(c, &s.Token.ExpiryToken)
		for index := range chain {
			wire.Uint(c, &chain[index].Token.ExpiryToken)
		}
	}
	if hasSection(needsFormat6) {
		wire.Int(c, &s.Token.ArrivedAt)
	}
	if hasSection(s.Token.Unproven.Token != 0) {
		s.Token.Unproven.Code(c)
		wire.Uint(c, &s.Token.DeliveredToken)
	}
	if c.Decoding() {
		s.IsRevocable = s.Token.decodeChain(chain)
	}
}

func (t *Token) codeFormat3(c *wire.Codec) {
	wire.Uint(c, &t.Token)
	wire.Int(c, &t.GraceDeadline)
	wire.Uint(c, &t.EndReason)
	t.Retried.Code(c)
	t.Options.Code(c)
}

func (t *Token) codeFormat4(c *wire.Codec) {
	wire.Uint(c, &t.LossToken)
	wire.Int(c, &t.SuspendedIdleTimeout)
}

func (p *PendingEvents) codeFormat3(c *wire.Codec) {
	wire.Slice(c, &p.List, func(c *wire.Codec, e *PendingEvent) {
		e.ID.Code(c)
		wire.String(c, &e.Data)
		wire.Int(c, &e.ExpiresAt)
	})
	if len(p.List) > 0 {
		wire.Int(c, &p.DueAt)
	}
}

// replacedToken is the stored form of what a token has of earlier ones. Formats 4 and 5 could
// store a chain of up to eight, oldest first, in order to undo failed acquires.
type replacedToken struct {
	Token Token
	// Holder is that of Token, if that is live. An owner of v0.4.0 applies a discard only to a live token.
	Holder uint64
	// IsFinal is set if Token must never become valid again.
	IsFinal bool
}

func (r *replacedToken) Code(c *wire.Codec) {
	// These served only to restore Token.
	var generation uint64
	var hasMissedExpiry bool
	r.Token.codeFormat3(c)
	r.Token.codeFormat4(c)
	wire.Uint(c, &r.Holder)
	wire.Uint(c, &generation)
	wire.Bool(c, &r.IsFinal)
	wire.Bool(c, &hasMissedExpiry)
}

// makeReplacedToken returns a final token that causes events. It is live unless process is 0.
func makeReplacedToken(events RequestedEvents, process clustermap.Incarnation) replacedToken {
	token := Token{
		Token:   cmp.Or(events.LossToken, events.ExpiryToken),
		Options: clientapi.TokenOptions{GracePeriod: events.GracePeriod, ReportsLoss: events.LossToken != 0, LossData: events.LossData},
	}
	if token.setExpiryToken(events.ExpiryToken); process == 0 {
		token.EndReason = clientapi.TakenOver
	}
	return replacedToken{Token: token, Holder: uint64(process), IsFinal: true}
}

// encodeChain returns tokens that no release restores: DiscardedExpiryToken, the shadowed losses, and Inherited.
// The first has no event, so earlier releases ignore it.
func (t *Token) encodeChain() (chain []replacedToken) {
	if discarded := t.DiscardedExpiryToken; discarded != 0 {
		chain = append(chain, replacedToken{Token: Token{Token: discarded, LossToken: discarded, EndReason: clientapi.TakenOver}, IsFinal: true})
	}
	shadowed := t.getLossChain()
	for _, loss := range shadowed.losses {
		chain = append(chain, makeReplacedToken(loss, shadowed.process))
	}
	if t.Inherited != (RequestedEvents{}) {
		chain = append(chain, makeReplacedToken(t.Inherited, shadowed.process))
	}
	return chain
}

// decodeChain is the inverse of encodeChain. Of a chain of v0.4.0, t inherits the newest loss event and the oldest expiry event (H22).
func (t *Token) decodeChain(chain []replacedToken) (isRevocable bool) {
	var shadowed lossChain
	t.Inherited, t.DiscardedExpiryToken = RequestedEvents{}, 0
	for index := range chain {
		replaced := &chain[index]
		events := replaced.Token.getOwnEvents()
		if t.Unproven.Token != 0 && replaced.Token.isDiscarded() && events == (RequestedEvents{}) {
			t.DiscardedExpiryToken = replaced.Token.Token
		}
		t.Inherited.ExpiryToken, isRevocable = cmp.Or(t.Inherited.ExpiryToken, events.ExpiryToken), isRevocable || !replaced.IsFinal
		if events.LossToken == 0 {
			continue
		}
		if t.Inherited.LossToken != 0 {
			shadowed.losses = append(shadowed.losses, t.Inherited)
		}
		t.Inherited.LossToken, t.Inherited.LossData, t.Inherited.GracePeriod = events.LossToken, events.LossData, events.GracePeriod
		shadowed.process, _ = DecodeAttachment(replaced.Holder)
	}
	if t.isDiscarded() && t.Options.ReportsLoss && t.Inherited.LossToken != 0 {
		// The event that t has taken over hides all of the chain.
		shadowed.losses, t.Inherited = append(shadowed.losses, t.Inherited), RequestedEvents{ExpiryToken: t.Inherited.ExpiryToken}
	}
	t.setLossChain(shadowed)
	return isRevocable
}
