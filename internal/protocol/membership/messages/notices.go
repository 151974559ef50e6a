package messages

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/presence"
	"github.com/roamkv/roamkv/internal/model/wire"
)

const (
	absenceRequestKind wire.Kind = 31
	absenceReplyKind   wire.Kind = 32
	// AbsenceListFormatVersion is the first format with these messages.
	AbsenceListFormatVersion = 6
)

// AbsenceRequest asks for the absences in the map of Epoch.
type AbsenceRequest struct{ Epoch uint64 }

// Kind implements wire.Message.
func (*AbsenceRequest) Kind() wire.Kind { return absenceRequestKind }

// Code implements wire.Codable.
func (m *AbsenceRequest) Code(c *wire.Codec) { wire.Uint(c, &m.Epoch) }

// AbsenceReply answers an AbsenceRequest.
type AbsenceReply struct{ presence.AbsenceList }

// Kind implements wire.Message.
func (*AbsenceReply) Kind() wire.Kind { return absenceReplyKind }

// ContactMessage is a query of a contactPoll, or with IsReply its confirmation.
type ContactMessage struct {
	Asker, Witness clustermap.Incarnation
	StartedAt      time.Duration
	IsReply        bool
	// Estimate and IsSynchronized are the witness's, as in a clustertime.Report (T5).
	Estimate       time.Duration
	IsSynchronized bool
}

// Kind implements wire.Message.
func (*ContactMessage) Kind() wire.Kind { return ContactKind }

// Code implements wire.Codable.
func (m *ContactMessage) Code(c *wire.Codec) {
	wire.Uint(c, &m.Asker)
	wire.Uint(c, &m.Witness)
	wire.Int(c, &m.StartedAt)
	wire.Bool(c, &m.IsReply)
	wire.Int(c, &m.Estimate)
	wire.Bool(c, &m.IsSynchronized)
}

// ExitNotice relinquishes the lease of Incarnation, which has been revoked on its host (M13).
type ExitNotice struct {
	Incarnation clustermap.Incarnation
	// Token is its join token, because a cluster that is created again with the same
	// credentials reuses incarnations.
	Token uint64
	// LeaderTerm is the Raft term in which the process leads, or 0.
	LeaderTerm uint64
}

// Kind implements wire.Message.
func (*ExitNotice) Kind() wire.Kind { return exitNoticeKind }

// Code implements wire.Codable.
func (m *ExitNotice) Code(c *wire.Codec) {
	wire.Uint(c, &m.Incarnation)
	wire.Uint(c, &m.Token)
	wire.Uint(c, &m.LeaderTerm)
}

// WatcherNotice comes from a member's exit watcher. It says that the member's process
// runs, although it may not renew (M14).
type WatcherNotice struct {
	Incarnation clustermap.Incarnation
	// IsHeartbeat says that its membership layer runs too. Otherwise other goroutines starve it.
	IsHeartbeat bool
	// IsReceiving says that it receives frames, although a grant is overdue.
	IsReceiving bool
}

// Kind implements wire.Message.
func (*WatcherNotice) Kind() wire.Kind { return watcherNoticeKind }

// Code implements wire.Codable.
func (m *WatcherNotice) Code(c *wire.Codec) {
	wire.Uint(c, &m.Incarnation)
	wire.Bool(c, &m.IsHeartbeat)
	wire.Bool(c, &m.IsReceiving)
}
