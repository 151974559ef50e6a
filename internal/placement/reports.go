package placement

import (
	"slices"

	"github.com/roamkv/roamkv/internal/clustermap"
)

// syncReports holds each partition's reports for one configuration number.
type syncReports map[clustermap.PartitionID]syncReport

type syncReport struct {
	number    uint64
	synced    []clustermap.Incarnation
	isBlocked bool
}

func (r syncReports) add(id clustermap.PartitionID, number uint64, from clustermap.Incarnation, blocked bool) {
	report := r[id]
	if report.number != number {
		report = syncReport{number: number}
	}
	if blocked {
		report.isBlocked = true
	} else if !slices.Contains(report.synced, from) {
		report.synced = append(report.synced, from)
	}
	r[id] = report
}

// isComplete reports whether all of Next have synced under the current number.
// A number names one Next for ever, so counting them is enough.
func (r syncReports) isComplete(id clustermap.PartitionID, partition *clustermap.Partition) bool {
	if len(partition.Next) == 0 {
		return false
	}
	report := r[id]
	return report.number == partition.Number && len(report.synced) == len(partition.Next)
}

func (r syncReports) listBlocked(m *clustermap.Map) []clustermap.PartitionID {
	var blocked []clustermap.PartitionID
	for id, report := range r {
		if report.isBlocked && report.number == m.Partitions[id].Number {
			blocked = append(blocked, id)
		}
	}
	slices.Sort(blocked)
	return blocked
}
