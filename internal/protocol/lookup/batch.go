package lookup

import (
	"encoding/binary"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file has the operations that travel to the owner of their record (O10).

// Call is one request inside a batch.
type Call struct {
	Operations []record.Operation
	RequestID  string
	// Fenced is set if the request's token is not current. Such a call only
	// retrieves an earlier result of RequestID, or records the refusal.
	Fenced bool
	// Token is that of the request, or 0 without a RequestID.
	Token uint64
	// FirstSeenAt is when a node of the previous release first received a RequestID without a time. Only format 5 has it.
	FirstSeenAt int64
	// ReleasedToken, if not 0, makes the call a release (H10), which is alone in its batch.
	ReleasedToken uint64
	IsAbandoned   bool
	Acknowledged  clientapi.EventID
	Detached      Detachment
	// MaxResultBytes, if not 0, limits the values of the results (B17). Format 5 lacks it.
	MaxResultBytes int
	// IsDescribe asks for the record's state for the change feed, which replaces the Outcome (F4). Format 5 lacks it.
	IsDescribe bool
	// Unconfirmed is that of owner.Describe. It needs format 7.
	Unconfirmed versioned.Version
}

// Code implements wire.Codable.
func (m *Call) Code(c *wire.Codec) {
	wire.Slice(c, &m.Operations, wire.Struct)
	wire.String(c, &m.RequestID)
	wire.Bool(c, &m.Fenced)
	if m.RequestID != "" {
		if wire.Uint(c, &m.Token); c.Version() < 6 {
			wire.Int(c, &m.FirstSeenAt)
		}
	}
	if wire.Uint(c, &m.ReleasedToken); m.ReleasedToken != 0 {
		wire.Bool(c, &m.IsAbandoned)
	}
	m.Acknowledged.Code(c)
	if m.Detached.Code(c); c.Version() >= 6 {
		wire.Int(c, &m.MaxResultBytes)
		wire.Bool(c, &m.IsDescribe)
	}
	if m.IsDescribe && c.Version() >= wire.Format7 {
		m.Unconfirmed.Code(c)
	}
}

// IsRepeatable reports whether the call may run more than once.
func (m *Call) IsRepeatable() bool {
	return m.RequestID == "" && m.ReleasedToken == 0 && m.Acknowledged.Token == 0 && record.AreReadOnly(m.Operations)
}

// Batch is the calls that an origin forwards together (O10). An origin has one
// batch in flight for a key, and retries it unchanged.
type Batch struct {
	// ID rises with every batch of the origin for the key.
	ID uint64
	// CreatedAt, in Unix milliseconds, is compared with the record's floor (O13).
	CreatedAt int64
	Calls     []Call
	// MayMove lets the owner offer the record instead of running the batch.
	MayMove     bool
	ConfirmRead bool
	Turn        clientapi.Turn
}

// Code implements wire.Codable.
func (m *Batch) Code(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	wire.Int(c, &m.CreatedAt)
	if c.Version() < 6 {
		wire.Uint(c, new(uint64)) // always 0
	}
	wire.Slice(c, &m.Calls, wire.Struct)
	wire.Bool(c, &m.MayMove)
	wire.Bool(c, &m.ConfirmRead)
	wire.Uint(c, &m.Turn)
}

// IsRepeatable reports whether every call may run more than once.
func (m *Batch) IsRepeatable() bool {
	for index := range m.Calls {
		if !m.Calls[index].IsRepeatable() {
			return false
		}
	}
	return true
}

// ForwardedBatch goes from the home to the owner (O10).
type ForwardedBatch struct {
	Claim   Claim
	Attempt Attempt
	// Serial rises with every forwarded batch that the home sends for a partition (S2).
	Serial uint64
	Batch  Batch
}

// Kind implements wire.Message.
func (*ForwardedBatch) Kind() wire.Kind { return KindForwardedBatch }

// Code implements wire.Codable.
func (m *ForwardedBatch) Code(c *wire.Codec) {
	m.Claim.Code(c)
	m.Attempt.Code(c)
	wire.Uint(c, &m.Serial)
	m.Batch.Code(c)
}

// Detachment asks a record's owner to detach one token, and no other.
type Detachment struct {
	Token uint64
	// IsDiscarded is set if no client will receive Token (H21).
	IsDiscarded bool
	// IsUndelivered is set if the handle has ended before its reply was sent, so that a discard may follow.
	IsUndelivered bool
	// Inherited, which package session encodes, lets a discard take effect after Token has been replaced (H25).
	Inherited string
}

// Code implements wire.Codable.
func (d *Detachment) Code(c *wire.Codec) {
	if wire.Uint(c, &d.Token); d.Token == 0 {
		return
	}
	if wire.Bool(c, &d.IsDiscarded); c.Version() < 6 {
		d.codeUnsentReply(c)
	}
	if wire.Bool(c, &d.IsUndelivered); c.Version() >= 6 {
		wire.String(c, &d.Inherited)
	}
}

// codeUnsentReply codes the flag by which format 5 tells an unsent reply from a failed acquire.
func (d *Detachment) codeUnsentReply(c *wire.Codec) {
	isUnsent := false
	if wire.Bool(c, &isUnsent); isUnsent {
		d.IsDiscarded = true
	}
}

// PeekForwardedKey returns the key of frame, as a part of it, if that is a ForwardedBatch.
func PeekForwardedKey(frame []byte) (key []byte, isForwarded bool) {
	if len(frame) == 0 || wire.Kind(frame[0]) != KindForwardedBatch {
		return nil, false
	}
	_, body, err := wire.SplitFrame(frame)
	length, lengthBytes := binary.Uvarint(body)
	if err != nil || lengthBytes <= 0 || length > uint64(len(body)-lengthBytes) {
		return nil, false
	}
	return body[lengthBytes:][:length], true
}
