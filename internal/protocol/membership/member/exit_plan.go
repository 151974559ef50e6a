package member

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// ExitPlan is what the node's exit watcher does when the process exits: it revokes
// the lease of Incarnation, and then sends the frame Notice to Coordinators (M13).
type ExitPlan struct {
	Incarnation  clustermap.Incarnation
	Notice       []byte
	Coordinators []string
	MemberCount  int
	// StarvationNotice is the frame that it repeats while the node is starved (M14).
	StarvationNotice []byte
	// Heartbeat is the frame that it repeats while the node ticks.
	Heartbeat []byte
	// NoticeSpacing is the least time between two of those frames. 0 allows one at each poll.
	NoticeSpacing time.Duration
}

// noticesPerLease notices of a large cluster's watcher keep an excuse from lapsing (M16). Each goes to every
// coordinator, and all watchers send them while the leader is late, so more would delay it or its successor.
const noticesPerLease = 4

// exitPlanInputs changes whenever the watcher needs a new ExitPlan.
type exitPlanInputs struct {
	notice        messages.ExitNotice
	registryIndex uint64
	formatVersion uint32
	isReceiving   bool
	noticeSpacing time.Duration
}

// TakeExitPlan returns the plan of this member if it has changed since the last call.
func (m *Member) TakeExitPlan() (plan ExitPlan, hasChanged bool) {
	inputs := exitPlanInputs{m.BuildExitNotice(), m.discovery.registry.Index, m.maps.current.GetFormatVersion(), m.state.isReceiving && m.IsGrantOverdue(), 0}
	if m.maps.current.GetSizeFactor() > 1 {
		inputs.noticeSpacing = m.state.leaseDuration / noticesPerLease
	}
	if m.IsCoordinating() {
		inputs.notice.LeaderTerm = m.coordinator.GetLeaderTerm()
	}
	if m.maps.self == 0 || inputs == m.exitPlanInputs {
		return plan, false
	}
	m.exitPlanInputs = inputs
	plan = ExitPlan{Incarnation: m.maps.self, MemberCount: len(m.maps.current.Members), NoticeSpacing: inputs.noticeSpacing}
	plan.StarvationNotice = wire.AppendFrame(nil, wire.Header{Version: inputs.formatVersion}, &messages.WatcherNotice{Incarnation: m.maps.self})
	heartbeat := &messages.WatcherNotice{Incarnation: m.maps.self, IsHeartbeat: true, IsReceiving: inputs.isReceiving}
	plan.Heartbeat = wire.AppendFrame(nil, wire.Header{Version: inputs.formatVersion}, heartbeat)
	plan.Notice = wire.AppendFrame(nil, wire.Header{Version: inputs.formatVersion}, new(inputs.notice))
	for _, entry := range m.discovery.registry.Coordinators {
		if address := m.ResolveAddress(&entry); address != "" && address != m.Config.Address {
			plan.Coordinators = append(plan.Coordinators, address)
		}
	}
	return plan, true
}

// BuildExitNotice returns the notice that relinquishes this member's lease (M13).
func (m *Member) BuildExitNotice() messages.ExitNotice {
	return messages.ExitNotice{Incarnation: m.maps.self, Token: m.state.token}
}

// ReportRevocation precedes a due renewal with an exit notice. Call it before each Tick
// while the watcher has revoked this member's lease, since its own notice may be lost.
// The answer to the renewal tells the member of its expulsion.
func (m *Member) ReportRevocation() {
	if m.Host.Now().Monotonic >= m.state.nextRequestAt {
		m.Host.Send(m.discovery.leader.Address, new(m.BuildExitNotice()))
	}
}
