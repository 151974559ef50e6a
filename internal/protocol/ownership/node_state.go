package ownership

import (
	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// nodeState is what all parts of a layer share.
type nodeState struct {
	config     Config
	self       clustermap.Incarnation
	clusterMap *clustermap.Map
	host       Host
	// now is the time at which the current call into the layer began.
	now clock.Instant

	diagnostics keyDiagnostics
}

// findPartition returns the placement of key in the installed map.
func (n *nodeState) findPartition(key string) *clustermap.Partition {
	return n.clusterMap.Partitions[n.clusterMap.HashKey(key)]
}

// isCurrentTerm reports whether the present home of key issued sequence.
func (n *nodeState) isCurrentTerm(key string, sequence uint64) bool {
	return n.clusterMap.Settings.GetTerm(sequence) == n.findPartition(key).HomeTerm
}
