package membership

import (
	"cmp"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/presence"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file tells a process about the absences whose start it has missed (H15).

const (
	absenceRequestKind wire.Kind = 31
	absenceReplyKind   wire.Kind = 32
	// absenceListFormatVersion is the first format with these messages.
	absenceListFormatVersion = 6
)

// absenceRequest asks for the absences in the map of Epoch.
type absenceRequest struct{ Epoch uint64 }

func (*absenceRequest) Kind() wire.Kind      { return absenceRequestKind }
func (m *absenceRequest) Code(c *wire.Codec) { wire.Uint(c, &m.Epoch) }

type absenceReply struct{ presence.AbsenceList }

func (*absenceReply) Kind() wire.Kind { return absenceReplyKind }

// requestAbsences follows a grant. It asks the oldest member, which has seen the most.
func (l *Layer) requestAbsences() {
	current := l.maps.current
	if l.GetTimeline().HasAllAbsences() || current == nil || len(current.Members) == 0 || current.GetFormatVersion() < absenceListFormatVersion {
		return
	}
	oldest := slices.MinFunc(current.Members, func(a, b clustermap.Member) int { return cmp.Compare(a.Incarnation, b.Incarnation) })
	if oldest.Address != l.config.Address {
		l.host.Send(oldest.Address, &absenceRequest{Epoch: current.Epoch})
	}
}

func (l *Layer) handleAbsenceRequest(fromAddress string, request *absenceRequest) {
	if l.maps.current != nil && l.maps.current.Epoch == request.Epoch {
		l.host.Send(fromAddress, &absenceReply{l.GetTimeline().ListAbsences()})
	}
}

func (l *Layer) handleAbsenceReply(reply *absenceReply) {
	l.timeline.Store(l.GetTimeline().WithAbsences(reply.AbsenceList))
}
