package member

import (
	"cmp"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// This file tells a process about the absences whose start it has missed (H15).

// requestAbsences follows a grant. It asks the oldest member, which has seen the most.
func (m *Member) requestAbsences() {
	current := m.maps.current
	if m.GetTimeline().HasAllAbsences() || current == nil || len(current.Members) == 0 || current.GetFormatVersion() < messages.AbsenceListFormatVersion {
		return
	}
	oldest := slices.MinFunc(current.Members, func(a, b clustermap.Member) int { return cmp.Compare(a.Incarnation, b.Incarnation) })
	if oldest.Address != m.Config.Address {
		m.Host.Send(oldest.Address, &messages.AbsenceRequest{Epoch: current.Epoch})
	}
}

// HandleAbsenceRequest answers with this node's list of absences.
func (m *Member) HandleAbsenceRequest(fromAddress string, request *messages.AbsenceRequest) {
	if m.maps.current != nil && m.maps.current.Epoch == request.Epoch {
		m.Host.Send(fromAddress, &messages.AbsenceReply{AbsenceList: m.GetTimeline().ListAbsences()})
	}
}

// HandleAbsenceReply takes another member's list of absences.
func (m *Member) HandleAbsenceReply(reply *messages.AbsenceReply) {
	m.timeline.Store(m.GetTimeline().WithAbsences(reply.AbsenceList))
}
