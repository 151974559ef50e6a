package placement

import (
	"slices"

	"github.com/roamkv/roamkv/internal/clustermap"
)

// ListBlocked returns the partitions that wait because too few disks qualify as
// sources (R8).
func (p *Planner) ListBlocked(current *clustermap.Map) (blocked []clustermap.PartitionID) {
	for id, report := range p.reports {
		if len(report.blocked) > 0 && report.number == current.Partitions[id].Number {
			blocked = append(blocked, id)
		}
	}
	slices.Sort(blocked)
	return blocked
}
