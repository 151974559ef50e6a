package placement

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// syncReports holds each partition's reports for one configuration number.
type syncReports map[clustermap.PartitionID]syncReport

type syncReport struct {
	number          uint64
	synced, blocked []clustermap.Incarnation
}

func (r syncReports) add(id clustermap.PartitionID, number uint64, from clustermap.Incarnation, blocked bool) {
	report := r[id]
	if report.number != number {
		report = syncReport{number: number}
	}
	senders := &report.synced
	if blocked {
		senders = &report.blocked
	}
	if !slices.Contains(*senders, from) {
		*senders = append(*senders, from)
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
	return report.number == partition.ConfigNumber && len(report.synced) == len(partition.Next)
}

// listBlockingSources returns those that partition lists, and those that have
// reported so under its number.
func (r syncReports) listBlockingSources(id clustermap.PartitionID, partition *clustermap.Partition) []clustermap.Incarnation {
	if len(partition.RecoverySources) == 0 || r[id].number != partition.ConfigNumber {
		return partition.BlockingSources
	}
	sources := slices.Concat(partition.BlockingSources, r[id].blocked)
	slices.Sort(sources)
	return slices.Compact(sources)
}
