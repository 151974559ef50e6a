package events

import (
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// The kinds of the messages.
const (
	KindSubscription = wire.FirstEventKind + iota
	KindBatch
)

// NewMessage returns an empty message of the given kind, or nil if the kind is not this package's.
func NewMessage(kind wire.Kind) wire.Message {
	switch kind {
	case KindSubscription:
		return new(Subscription)
	case KindBatch:
		return new(Batch)
	}
	return nil
}

// Subscription gives its receiver a credit for one Batch, or else asks it for one.
// A member answers that request once it has a subscriber with capacity for the batch.
type Subscription struct {
	IsCredit bool
	// Scope has the keys for which the credit is valid. A request with AllKeys asks for a credit of each scope (N13).
	Scope clientapi.KeyScope
}

// Kind implements wire.Message.
func (*Subscription) Kind() wire.Kind { return KindSubscription }

// Code implements wire.Codable.
func (m *Subscription) Code(c *wire.Codec) {
	wire.Bool(c, &m.IsCredit)
	codeScope(c, &m.Scope)
}

func codeScope(c *wire.Codec, scope *clientapi.KeyScope) {
	if c.Version() >= 6 {
		wire.String(c, scope)
	}
}

// Batch goes to a member that has given a credit.
type Batch struct {
	Events []clientapi.Event
	// Scope is that of the credit.
	Scope clientapi.KeyScope
}

// Kind implements wire.Message.
func (*Batch) Kind() wire.Kind { return KindBatch }

// Code implements wire.Codable.
func (m *Batch) Code(c *wire.Codec) {
	wire.Slice(c, &m.Events, wire.Struct)
	codeScope(c, &m.Scope)
}
