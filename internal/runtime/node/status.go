package node

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/core"
	"github.com/roamkv/roamkv/internal/protocol/membership"
	"github.com/roamkv/roamkv/internal/runtime/storage"
	"github.com/roamkv/roamkv/internal/runtime/transport"
)

// Map returns the newest cluster map that the node knows, or nil before the first.
func (n *Node) Map() *clustermap.Map { return n.core.Map() }

// Self returns the node's incarnation, or 0 while it is not a member.
func (n *Node) Self() clustermap.Incarnation { return n.core.Self() }

// HasLease reports whether the node may read locally.
func (n *Node) HasLease() bool { return n.core.HasLease() }

// Status is what a node knows about its membership and its disk.
type Status struct {
	membership.Status
	// DiskError is set while the disk hangs or fails (M8).
	DiskError error
	// DataPathError is set while a frame or a tick of the data layers does not return (M8).
	DataPathError error
}

// Status returns the node's current status.
func (n *Node) Status() Status {
	return Status{n.core.Status(), n.getDiskError(), n.getDataPathError()}
}

// Stats holds the counters and gauges of every layer.
type Stats struct {
	core.Stats
	Transport transport.Stats
	Storage   storage.Stats
	// IsMissing is set if the data path is stuck, so that only HasLease is known.
	IsMissing bool
}

// Stats takes time in proportion to the number of records that the node owns.
func (n *Node) Stats() Stats {
	return Stats{Stats: n.core.Stats(), Transport: n.transport.Stats(), Storage: n.replicas.Stats()}
}
