package membership

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/health"
)

// This file connects membership to package health: renewals carry the members' reports to
// the leader's Detector, and grants carry its assessment back.

// SetHealth replaces the report that renewals carry. While it says that the node is in a
// minority, the node does not join (M8).
func (l *Layer) SetHealth(report health.Report) { l.member.health = report }

// SetReceiving says whether frames keep arriving. Renewals carry that, and so do heartbeats while a grant is overdue (M14).
func (l *Layer) SetReceiving(isReceiving bool) { l.member.isReceiving = isReceiving }

// GetAssessment returns what the leader said in the latest grant, and the lease duration that paces renewals.
func (l *Layer) GetAssessment() (health.Assessment, time.Duration) {
	return l.member.assessment, l.member.leaseDuration
}

// IsGrantOverdue reports whether this member has missed a grant, or gets only those of old renewals.
// On a slow link those keep arriving while the newer renewals wait in a queue.
func (l *Layer) IsGrantOverdue() bool {
	m, now := &l.member, l.now.Monotonic
	interval := m.leaseDuration / renewalsPerLease
	return m.incarnation != 0 && (now-m.grantedAt > 2*interval || now-m.answeredAt > 3*interval)
}

// UpdateLeaderRelay asks findRelay for a member through which the leader's address answers, and renews
// through a new one at once. The lease could end before both ends have switched their paths (M15).
func (l *Layer) UpdateLeaderRelay(findRelay func(address string) string) {
	m, relay := &l.member, findRelay(l.discovery.leader.Address)
	if relay != "" && relay != m.testedRelay {
		l.expediteRenewal()
	}
	m.testedRelay = relay
}

// IsCoordinator reports whether the registry lists name.
func (l *Layer) IsCoordinator(name string) bool {
	return l.discovery.registry.Coordinators.findByName(name) != nil
}

// ExpectsAnswer reports whether a silence after message suggests a broken link (M15).
func ExpectsAnswer(message wire.Message) bool {
	kind := message.Kind()
	return kind == joinRequestKind || kind == leaseRequestKind || kind == coordinatorKind || kind == mapRequestKind
}

// IsAnnouncement reports whether message is the leader's own, which it sends unasked. That does not
// show that the leader receives this node's frames (M15).
func IsAnnouncement(fromAddress string, message wire.Message) bool {
	announcement, isDiscovery := message.(*discoveryMessage)
	return isDiscovery && announcement.Leader.Address == fromAddress
}

func (l *Layer) buildHealthReport() health.Report {
	report := l.member.health
	report.IsDiskFailed = !l.hasWorkingDisk()
	return report
}

// recordHealth must precede the update of entry.time, which has the member's newest grant so far.
func (d *leader) recordHealth(entry *lease, request *leaseRequest) {
	d.leases.detector.RecordRenewal(request.Incarnation, health.Renewal{
		Report:      request.Health,
		HasNewGrant: entry.time.NewestGrant.Precedes(request.Time.NewestGrant),
		HasWatcher:  d.coordinator.heartbeats.hasWatcher(request.Incarnation, d.layer.now.Monotonic),
		IsReceiving: request.IsReceiving,
	}, d.getTableTime(), d.getLeaseDuration())
}

// selectFailedMembers stops granting to the members that the Detector has given up (M3, M8).
func (d *leader) selectFailedMembers() {
	now := d.getTableTime()
	isLeaving := func(incarnation clustermap.Incarnation) bool { return d.leases.members[incarnation].removalReason != 0 }
	for _, failure := range d.leases.detector.ListFailures(now, now-d.getExpiryCutoff(), isLeaving) {
		entry := d.leases.members[failure.Incarnation]
		entry.removalReason, entry.hasFailedWithOthers = failure.Reason, failure.IsWidespread
	}
}

func (d *leader) isOverloaded() bool { return d.leases.detector.IsOverloaded(d.getTableTime()) }

func (d *leader) compareReports() health.FaultSignals {
	signals := d.leases.detector.CompareReports(d.getTableTime(), d.getLeaseDuration())
	if isOverloaded := d.isOverloaded(); isOverloaded != d.demotions.wasOverloaded {
		d.demotions.wasOverloaded = isOverloaded
		d.layer.logger.Warn("overload of the cluster changed", "is_overloaded", isOverloaded)
	}
	return signals
}
