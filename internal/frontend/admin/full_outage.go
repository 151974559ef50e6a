package admin

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/runtime/monitor"
)

// restartPeriod follows the first lease after a full outage. Failures that a node records
// in it belong to that outage.
const restartPeriod = 2 * time.Second

// findFullOutage returns the period in which most of the stable nodes were down, and none had a lease.
func findFullOutage(reports map[string]*monitor.Report) (outage Recovery, found bool) {
	for _, report := range reports {
		if report.Downtime != nil && (outage.EndedAt.IsZero() || report.Downtime.EndedAt.Before(outage.EndedAt)) {
			outage.EndedAt = report.Downtime.EndedAt
		}
	}
	stableCount := 0
	for name, report := range reports {
		if !report.IsEphemeral {
			stableCount++
		}
		if downtime := report.Downtime; downtime != nil && downtime.StartedAt.Before(outage.EndedAt) {
			if outage.Nodes = append(outage.Nodes, name); downtime.StartedAt.After(outage.StartedAt) {
				outage.StartedAt = downtime.StartedAt
			}
		}
	}
	return outage, 2*len(outage.Nodes) > stableCount
}

// addFullOutage adds the outage that ended the previous processes, and their histories.
func (h *history) addFullOutage(reports map[string]*monitor.Report, partitionCount int) {
	outage, found := findFullOutage(reports)
	if !found || h.StartedAt.Before(outage.StartedAt) {
		return
	}
	restartEndedAt := outage.EndedAt.Add(restartPeriod)
	if len(h.Recoveries) == 0 || h.Recoveries[0].StartedAt.After(restartEndedAt) {
		h.Recoveries = slices.Insert(h.Recoveries, 0, Recovery{StartedAt: outage.EndedAt, EndedAt: outage.EndedAt})
	}
	first := &h.Recoveries[0]
	missedSeconds := first.StartedAt.Sub(outage.StartedAt).Seconds()
	first.StartedAt, first.DurationSeconds, first.OutageSeconds = outage.StartedAt, first.DurationSeconds+missedSeconds, first.OutageSeconds+missedSeconds
	first.PeakDegradedPartitions, first.PeakUnavailablePartitions = partitionCount, partitionCount
	first.Nodes = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(first.Nodes, outage.Nodes)), monitor.CompareNames))
	for index := range h.Departures {
		if departure := &h.Departures[index]; departure.Time.Before(restartEndedAt) {
			departure.Time = outage.StartedAt
		}
	}
}
