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
	if kind >= wire.FirstEventKind {
		return events.NewMessage(kind)
	}
	return lookup.NewMessage(kind)
}
