package member

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// This file tells a process about the absences whose start it has missed (H15).

// maxSkippedGrants limits the interval between two requests for the absences.
const maxSkippedGrants = 5 * RenewalsPerLease

// absenceBackoff counts in grants. A list takes long to build, and a late one is useless,
// so requests at a constant rate would keep a source that has once fallen behind saturated.
type absenceBackoff struct{ requestCount, remainingSkips int }

// requestAbsences follows a grant.
func (m *Member) requestAbsences() {
	current, backoff := m.maps.current, &m.absenceBackoff
	switch {
	case m.GetTimeline().HasAllAbsences():
		*backoff = absenceBackoff{}
	case backoff.remainingSkips > 0:
		backoff.remainingSkips--
	case current != nil && current.GetFormatVersion() >= messages.AbsenceListFormatVersion:
		if source := m.findAbsenceSource(); source != nil {
			m.Host.Send(source.Address, &messages.AbsenceRequest{Epoch: current.Epoch})
			*backoff = absenceBackoff{backoff.requestCount + 1, min(backoff.requestCount, maxSkippedGrants)}
		}
	}
}

// findAbsenceSource returns this member's parent in a tree whose root is the oldest member, which has seen
// the most. Only stable members are parents, except for the root. It returns nil for the root, and outside the map.
func (m *Member) findAbsenceSource() *clustermap.Member {
	members := m.maps.current.Members
	index := slices.IndexFunc(members, func(member clustermap.Member) bool { return member.Incarnation == m.maps.self })
	if index <= 0 {
		return nil
	}
	parentIndex := (index - 1) / m.Config.FanOut
	for parentIndex > 0 && !members[parentIndex].IsStable() {
		parentIndex--
	}
	return &members[parentIndex]
}

// HandleAbsenceRequest answers with this node's list of absences, unless it still awaits that of its own source.
func (m *Member) HandleAbsenceRequest(fromAddress string, request *messages.AbsenceRequest) {
	if m.maps.current != nil && m.maps.current.Epoch == request.Epoch && (m.GetTimeline().HasAllAbsences() || m.findAbsenceSource() == nil) {
		m.Host.Send(fromAddress, &messages.AbsenceReply{AbsenceList: m.GetTimeline().ListAbsences()})
	}
}

// HandleAbsenceReply takes another member's list of absences.
func (m *Member) HandleAbsenceReply(reply *messages.AbsenceReply) {
	m.timeline.Store(m.GetTimeline().WithAbsences(reply.AbsenceList))
}
