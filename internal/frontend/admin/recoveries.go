package admin

import (
	"cmp"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
)

const maxRecoveryCount = 20

// Recovery is the period from a failure until the leader and every copy are back, as one node saw it.
type Recovery struct {
	StartedAt time.Time `json:"started_at"`
	// EndedAt is zero while the recovery lasts.
	EndedAt         time.Time `json:"ended_at,omitzero"`
	DurationSeconds float64   `json:"duration_s"`
	// OutageSeconds is the part of the duration without a leader or with unavailable partitions.
	OutageSeconds float64 `json:"outage_s"`
	// Nodes names the failed members. It is empty if the failure predates the node's start.
	Nodes                     []string `json:"nodes"`
	PeakDegradedPartitions    int      `json:"peak_degraded_partitions"`
	PeakUnavailablePartitions int      `json:"peak_unavailable_partitions"`
}

// mapChange is the difference between two polls, which may be none.
type mapChange struct {
	// previous is nil at the first poll with a map.
	previous                 *clustermap.Map
	view                     *monitor.ClusterView
	time                     time.Time
	failed                   []clustermap.Member
	isMember, isSelfExpelled bool
}

type recoveryLog struct {
	recent []Recovery
	// expectedVoterCount is the sum of all partitions' voters before the latest recovery.
	expectedVoterCount int
	// outageCountedUntil is zero unless the last poll found an outage.
	outageCountedUntil time.Time
}

func (l *recoveryLog) observeChange(change mapChange) {
	view, health := change.view, &change.view.Health
	isLeaderless := !view.LeaseLostAt.IsZero()
	// A short recovery can end between two polls, so the loss is also taken from the previous map.
	affectedCount := countAffectedPartitions(change.previous, change.failed)
	if len(l.recent) == 0 || !l.recent[len(l.recent)-1].EndedAt.IsZero() {
		if !health.IsPlaced || !isLeaderless && len(change.failed) == 0 && !view.HasUnavailableRecords() && (change.previous != nil || health.DegradedPartitions == 0) {
			return
		}
		l.recent = keepLast(append(l.recent, Recovery{StartedAt: cmp.Or(view.LeaseLostAt, change.time)}), maxRecoveryCount)
		l.expectedVoterCount = countVoters(cmp.Or(change.previous, view.Map))
	}
	recovery := &l.recent[len(l.recent)-1]
	recovery.DurationSeconds = change.time.Sub(recovery.StartedAt).Seconds()
	recovery.PeakDegradedPartitions = max(recovery.PeakDegradedPartitions, health.DegradedPartitions, affectedCount)
	recovery.PeakUnavailablePartitions = max(recovery.PeakUnavailablePartitions, view.CountFailingPartitions())
	if since := cmp.Or(l.outageCountedUntil, view.LeaseLostAt); !since.IsZero() {
		recovery.OutageSeconds += change.time.Sub(since).Seconds()
	}
	if l.outageCountedUntil = (time.Time{}); isLeaderless || view.HasUnavailableRecords() {
		l.outageCountedUntil = change.time
	}
	recovery.Nodes = change.addFailedNames(recovery.Nodes)
	if change.isMember && !isLeaderless && len(view.SilentSince)+health.DegradedPartitions+health.BlockedLogs == 0 && countVoters(view.Map) >= l.expectedVoterCount {
		recovery.EndedAt = change.time
	}
}

// addFailedNames returns a new slice, because readers share the old one.
func (c *mapChange) addFailedNames(known []string) []string {
	names := []string{}
	// To a node that was cut off, all others seemed silent.
	if !c.isSelfExpelled {
		names = append(names, known...)
	}
	for _, member := range c.failed {
		names = append(names, member.Name)
	}
	names = append(names, c.view.ListSilentNames()...)
	slices.SortFunc(names, monitor.CompareNames)
	return keepLast(slices.Compact(names), maxAbsenceCount)
}

func countAffectedPartitions(previous *clustermap.Map, failed []clustermap.Member) (count int) {
	if len(failed) == 0 {
		return 0
	}
	for _, partition := range previous.Partitions {
		if slices.ContainsFunc(failed, func(member clustermap.Member) bool {
			return clustermap.HasReplica(partition.Voters, member.Incarnation)
		}) {
			count++
		}
	}
	return count
}

func countVoters(m *clustermap.Map) (count int) {
	for _, partition := range m.Partitions {
		count += len(partition.GetCopiedSet())
	}
	return count
}
