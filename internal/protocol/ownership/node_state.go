package ownership

import (
	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// nodeState is all that the home shares with the origin and the owner.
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

// sendAnswer ends the attempt of the message that the node is handling.
func (n *nodeState) sendAnswer(received attempt, message answer) {
	message.Attempt = received.addHop()
	n.host.Send(received.Origin, &message)
}

// mustReport reports whether member could own a record from an earlier term.
func (n *nodeState) mustReport(member *clustermap.Member, partition *clustermap.Partition) bool {
	return member.JoinEpoch < partition.HomeEpoch && partition.HomeTerm > n.clusterMap.Settings.FirstHomeTerm
}
