package ownerlog

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// The kinds of messages. The first three are for a Holder.
const (
	KindAppend = wire.FirstOwnerLogKind + iota
	KindCopyRequest
	KindCopyReply
	KindAppendReply
	KindTailReport
	KindTailReply
	KindBarrierRequest
	KindBarrierReply
)

// IsHolderKind reports whether a message of kind is for the Holder.
func IsHolderKind(kind wire.Kind) bool { return KindAppend <= kind && kind <= KindCopyReply }

// NewMessage returns an empty message of kind, or nil if the kind is unknown.
func NewMessage(kind wire.Kind) wire.Message {
	switch kind {
	case KindAppend:
		return new(Append)
	case KindCopyRequest:
		return new(CopyRequest)
	case KindCopyReply:
		return new(CopyReply)
	case KindAppendReply:
		return new(AppendReply)
	case KindTailReport:
		return new(TailReport)
	case KindTailReply:
		return new(TailReply)
	case KindBarrierRequest:
		return new(BarrierRequest)
	case KindBarrierReply:
		return new(BarrierReply)
	}
	return nil
}

// Batch is the unit of a log. Holders store it without decoding it.
type Batch struct {
	// Position rises with each batch of an owner, across its logs.
	Position uint64
	// Payload is a series of encoded entries, and may be empty.
	Payload string
}

// Code implements wire.Codable.
func (b *Batch) Code(c *wire.Codec) {
	wire.Uint(c, &b.Position)
	wire.Payload(c, &b.Payload)
}

// Append asks a holder to store a batch (L3). It is never retransmitted.
type Append struct {
	Log clustermap.LogID
	// Start is the position before which all entries are obsolete (L4).
	Start uint64
	Batch Batch
}

// Kind implements wire.Message.
func (*Append) Kind() wire.Kind { return KindAppend }

// Code implements wire.Codable.
func (m *Append) Code(c *wire.Codec) {
	m.Log.Code(c)
	wire.Uint(c, &m.Start)
	m.Batch.Code(c)
}

// AppendReply acknowledges the batches at Positions.
type AppendReply struct {
	Log       clustermap.LogID
	Positions []uint64
	// SyncedStart is the start position on the holder's disk (L14).
	SyncedStart uint64
}

// Kind implements wire.Message.
func (*AppendReply) Kind() wire.Kind { return KindAppendReply }

// Code implements wire.Codable.
func (m *AppendReply) Code(c *wire.Codec) {
	m.Log.Code(c)
	wire.Slice(c, &m.Positions, wire.Uint)
	wire.Uint(c, &m.SyncedStart)
}

// CopyRequest asks another holder's node for its batches of a sealed log, from Position on (L8).
type CopyRequest struct {
	Log      clustermap.LogID
	Position uint64
}

// Kind implements wire.Message.
func (*CopyRequest) Kind() wire.Kind { return KindCopyRequest }

// Code implements wire.Codable.
func (m *CopyRequest) Code(c *wire.Codec) {
	m.Log.Code(c)
	wire.Uint(c, &m.Position)
}

// CopyReply answers the request that it repeats with one page.
type CopyReply struct {
	CopyRequest
	State   CopyState
	Start   uint64
	Batches []Batch
	IsLast  bool
}

// Kind implements wire.Message.
func (*CopyReply) Kind() wire.Kind { return KindCopyReply }

// Code implements wire.Codable.
func (m *CopyReply) Code(c *wire.Codec) {
	m.CopyRequest.Code(c)
	wire.Uint(c, &m.State)
	wire.Uint(c, &m.Start)
	wire.Slice(c, &m.Batches, wire.Struct)
	wire.Bool(c, &m.IsLast)
	if !m.IsLast && len(m.Batches) == 0 {
		c.Fail("page of a log has no batches, and is not the last")
	}
}

// TailReport gives a home one page of the tail of a sealed log (L9).
type TailReport struct {
	TailReply
	Records []TailRecord
	// Partitions lists those whose records are all in this page or in acknowledged ones.
	Partitions []clustermap.PartitionID
}

// TailRecord has the encoded entries of one key, oldest first.
type TailRecord struct{ Key, Payload string }

// Kind implements wire.Message.
func (*TailReport) Kind() wire.Kind { return KindTailReport }

// Code implements wire.Codable.
func (m *TailReport) Code(c *wire.Codec) {
	m.TailReply.Code(c)
	wire.Slice(c, &m.Records, func(c *wire.Codec, record *TailRecord) {
		wire.String(c, &record.Key)
		wire.String(c, &record.Payload)
	})
	wire.Slice(c, &m.Partitions, wire.Uint)
}

// TailReply acknowledges a TailReport.
type TailReply struct {
	Log  clustermap.LogID
	Page uint64
}

// Kind implements wire.Message.
func (*TailReply) Kind() wire.Kind { return KindTailReply }

// Code implements wire.Codable.
func (m *TailReply) Code(c *wire.Codec) {
	m.Log.Code(c)
	wire.Uint(c, &m.Page)
}

// BarrierRequest asks a member whether its batches before End have reached Goal.
type BarrierRequest struct {
	ID   uint64
	Goal BarrierGoal
	// End is 0 in the first request. The reply sets it, so the member keeps no state.
	End uint64
}

// Kind implements wire.Message.
func (*BarrierRequest) Kind() wire.Kind { return KindBarrierRequest }

// Code implements wire.Codable.
func (m *BarrierRequest) Code(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	wire.Uint(c, &m.Goal)
	wire.Uint(c, &m.End)
}

// BarrierReply answers the request that it repeats.
type BarrierReply struct {
	BarrierRequest
	IsReached bool
	// ReachedPartitions may list some for which the goal is reached although IsReached is false.
	ReachedPartitions clustermap.PartitionSet
}

// Kind implements wire.Message.
func (*BarrierReply) Kind() wire.Kind { return KindBarrierReply }

// Code implements wire.Codable.
func (m *BarrierReply) Code(c *wire.Codec) {
	m.BarrierRequest.Code(c)
	wire.Bool(c, &m.IsReached)
	wire.String(c, &m.ReachedPartitions)
}
