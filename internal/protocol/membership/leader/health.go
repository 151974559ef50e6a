package leader

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/health"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// recordHealth must precede the update of entry.time, which has the member's newest grant so far.
func (l *Leader) recordHealth(entry *lease, request *messages.LeaseRequest) {
	l.leases.detector.RecordRenewal(request.Incarnation, health.Renewal{
		Report:      request.Health,
		HasNewGrant: entry.time.NewestGrant.Precedes(request.Time.NewestGrant),
		HasWatcher:  l.coordinator.HasWatcher(request.Incarnation),
		IsReceiving: request.IsReceiving,
	}, l.getTableTime(), l.getLeaseDuration())
}

// selectFailedMembers stops granting to the members that the Detector has given up (M3, M8).
func (l *Leader) selectFailedMembers() {
	now := l.getTableTime()
	isLeaving := func(incarnation clustermap.Incarnation) bool { return l.leases.members[incarnation].removalReason != 0 }
	for _, failure := range l.leases.detector.ListFailures(now, now-l.getExpiryCutoff(), isLeaving) {
		if failure.Reason == clustermap.ReasonUnreachable || !l.isKnownHealthy(failure.Incarnation) {
			entry := l.leases.members[failure.Incarnation]
			entry.removalReason, entry.hasFailedWithOthers = failure.Reason, failure.IsWidespread
		}
	}
}

func (l *Leader) isKnownHealthy(incarnation clustermap.Incarnation) bool {
	return l.member.Config.IsKnownHealthy != nil && l.member.Config.IsKnownHealthy(incarnation)
}

// withdrawsResignation reports whether the links of a member work again while its lease runs out (M8).
// Until it has, the leader has not proposed the removal, and may grant again.
func (l *Leader) withdrawsResignation(entry *lease, request *messages.LeaseRequest) bool {
	return entry.removalReason == clustermap.ReasonUnreachable && !request.Health.IsInMinority && entry.renewedAt > l.getExpiryCutoff()
}

// listDiskSpaceChanges returns the reported levels that the map does not yet show (R27).
func (l *Leader) listDiskSpaceChanges() (changes map[clustermap.Incarnation]clustermap.DiskSpace) {
	current := l.getMap()
	if !current.SharesDiskSpace() {
		return nil
	}
	for member := range current.ListStableMembers() {
		if space := l.leases.detector.GetDiskSpace(member.Incarnation); space != member.DiskSpace {
			if changes == nil {
				changes = map[clustermap.Incarnation]clustermap.DiskSpace{}
			}
			changes[member.Incarnation] = space
		}
	}
	return changes
}

// IsOverloaded reports whether the cluster is overloaded (D4).
func (l *Leader) IsOverloaded() bool { return l.leases.detector.IsOverloaded(l.getTableTime()) }

func (l *Leader) compareReports() health.FaultSignals {
	signals := l.leases.detector.CompareReports(l.getTableTime(), l.getLeaseDuration())
	for incarnation := range signals {
		if l.isKnownHealthy(incarnation) {
			signals[incarnation] &^= slowReasons
		}
	}
	if isOverloaded := l.IsOverloaded(); isOverloaded != l.demotions.wasOverloaded {
		l.demotions.wasOverloaded = isOverloaded
		l.member.Logger.Warn("overload of the cluster changed", "is_overloaded", isOverloaded)
	}
	return signals
}

// selectExitedMembers treats each notice as a relinquished lease (M9).
func (l *Leader) selectExitedMembers() {
	for _, incarnation := range l.coordinator.GetExitedMembers() {
		if entry := l.leases.members[incarnation]; entry != nil && !entry.relinquished {
			entry.removalReason, entry.relinquished = clustermap.ReasonExited, true
		}
	}
}

// HandleWatcherNotice passes a notice to the Detector (M14).
func (l *Leader) HandleWatcherNotice(notice *messages.WatcherNotice) {
	if notice.IsHeartbeat {
		l.leases.detector.RecordHeartbeat(notice.Incarnation, notice.IsReceiving, l.getTableTime())
	} else {
		l.leases.detector.RecordStarvation(notice.Incarnation, l.getTableTime())
	}
}
