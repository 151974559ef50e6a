package ownership

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// ChooseLane returns the lane for a message of this layer. Every key without an
// owner waits for a slow member's reports (O8), so those bypass its backlog (D1).
func ChooseLane(clusterMap *clustermap.Map, from, to clustermap.Incarnation, message wire.Message) wire.Lane {
	var reporter *clustermap.Member
	switch message.(type) {
	case *report:
		reporter = clusterMap.FindMember(from)
	case *reportAck:
		reporter = clusterMap.FindMember(to)
	}
	if reporter != nil && reporter.Demotion.Has(clustermap.Slow) {
		return wire.BulkLane
	}
	return wire.DataLane
}
