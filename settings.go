package roamkv

import (
	"context"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// ClusterSettings apply to every node of a cluster. Choose them in
// [ClusterOptions.Settings], read them from [Status.Settings], and change them
// with [Node.UpdateClusterSettings].
type ClusterSettings struct {
	// MaxKeyBytes limits the size of a key. The default is 1 KiB. It can be at
	// most 8 KiB, and cannot be lowered later.
	MaxKeyBytes int

	// MaxRecordBytes limits the size of a record. The default is 1 MiB. It can be
	// at most 4 MiB. A record above a lowered limit can be read, but cannot grow.
	MaxRecordBytes int

	// LeaseDuration is how long a node may be silent before it is expelled, and
	// so how long the records of a failed machine stall. A node survives pauses
	// of 70% of this time. The default is 400 ms, and the range 200 ms to 30 s.
	// Above 192 nodes, the lease grows in proportion, up to three times this value.
	LeaseDuration time.Duration
}

// UpdateClusterSettings changes the settings that are not zero in changes, for the
// whole cluster. It returns once they apply on this node. Other nodes follow
// within a lease.
func (n *Node) UpdateClusterSettings(ctx context.Context, changes ClusterSettings) error {
	return n.internal.UpdateParameters(ctx, clustermap.Parameters(changes))
}
