package owner

import (
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/events"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

const (
	kindHolderQuery = wire.FirstHandleKind + iota
	kindHolderAnswer
	// KindTokenReport has no reply.
	KindTokenReport
)

// These tell the core which shard a message is for (S2).

func (m *holderQuery) GetRoutingKey() string { return m.Key }
func (m *holderAnswer) GetRoutingID() uint64 { return m.ID }
func (m *tokenReport) GetRoutingKey() string { return m.Key }

// NewMessage returns an empty message of a kind from wire.FirstOwnershipKind on, or nil if the kind is unknown.
func NewMessage(kind wire.Kind) wire.Message {
	switch kind {
	case kindHolderQuery:
		return new(holderQuery)
	case kindHolderAnswer:
		return new(holderAnswer)
	case KindTokenReport:
		return new(tokenReport)
	}
	if wire.FirstEventKind <= kind && kind < wire.FirstHandleKind {
		return events.NewMessage(kind)
	}
	return lookup.NewMessage(kind)
}
