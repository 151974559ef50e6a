package membership

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
)

// This file connects a member to its clustertime.Estimate.

// timeStepRequest is an operator's request to set cluster time to the median of
// the wall clocks (T8). It has no reply.
type timeStepRequest struct {
	// Offset is the step that the operator approved. It keeps a delayed request
	// from causing another.
	Offset time.Duration
}

func (*timeStepRequest) Kind() wire.Kind { return timeStepRequestKind }

func (m *timeStepRequest) Code(c *wire.Codec) { wire.Int(c, &m.Offset) }

// GetTimeReference returns the argument for clock.Instant.WithClusterTime. Tick
// and Receive change it.
func (l *Layer) GetTimeReference() clock.Instant { return l.member.time.GetReference() }

// GetGrantDeadline returns the monotonic time from which the latest grant is no longer recent (N9).
// That is the end of its lease, unless an operator has configured a long one.
func (l *Layer) GetGrantDeadline() time.Duration { return l.member.grantedAt + l.member.leaseDuration }

// GetTimeStatus returns the node's current view of the clocks.
func (l *Layer) GetTimeStatus() clustertime.Status {
	l.now = l.host.Now()
	return l.member.time.GetStatus(l.now)
}

// RequestTimeStep asks the leader to set cluster time to the median of the wall clocks, if that is
// a step of about offset (T8). The caller repeats it until GetTimeStatus shows the step.
func (l *Layer) RequestTimeStep(offset time.Duration) {
	if l.discovery.leader.Term != 0 {
		l.host.Send(l.discovery.leader.Address, &timeStepRequest{offset})
	}
}

// isWallClockSynchronized describes the wall clock of l.now, which a daemon may have stepped since.
func (l *Layer) isWallClockSynchronized() bool {
	return l.config.IsWallClockSynchronized != nil && l.config.IsWallClockSynchronized() && !l.host.Now().HasJumpedSince(l.now)
}

func (l *Layer) buildTimeReport() clustertime.Report {
	report := l.member.time.BuildReport(l.now)
	report.IsWallClockSynchronized = l.coordinator != nil && l.isWallClockSynchronized()
	return report
}

// needsPeerTime reports whether the node has an estimate that a jump has put in doubt, and gets no grants (T5).
func (l *Layer) needsPeerTime() bool {
	m := &l.member
	return m.time.IsInDoubt() && l.now.Monotonic-m.grantedAt > m.leaseDuration
}

// adoptPeerTime takes the estimate in an answer to the current poll of M20.
func (l *Layer) adoptPeerTime(answer *contactMessage, completesPoll bool) {
	startedAt := l.member.poll.startedAt
	delay := l.now.Monotonic - startedAt.Monotonic
	if !l.needsPeerTime() || l.now.HasJumpedSince(startedAt) || delay >= maxLeaseScale*l.config.LeaseDuration {
		return
	}
	l.member.time.AdoptPeerReport(clustertime.Report{Estimate: answer.Estimate, IsSynchronized: answer.IsSynchronized}, l.now, completesPoll)
}
