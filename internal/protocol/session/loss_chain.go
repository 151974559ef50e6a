package session

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file stands in for proofs in format 5 (H25). A discard cannot carry what its token has inherited, so the record keeps that.

// maxShadowedLosses keeps the stored chain below the eight tokens at which v0.4.0 refuses an acquire.
const maxShadowedLosses = 5

// lossChain has the loss events that apply in turn if the token of the inherited one is discarded.
type lossChain struct {
	// losses is oldest first, and has no expiry events.
	losses []RequestedEvents
	// process has replaced the token of the inherited event, or is 0. An owner of v0.4.0 counts the grace period from its absence.
	process clustermap.Incarnation
}

func (l *lossChain) Code(c *wire.Codec) {
	wire.Slice(c, &l.losses, func(c *wire.Codec, loss *RequestedEvents) { loss.codeLoss(c) })
	wire.Uint(c, &l.process)
}

func (e *RequestedEvents) codeLoss(c *wire.Codec) {
	wire.Uint(c, &e.LossToken)
	wire.String(c, &e.LossData)
	wire.Int(c, &e.GracePeriod)
}

// getLossChain and setLossChain allocate only for a token that has a chain.
func (t *Token) getLossChain() lossChain {
	if t.ShadowedLosses == "" {
		return lossChain{}
	}
	chain := new(lossChain)
	_ = wire.DecodeString(t.ShadowedLosses, chain) // setLossChain has encoded it.
	return *chain
}

func (t *Token) setLossChain(chain lossChain) {
	if t.ShadowedLosses = ""; len(chain.losses) > 0 || chain.process != 0 {
		chain.losses = chain.losses[max(0, len(chain.losses)-maxShadowedLosses):]
		t.ShadowedLosses = string(wire.Append(nil, new(chain)))
	}
}

// InheritLossChain runs on a new token, once it has its Inherited. It keeps the loss event that the one of predecessor
// hides, unless the discard of predecessor will bring that back. process is that of the token in format 5, and otherwise 0.
func (t *Token) InheritLossChain(predecessor *Token, process clustermap.Incarnation) {
	if t.Inherited.LossToken == 0 {
		return
	}
	chain, hidden := predecessor.getLossChain(), predecessor.Inherited
	if predecessor.Unproven.Token == 0 && hidden.LossToken != 0 && hidden.LossToken != t.Inherited.LossToken {
		chain.losses = append(chain.losses, hidden)
	}
	chain.process = process
	t.setLossChain(chain)
}

// discardInChain removes the loss event of an earlier token whose discard does not say what it has inherited.
func (t *Token) discardInChain(discarded uint64) {
	chain, events := t.getLossChain(), t.getPredecessorEvents()
	chain.losses = slices.DeleteFunc(chain.losses, func(loss RequestedEvents) bool { return loss.LossToken == discarded })
	if events.LossToken == discarded {
		var next RequestedEvents
		if last := len(chain.losses) - 1; last >= 0 {
			next, chain.losses = chain.losses[last], chain.losses[:last]
		}
		next.ExpiryToken = events.ExpiryToken
		events = next
	}
	t.setLossChain(chain)
	t.setPredecessorEvents(events)
}
