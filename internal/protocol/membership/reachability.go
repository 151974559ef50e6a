package membership

import (
	"maps"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

const (
	// maxBackoffFactor limits a rejoin back-off, in multiples of RejoinBackoff.
	maxBackoffFactor = 16
	// backoffMemoryFactor is how long the leader remembers a back-off after its
	// end, in the same unit.
	backoffMemoryFactor = 64
	// A member that is in reports with less than this fraction of the members
	// stays until they have lasted sparseUnreachabilityLeases lease durations.
	promptUnreachabilityDivisor = 8
	sparseUnreachabilityLeases  = 20
	// congestedUnreachabilityLeases replaces that for a member whose other reports keep
	// being withdrawn. It outlasts the replacement of a connection in an overload.
	congestedUnreachabilityLeases = 100
)

// unreachabilityReport says that a member has listed target as unreachable since a table time.
type unreachabilityReport struct {
	target clustermap.Incarnation
	since  time.Duration
}

// backoff delays the rejoin of a node that was expelled as unreachable, or never renewed.
type backoff struct {
	duration, endsAt time.Duration
}

// reachabilityState is the leader's state for M8. Its times are in lease table time.
type reachabilityState struct {
	nextCheckAt time.Duration
	backoffs    map[string]backoff
}

func (d *leader) recordUnreachablePeers(entry *lease, targets []clustermap.Incarnation) {
	previous := entry.unreachabilityReports
	entry.unreachabilityReports = nil
	for _, target := range targets[:min(len(targets), maxUnreachablePeers)] {
		since := d.getTableTime()
		if known := findFunc(previous, func(known unreachabilityReport) bool { return known.target == target }); known != nil {
			since = known.since
		}
		entry.unreachabilityReports = append(entry.unreachabilityReports, unreachabilityReport{target: target, since: since})
	}
	for _, report := range previous {
		// A full list may only have been truncated.
		isWithdrawn := len(targets) < maxUnreachablePeers && !slices.Contains(targets, report.target)
		if isWithdrawn && d.isRenewing(report.target) && !d.isExplainedByGap(report) {
			entry.congestedUntil = d.getTableTime() + sparseUnreachabilityLeases*d.getLeaseDuration()
			d.leases.members[report.target].congestedUntil = entry.congestedUntil
		}
	}
}

// countUnreachabilityReports returns in how many reports each member appears, on either
// side. Only reports that have lasted minAge between two renewing members
// count: M3 deals with a member that has stopped.
func (d *leader) countUnreachabilityReports(minAge time.Duration) map[clustermap.Incarnation]int {
	counts := map[clustermap.Incarnation]int{}
	cutoff := d.getTableTime() - minAge
	for incarnation, entry := range d.leases.members {
		for _, report := range entry.unreachabilityReports {
			if report.since <= cutoff && d.isRenewing(incarnation) && d.isRenewing(report.target) &&
				!d.isExplainedByGap(report) && !d.isExplainedByStarvation(entry, report) && !d.isExplainedByCongestion(entry, report) {
				counts[incarnation]++
				counts[report.target]++
			}
		}
	}
	return counts
}

// isExplainedByGap reports whether report began while its target had stopped, and its
// sender may not have withdrawn it yet.
func (d *leader) isExplainedByGap(report unreachabilityReport) bool {
	target := d.leases.members[report.target]
	return d.hasJustResumed(target) && report.since > target.lastGap.startedAt
}

// isExplainedByCongestion reports whether another silence of either member has recently
// ended by itself, so that this one probably will.
func (d *leader) isExplainedByCongestion(sender *lease, report unreachabilityReport) bool {
	congestedUntil := max(sender.congestedUntil, d.leases.members[report.target].congestedUntil)
	return d.getTableTime() < min(congestedUntil, report.since+congestedUnreachabilityLeases*d.getLeaseDuration())
}

// countActionableReports is countUnreachabilityReports for the members whose reports
// are many enough or old enough. In a large cluster a few failed pairs stall
// almost nothing, and congestion causes them routinely. An expulsion would
// displace a whole node's devices, and so add to the congestion.
func (d *leader) countActionableReports() map[clustermap.Incarnation]int {
	counts := d.countUnreachabilityReports(d.getLeaseDuration())
	if len(counts) == 0 {
		return counts
	}
	minCount := min(len(d.leases.members)/promptUnreachabilityDivisor, maxUnreachablePeers)
	maps.DeleteFunc(counts, func(_ clustermap.Incarnation, count int) bool { return count < minCount })
	// In an overload members send no pings on the control lane, and their reports outlast it.
	overloadEnd := d.demotions.overloadedUntil
	followsOverload := overloadEnd > 0 && d.getTableTime() < overloadEnd+overloadMemoryLeases*d.getLeaseDuration()
	if len(counts) > 0 && !followsOverload {
		return counts
	}
	return d.countUnreachabilityReports(sparseUnreachabilityLeases * d.getLeaseDuration())
}

// selectUnreachableMember stops granting to the member in most reports, or to
// the newest of several (M8). It then waits for that expulsion to take effect.
func (d *leader) selectUnreachableMember() {
	state, now := &d.reachability, d.getTableTime()
	if now < state.nextCheckAt {
		return
	}
	state.nextCheckAt = now + d.getLeaseDuration()/renewalsPerLease
	actionable := d.countActionableReports()
	if len(actionable) == 0 {
		return
	}
	// The oldest report names two members, and only the later ones tell which has failed.
	counts := d.countUnreachabilityReports(0)
	var selected clustermap.Member
	for _, member := range d.getMap().Members {
		if actionable[member.Incarnation] > 0 && counts[member.Incarnation] >= counts[selected.Incarnation] {
			selected = member
		}
	}
	d.layer.logger.Warn("member is cut off from its peers", "name", selected.Name, "report_count", counts[selected.Incarnation])
	d.leases.members[selected.Incarnation].removalReason = clustermap.ReasonUnreachable
	state.nextCheckAt = now + 2*d.getLeaseDuration()
}

// delayRejoin keeps an expelled node out, for twice as long as the last time.
func (d *leader) delayRejoin(name string) {
	state, now, base := &d.reachability, d.getTableTime(), d.layer.config.RejoinBackoff
	maps.DeleteFunc(state.backoffs, func(_ string, past backoff) bool { return now-past.endsAt > backoffMemoryFactor*base })
	duration := min(max(base, 2*state.backoffs[name].duration), maxBackoffFactor*base)
	state.backoffs[name] = backoff{duration: duration, endsAt: now + duration}
}
