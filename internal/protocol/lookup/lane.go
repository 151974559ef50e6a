package lookup

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// ChooseLane returns the lane for message. Every key without an
// owner waits for a slow member's reports (O8), so those bypass its backlog (D1), and so do late ones.
func ChooseLane(clusterMap *clustermap.Map, from, to clustermap.Incarnation, message wire.Message) wire.Lane {
	var reporter clustermap.Incarnation
	switch message := message.(type) {
	case *Report:
		if message.IsHedge {
			return wire.BulkLane
		}
		reporter = from
	case *ReportAck:
		reporter = to
	default:
		return wire.DataLane
	}
	// In a large cluster its backlog is spread over many connections, and a handshake with each new home would take longer.
	if clusterMap.GetSizeFactor() == 1 && IsSlowMember(clusterMap, reporter) {
		return wire.BulkLane
	}
	return wire.DataLane
}

// IsSlowMember reports whether the link of incarnation is slow or saturated (D1).
func IsSlowMember(clusterMap *clustermap.Map, incarnation clustermap.Incarnation) bool {
	member := clusterMap.FindMember(incarnation)
	return member != nil && member.Demotion.Has(clustermap.Slow|clustermap.Saturated)
}
