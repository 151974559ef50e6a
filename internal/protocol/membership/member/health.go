package member

import (
	"time"

	"github.com/roamkv/roamkv/internal/protocol/health"
)

// This file connects membership to package health: renewals carry the members' reports to
// the leader's Detector, and grants carry its assessment back.

// SetHealth replaces the report that renewals carry. While it says that the node is in a
// minority, the node does not join (M8).
func (m *Member) SetHealth(report health.Report) {
	if report.IsSyncOverdue != m.state.health.IsSyncOverdue || report.DiskSpace != m.state.health.DiskSpace {
		m.expediteRenewal()
	}
	m.state.health = report
}

// SetReceiving says whether frames keep arriving. Renewals carry that, and so do heartbeats while a grant is overdue (M14).
func (m *Member) SetReceiving(isReceiving bool) { m.state.isReceiving = isReceiving }

// GetAssessment returns what the leader said in the latest grant, and the lease duration that paces renewals.
func (m *Member) GetAssessment() (health.Assessment, time.Duration) {
	return m.state.assessment, m.state.leaseDuration
}

// IsGrantOverdue reports whether this member has missed a grant, or gets only those of old renewals.
// On a slow link those keep arriving while the newer renewals wait in a queue.
func (m *Member) IsGrantOverdue() bool {
	state, now := &m.state, m.Now.Monotonic
	interval := state.leaseDuration / RenewalsPerLease
	return state.incarnation != 0 && (now-state.grantedAt > 2*interval || now-state.answeredAt > 3*interval)
}

// UpdateLeaderRelay asks findRelay for a member through which the leader's address answers, and renews
// through a new one at once. The lease could end before both ends have switched their paths (M15).
func (m *Member) UpdateLeaderRelay(findRelay func(address string) string) {
	state, relay := &m.state, findRelay(m.discovery.leader.Address)
	if relay != "" && relay != state.testedRelay {
		m.expediteRenewal()
	}
	state.testedRelay = relay
}

// IsCoordinator reports whether the registry lists name.
func (m *Member) IsCoordinator(name string) bool {
	return m.discovery.registry.Coordinators.FindByName(name) != nil
}

func (m *Member) buildHealthReport() health.Report {
	report := m.state.health
	report.IsDiskFailed = !m.HasWorkingDisk()
	return report
}
