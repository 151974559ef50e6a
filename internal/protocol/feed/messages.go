package feed

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// The kinds of messages. Only format 6 has them.
const (
	KindCloseRequest = wire.FirstFeedKind + iota
	KindSurveyRequest
	KindReply
)

// NewMessage returns an empty message of kind, or nil if the kind is unknown.
func NewMessage(kind wire.Kind) wire.Message {
	switch kind {
	case KindCloseRequest:
		return new(CloseRequest)
	case KindSurveyRequest:
		return new(SurveyRequest)
	case KindReply:
		return new(Reply)
	}
	return nil
}

// CloseRequest asks a member to give its later writes a time after Time (F2).
// Its Reply is pending while a write up to that time is in flight.
type CloseRequest struct {
	ID   uint64
	Time int64
	// ResetEpoch is the sender's Settings.FeedResetEpoch. Under a later one, Time may be in the future (F7).
	ResetEpoch uint64
}

// maxCloseLead is by how much the nodes' estimates of cluster time may differ.
const maxCloseLead = 5 * time.Second

// IsFarAhead reports whether a member whose clocks read now must leave m pending. Every round
// would otherwise return its later writes, until cluster time had reached m.Time (F2).
func (m *CloseRequest) IsFarAhead(now clock.Instant) bool {
	return now.IsSynchronized() && clustermap.ToClusterTime(m.Time) > (now.Cluster+maxCloseLead).Milliseconds()
}

// Kind implements wire.Message.
func (*CloseRequest) Kind() wire.Kind { return KindCloseRequest }

// Code implements wire.Codable.
func (m *CloseRequest) Code(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	wire.Int(c, &m.Time)
	wire.Uint(c, &m.ResetEpoch)
}

// SurveyRequest asks a voter which of Partitions have no write after the time After (F5).
type SurveyRequest struct {
	ID         uint64
	Partitions Range
	After      int64
}

// Kind implements wire.Message.
func (*SurveyRequest) Kind() wire.Kind { return KindSurveyRequest }

// Code implements wire.Codable.
func (m *SurveyRequest) Code(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	m.Partitions.Code(c)
	wire.Int(c, &m.After)
}

// Reply answers a CloseRequest or a SurveyRequest.
type Reply struct {
	ID uint64
	// IsPending asks for a repeat of a CloseRequest.
	IsPending bool
	// Unchanged answers a SurveyRequest.
	Unchanged clustermap.PartitionSet
}

// Kind implements wire.Message.
func (*Reply) Kind() wire.Kind { return KindReply }

// Code implements wire.Codable.
func (m *Reply) Code(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	wire.Bool(c, &m.IsPending)
	wire.String(c, &m.Unchanged)
}
