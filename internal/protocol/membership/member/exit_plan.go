package member

import (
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
}

// exitPlanInputs changes whenever the watcher needs a new ExitPlan.
type exitPlanInputs struct {
	notice        messages.ExitNotice
	registryIndex uint64
	formatVersion uint32
	isReceiving   bool
}

// TakeExitPlan returns the plan of this member if it has changed since the last call.
func (m *Member) TakeExitPlan() (plan ExitPlan, hasChanged bool) {
	inputs := exitPlanInputs{m.BuildExitNotice(), m.discovery.registry.Index, m.maps.current.GetFormatVersion(), m.state.isReceiving && m.IsGrantOverdue()}
	if m.IsCoordinating() {
		inputs.notice.LeaderTerm = m.coordinator.GetLeaderTerm()
	}
	if m.maps.self == 0 || inputs == m.exitPlanInputs {
		return plan, false
	}
	m.exitPlanInputs = inputs
	plan = ExitPlan{Incarnation: m.maps.self, MemberCount: len(m.maps.current.Members)}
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
