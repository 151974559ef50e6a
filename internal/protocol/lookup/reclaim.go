package lookup

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file has the messages with which a process that has rejoined takes back its unchanged records (H27).

// These continue the kinds of the other messages.
const (
	KindReclaim = wire.FirstReclaimKind + iota
	KindReclaimAnswer
)

// Reclaim goes from a member to the home of a partition. It is never retransmitted.
type Reclaim struct {
	ID        uint64
	Partition clustermap.PartitionID
	Term      uint64
	// Former is the incarnation of the sender's process that held each of Claims, idle, when it ended.
	Former clustermap.Incarnation
	// WasHome is set if Former was also the home in the term before Term.
	WasHome bool
	Claims  []Claim
}

// Kind implements wire.Message.
func (*Reclaim) Kind() wire.Kind { return KindReclaim }

// Code implements wire.Codable.
func (m *Reclaim) Code(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	wire.Uint(c, &m.Partition)
	wire.Uint(c, &m.Term)
	wire.Uint(c, &m.Former)
	wire.Bool(c, &m.WasHome)
	wire.Slice(c, &m.Claims, wire.Struct)
}

// ReclaimAnswer answers the Reclaim with its ID.
type ReclaimAnswer struct {
	ID uint64
	// IsTooEarly is set while the home lacks a report (O8) or a tail (L10).
	IsTooEarly bool
	// Sequences has the new sequence of each claim, or 0 for a refusal. It is empty if all are refused.
	Sequences []uint64
}

// Kind implements wire.Message.
func (*ReclaimAnswer) Kind() wire.Kind { return KindReclaimAnswer }

// GetRoutingID selects the shard that has sent the Reclaim (S2).
func (m *ReclaimAnswer) GetRoutingID() uint64 { return m.ID }

// Code implements wire.Codable.
func (m *ReclaimAnswer) Code(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	wire.Bool(c, &m.IsTooEarly)
	wire.Slice(c, &m.Sequences, wire.Uint)
}
