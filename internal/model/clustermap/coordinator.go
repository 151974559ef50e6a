package clustermap

import "github.com/roamkv/roamkv/internal/model/wire"

// Coordinator is a participant of the Raft group.
type Coordinator struct {
	// ID is its Raft ID. A node that is promoted again gets a new one.
	ID                  uint64
	Name, Zone, Address string
	// Incarnation is the member that was promoted. Only that process knows that
	// ID has no history, and so may start without recovery (M6).
	Incarnation Incarnation
	// IsRaftVoter is false while it is a learner.
	IsRaftVoter bool
	// FencedCounter is the counter of the start number that suspends it, or 0 (M18).
	// Only the Raft log's copy counts, because a node without a map sends an earlier format.
	FencedCounter uint64
}

// Code implements wire.Codable.
func (o *Coordinator) Code(c *wire.Codec) {
	wire.Uint(c, &o.ID)
	wire.String(c, &o.Name)
	wire.String(c, &o.Zone)
	wire.String(c, &o.Address)
	wire.Uint(c, &o.Incarnation)
	wire.Bool(c, &o.IsRaftVoter)
	if c.Version() >= 5 {
		wire.Uint(c, &o.FencedCounter)
	}
}
