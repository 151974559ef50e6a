package member

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// This file connects a member to its clustertime.Estimate.

// GetTimeReference returns the argument for clock.Instant.WithClusterTime. Tick
// and Receive change it.
func (m *Member) GetTimeReference() clock.Instant { return m.state.time.GetReference() }

// GetGrantDeadline returns the monotonic time from which the latest grant is no longer recent (N9).
// That is the end of its lease, unless an operator has configured a long one.
func (m *Member) GetGrantDeadline() time.Duration { return m.state.grantedAt + m.state.leaseDuration }

// GetTimeStatus returns the node's current view of the clocks.
func (m *Member) GetTimeStatus() clustertime.Status {
	m.Now = m.Host.Now()
	return m.state.time.GetStatus(m.Now)
}

// RequestTimeStep asks the leader to set cluster time to the median of the wall clocks, if that is
// a step of about offset (T8). The caller repeats it until GetTimeStatus shows the step.
func (m *Member) RequestTimeStep(offset time.Duration) {
	if m.discovery.leader.Term != 0 {
		m.Host.Send(m.discovery.leader.Address, &messages.TimeStepRequest{Offset: offset})
	}
}

// IsWallClockSynchronized describes the wall clock of m.Now, which a daemon may have stepped since.
func (m *Member) IsWallClockSynchronized() bool {
	return m.Config.IsWallClockSynchronized != nil && m.Config.IsWallClockSynchronized() && !m.Host.Now().HasJumpedSince(m.Now)
}

// ReadBoot describes the wall clock of m.Now. It repeats a reading during which the process was paused.
func (m *Member) ReadBoot() clustertime.Boot {
	const maxReadDuration = 10 * time.Millisecond
	for m.Config.ReadBootClock != nil {
		before := m.Host.Now()
		bootID, uptime := m.Config.ReadBootClock()
		if m.Host.Now().GetElapsedSince(before) < maxReadDuration {
			return clustertime.Boot{ID: bootID, WallTime: m.Now.Wall + before.GetElapsedSince(m.Now) - uptime}
		}
	}
	return clustertime.Boot{}
}

func (m *Member) buildTimeReport() clustertime.Report {
	report := m.state.time.BuildReport(m.Now)
	if m.coordinator != nil {
		report.IsWallClockSynchronized, report.Boot = m.IsWallClockSynchronized(), m.ReadBoot()
	}
	if report.Estimate == 0 {
		report.Format5Boot = m.BootClock.ReadTime()
	}
	return report
}

// needsPeerTime reports whether the node has an estimate that a jump has put in doubt, and gets no grants (T5).
func (m *Member) needsPeerTime() bool {
	state := &m.state
	return state.time.IsInDoubt() && m.Now.Monotonic-state.grantedAt > state.leaseDuration
}

// adoptPeerTime takes the estimate in an answer to the current poll of M20.
func (m *Member) adoptPeerTime(answer *messages.ContactMessage, completesPoll bool) {
	startedAt := m.state.poll.startedAt
	delay := m.Now.Monotonic - startedAt.Monotonic
	if !m.needsPeerTime() || m.Now.HasJumpedSince(startedAt) || delay >= MaxLeaseScale*m.Config.LeaseDuration {
		return
	}
	m.state.time.AdoptPeerReport(clustertime.Report{Estimate: answer.Estimate, IsSynchronized: answer.IsSynchronized}, m.Now, completesPoll)
}
