package membership

import (
	"maps"
	"time"

	"github.com/roamkv/roamkv/internal/clustermap"
)

const (
	// maxBackoffFactor limits a rejoin back-off, in multiples of RejoinBackoff.
	maxBackoffFactor = 16
	// backoffMemoryFactor is how long the leader remembers a back-off after its
	// end, in the same unit.
	backoffMemoryFactor = 64
	// A member that is in complaints with less than this fraction of the members
	// stays until they have lasted sparseComplaintLeases lease durations.
	promptComplaintDivisor = 8
	sparseComplaintLeases  = 20
)

// complaint says that a member has reported target as unreachable since a table time.
type complaint struct {
	target clustermap.Incarnation
	since  time.Duration
}

// backoff delays the rejoin of a node that was expelled on complaints, or never renewed.
type backoff struct {
	duration, endsAt time.Duration
}

// complaintState is the leader's state for M8. Its times are in lease table time.
type complaintState struct {
	nextCheckAt time.Duration
	backoffs    map[string]backoff
}

func (d *leader) recordComplaints(entry *lease, targets []clustermap.Incarnation) {
	previous := entry.complaints
	entry.complaints = nil
	for _, target := range targets[:min(len(targets), maxComplaints)] {
		since := d.getTableTime()
		if known := findFunc(previous, func(known complaint) bool { return known.target == target }); known != nil {
			since = known.since
		}
		entry.complaints = append(entry.complaints, complaint{target: target, since: since})
	}
}

// countComplaints returns in how many complaints each member appears, on either
// side. Only complaints that have lasted minAge between two renewing members
// count: M3 deals with a member that has stopped.
func (d *leader) countComplaints(minAge time.Duration) map[clustermap.Incarnation]int {
	counts := map[clustermap.Incarnation]int{}
	cutoff := d.getTableTime() - minAge
	for incarnation, entry := range d.leases.members {
		for _, complaint := range entry.complaints {
			if complaint.since <= cutoff && d.isRenewing(incarnation) && d.isRenewing(complaint.target) &&
				!d.isExplainedByStarvation(entry, complaint) {
				counts[incarnation]++
				counts[complaint.target]++
			}
		}
	}
	return counts
}

// countActionableComplaints is countComplaints for the members whose complaints
// are many enough or old enough. In a large cluster a few failed pairs stall
// almost nothing, and congestion causes them routinely. An expulsion would
// displace a whole node's devices, and so add to the congestion.
func (d *leader) countActionableComplaints() map[clustermap.Incarnation]int {
	counts := d.countComplaints(d.getLeaseDuration())
	if len(counts) == 0 {
		return counts
	}
	minCount := min(len(d.leases.members)/promptComplaintDivisor, maxComplaints)
	maps.DeleteFunc(counts, func(_ clustermap.Incarnation, count int) bool { return count < minCount })
	// In an overload members send no pings on the control lane, and their complaints outlast it.
	overloadEnd := d.demotions.overloadedUntil
	followsOverload := overloadEnd > 0 && d.getTableTime() < overloadEnd+overloadMemoryLeases*d.getLeaseDuration()
	if len(counts) > 0 && !followsOverload {
		return counts
	}
	return d.countComplaints(sparseComplaintLeases * d.getLeaseDuration())
}

// selectUnreachableMember stops granting to the member in most complaints, or to
// the newest of several (M8). It then waits for that expulsion to take effect.
func (d *leader) selectUnreachableMember() {
	state, now := &d.complaints, d.getTableTime()
	if now < state.nextCheckAt {
		return
	}
	state.nextCheckAt = now + d.getLeaseDuration()/renewalsPerLease
	actionable := d.countActionableComplaints()
	if len(actionable) == 0 {
		return
	}
	// The oldest complaint names two members, and only the later ones tell which has failed.
	counts := d.countComplaints(0)
	var selected clustermap.Member
	for _, member := range d.getMap().Members {
		if actionable[member.Incarnation] > 0 && counts[member.Incarnation] >= counts[selected.Incarnation] {
			selected = member
		}
	}
	d.layer.logger.Warn("member is cut off from its peers", "name", selected.Name, "complaint_count", counts[selected.Incarnation])
	d.leases.members[selected.Incarnation].removalReason = ReasonUnreachable
	state.nextCheckAt = now + 2*d.getLeaseDuration()
}

// delayRejoin keeps an expelled node out, for twice as long as the last time.
func (d *leader) delayRejoin(name string) {
	state, now, base := &d.complaints, d.getTableTime(), d.layer.config.RejoinBackoff
	maps.DeleteFunc(state.backoffs, func(_ string, past backoff) bool { return now-past.endsAt > backoffMemoryFactor*base })
	duration := min(max(base, 2*state.backoffs[name].duration), maxBackoffFactor*base)
	state.backoffs[name] = backoff{duration: duration, endsAt: now + duration}
}
