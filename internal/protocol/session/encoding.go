package session

import (
	"cmp"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clientapi"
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
		chain = encodeInherited(s.Token.Inherited)
	}
	needsFormat6 := s.Token.ArrivedAt != 0 || s.Token.Unproven.Token != 0
	needsExpiryTokens := needsFormat6 || s.Token.ExpiryToken != 0 || len(chain) > 0 && chain[0].Token.ExpiryToken != 0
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
		s.Token.Inherited, s.IsRevocable = decodeInherited(chain)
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

// replacedToken is the stored form of Token.Inherited. Formats 4 and 5 could
// store a chain of up to eight, oldest first, in order to undo failed acquires.
type replacedToken struct {
	Token Token
	// IsFinal is set if Token must never become valid again.
	IsFinal bool
}

func (r *replacedToken) Code(c *wire.Codec) {
	// These served only to restore Token.
	var holder, generation uint64
	var hasMissedExpiry bool
	r.Token.codeFormat3(c)
	r.Token.codeFormat4(c)
	wire.Uint(c, &holder)
	wire.Uint(c, &generation)
	wire.Bool(c, &r.IsFinal)
	wire.Bool(c, &hasMissedExpiry)
}

// encodeInherited returns a chain of at most one token, which no release restores.
func encodeInherited(events RequestedEvents) []replacedToken {
	if events == (RequestedEvents{}) {
		return nil
	}
	token := Token{
		Token: cmp.Or(events.LossToken, events.ExpiryToken), EndReason: clientapi.TakenOver,
		Options: clientapi.TokenOptions{GracePeriod: events.GracePeriod, ReportsLoss: events.LossToken != 0, LossData: events.LossData},
	}
	token.setExpiryToken(events.ExpiryToken)
	return []replacedToken{{Token: token, IsFinal: true}}
}

// decodeInherited collapses chain to its oldest event of each kind (H22).
func decodeInherited(chain []replacedToken) (events RequestedEvents, isRevocable bool) {
	for index := range chain {
		events, isRevocable = events.withDefaults(chain[index].Token.getOwnEvents()), isRevocable || !chain[index].IsFinal
	}
	return events, isRevocable
}
