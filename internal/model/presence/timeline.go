// Package presence tells since when a process has been absent from the cluster (H15),
// and since when clients have been able to acquire the records of a partition (N6).
// Grace periods count from these times.
//
// All times are cluster times in Unix milliseconds, and come from the leader's lease
// grants. So a node that is cut off counts nothing, and its own clocks do not matter.
package presence

import (
	"math"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// Never is the start of a period that has not begun, or that no grant has confirmed.
// Adding a duration to it does not overflow.
const Never int64 = math.MaxInt64 / 2

// Grant is what a lease grant says about the cluster.
type Grant struct {
	// Epoch was that of the newest map at Time.
	Epoch uint64
	Time  int64
	// AvailableSince is the leader's result of Timeline.GetClusterAvailableSince.
	AvailableSince int64
}

// Timeline is what one process has learned from its maps and grants. It is immutable.
type Timeline struct {
	// maxGap is the longest time between two grants that is no outage.
	maxGap     int64
	clusterMap *clustermap.Map
	// confirmedAt is the time of the latest grant whose epoch was that of clusterMap.
	confirmedAt int64
	// connectedSince is the time of the first grant after the last gap.
	connectedSince int64
	absences       absences
	availability   availability
	// acquirability differs from availability only for blockedLogs. See GetAcquirableSince.
	acquirability availability
	blockedLogs   []clustermap.LogID
	revision      uint64
	// backdatedRevision is the last revision that may have added a start before the previous grant.
	backdatedRevision uint64
}

// NewTimeline returns the timeline of a process that has no map. More than maxGap
// without a grant counts as an outage.
func NewTimeline(maxGap time.Duration) *Timeline {
	return &Timeline{
		maxGap: maxGap.Milliseconds(), clusterMap: new(clustermap.Map),
		absences: newAbsences(nil), availability: availability{clusterSince: Never},
		acquirability: availability{clusterSince: Never},
	}
}

// WithMap returns the timeline after the installation of next.
func (t *Timeline) WithMap(next *clustermap.Map) *Timeline {
	updated := *t
	updated.clusterMap = next
	updated.absences.installMap(t.clusterMap, next)
	updated.blockedLogs = listBlockedLogs(next)
	unavailable := listUnavailablePartitions(next)
	// A log without a tail may delay grants in any partition (L10).
	updated.availability.installMap(next, unavailable, updated.HasBlockedLog())
	if slices.ContainsFunc(t.blockedLogs, func(id clustermap.LogID) bool { return !slices.Contains(updated.blockedLogs, id) }) {
		// This outage ends at the next grant.
		updated.acquirability.installMap(next, unavailable, true)
	}
	updated.acquirability.installMap(next, unavailable, false)
	return &updated
}

// WithGrant returns the timeline after the newest grant. A grant of another epoch
// confirms nothing, because a process may have rejoined in between.
func (t *Timeline) WithGrant(grant Grant) *Timeline {
	if grant.Epoch != t.clusterMap.Epoch {
		return t
	}
	updated := *t
	if grant.Time < t.confirmedAt-t.maxGap {
		// Cluster time was stepped back (T8), so the recorded times are in the future.
		updated = *NewTimeline(time.Duration(t.maxGap) * time.Millisecond).WithMap(t.clusterMap)
	}
	if t.IsOutdated(grant.Time) {
		updated.connectedSince = grant.Time
	}
	hasNewAbsence := updated.absences.confirm(grant.Time)
	hasNewAvailability := updated.availability.confirm(grant, t.IsOutdated(grant.Time))
	hasNewAcquirability := updated.acquirability.confirm(grant, t.IsOutdated(grant.Time))
	updated.confirmedAt, updated.revision = grant.Time, t.revision
	if hasNewAbsence || hasNewAvailability || hasNewAcquirability {
		updated.revision++
	}
	if t.IsOutdated(grant.Time) || updated.acquirability.clusterSince != t.acquirability.clusterSince {
		updated.backdatedRevision = updated.revision
	}
	return &updated
}

// GetEarliestNewStart returns a lower bound of the results of GetAbsentSince that have fallen since previous.
func (t *Timeline) GetEarliestNewStart(previous *Timeline) int64 {
	if t.backdatedRevision > previous.revision {
		return 0
	}
	return min(previous.confirmedAt, t.confirmedAt)
}

// GetRevision returns a number that rises whenever a result of GetAbsentSince falls.
func (t *Timeline) GetRevision() uint64 { return t.revision }

// GetConfirmedTime returns the time up to which the absences are known to have lasted.
func (t *Timeline) GetConfirmedTime() int64 { return t.confirmedAt }

// GetEpoch returns that of the latest map. No later map existed at GetConfirmedTime.
func (t *Timeline) GetEpoch() uint64 { return t.clusterMap.Epoch }

// GetConnectedSince returns since when this process has received grants without a gap.
func (t *Timeline) GetConnectedSince() int64 { return t.connectedSince }

// FollowsLastGap reports whether instant is after the last gap between grants, or after the start of this process.
// A process can serve for a moment before a grant confirms its map, so the last part of the gap counts too.
func (t *Timeline) FollowsLastGap(instant int64) bool {
	return instant > max(0, t.connectedSince-t.maxGap/2)
}

// IsOutdated reports whether the last grant is so long before now that an outage may have followed it.
func (t *Timeline) IsOutdated(now int64) bool {
	return max(now-t.confirmedAt, t.confirmedAt-now) > t.maxGap
}

// IsAbsent reports whether process has been a member, and is none now.
func (t *Timeline) IsAbsent(process clustermap.Incarnation) bool {
	return process <= t.clusterMap.LastIncarnation && !t.absences.present[process]
}

// GetAbsentSince returns since when process has been absent while partition was available, or Never.
func (t *Timeline) GetAbsentSince(process clustermap.Incarnation, partition clustermap.PartitionID) int64 {
	if !t.IsAbsent(process) {
		return Never
	}
	return max(t.absences.getStart(process), t.GetAcquirableSince(partition))
}

// GetAvailableSince returns the end of the last outage that may have affected partition, or Never.
func (t *Timeline) GetAvailableSince(partition clustermap.PartitionID) int64 {
	return t.availability.getStart(partition)
}

// GetAcquirableSince is GetAvailableSince for a record that has an owner. No log that is still
// blocked has kept that record from getting one, so a block counts only once it has ended.
func (t *Timeline) GetAcquirableSince(partition clustermap.PartitionID) int64 {
	return t.acquirability.getStart(partition)
}

// LacksQuorum reports whether the latest map shows an outage of partition, other than by a blocked log.
func (t *Timeline) LacksQuorum(partition clustermap.PartitionID) bool {
	return t.acquirability.interrupted[partition]
}

// LacksAnyQuorum is false if LacksQuorum is false of every partition.
func (t *Timeline) LacksAnyQuorum() bool { return len(t.acquirability.interrupted) > 0 }

// HasBlockedLog reports whether a sealed log lacks the holders for a tail (L10).
func (t *Timeline) HasBlockedLog() bool { return len(t.blockedLogs) > 0 }

// GetClusterAvailableSince returns since when all partitions have been available at now, or Never.
func (t *Timeline) GetClusterAvailableSince(now int64) int64 {
	if t.IsOutdated(now) {
		return Never
	}
	return t.availability.getCommonStart()
}
