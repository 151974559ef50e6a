package placement

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// syncReports holds each partition's reports for one configuration number.
type syncReports map[clustermap.PartitionID]syncReport

// syncReport lists the members that have finished their copies (R5), and those that have found their disks empty or old (R8).
type syncReport struct {
	number          uint64
	synced, blocked []clustermap.Incarnation
}

// find returns the reports under number, which may be none.
func (r syncReports) find(id clustermap.PartitionID, number uint64) syncReport {
	if report := r[id]; report.number == number {
		return report
	}
	return syncReport{number: number}
}

// add reports whether the report is new.
func (r syncReports) add(id clustermap.PartitionID, number uint64, from clustermap.Incarnation, blocked bool) bool {
	report := r.find(id, number)
	senders := &report.synced
	if blocked {
		senders = &report.blocked
	}
	if slices.Contains(*senders, from) {
		return false
	}
	*senders = append(*senders, from)
	r[id] = report
	return true
}

// isComplete reports whether every one of copying has finished.
func (r syncReport) isComplete(copying []clustermap.Replica) bool {
	return len(copying) > 0 && !slices.ContainsFunc(copying, func(replica clustermap.Replica) bool { return !slices.Contains(r.synced, replica.Incarnation) })
}
