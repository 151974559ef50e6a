// Package lookup defines the messages between the origin, the home and the owner of a record,
// and when they are retransmitted. docs/protocol/ownership.md has their rules.
package lookup

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// The kinds of the messages.
const (
	KindRequest = wire.FirstOwnershipKind + iota
	KindTransfer
	KindHandover
	KindTransferAnswer
	KindForwardedBatch
	KindAnswer
	KindReport
	KindReportAck
	KindAudit
	KindDisown
)

// NewMessage returns an empty message of the given kind, or nil if the kind is
// not this package's.
func NewMessage(kind wire.Kind) wire.Message {
	switch kind {
	case KindRequest:
		return new(Request)
	case KindTransfer:
		return new(Transfer)
	case KindHandover:
		return new(Handover)
	case KindTransferAnswer:
		return new(TransferAnswer)
	case KindForwardedBatch:
		return new(ForwardedBatch)
	case KindAnswer:
		return new(Answer)
	case KindReport:
		return new(Report)
	case KindReportAck:
		return new(ReportAck)
	case KindAudit:
		return new(Audit)
	case KindReclaim:
		return new(Reclaim)
	case KindReclaimAnswer:
		return new(ReclaimAnswer)
	case KindDisown:
		return new(Disown)
	}
	return nil
}

// Purpose says what a lookup asks for.
type Purpose uint8

// The purposes.
const (
	PurposeAcquire Purpose = iota // move the record and fence its handle
	PurposeMove                   // move the record if the owner offered it
	PurposeForward                // run a batch at the owner
	PurposeLocate                 // name the owner
)

// Request goes from an origin to the home, and begins an attempt.
type Request struct {
	Key     string
	Purpose Purpose
	// ID rises with every lookup that the origin sends for a partition (S2).
	ID   uint64
	Term uint64
	// Timeout is how long the origin will wait for this attempt.
	Timeout    time.Duration
	Generation uint64
	Condition  clientapi.Condition
	// ArrivalCutoff lets the owner refuse an acquire that may have been abandoned (H24).
	ArrivalCutoff int64
	Batch         Batch
	// IsRepeat is set if an earlier attempt of Batch may still be queued at the owner (B5).
	IsRepeat bool
}

// Kind implements wire.Message.
func (*Request) Kind() wire.Kind { return KindRequest }

// Code implements wire.Codable.
func (m *Request) Code(c *wire.Codec) {
	wire.String(c, &m.Key)
	wire.Uint(c, &m.Purpose)
	wire.Uint(c, &m.ID)
	wire.Uint(c, &m.Term)
	wire.Int(c, &m.Timeout)
	wire.Uint(c, &m.Generation)
	m.Condition.Code(c)
	if m.Purpose == PurposeAcquire && c.Version() >= 6 {
		wire.Int(c, &m.ArrivalCutoff)
	}
	if m.Purpose == PurposeForward {
		m.Batch.Code(c)
	}
	if m.Purpose == PurposeForward && c.Version() >= 6 {
		wire.Bool(c, &m.IsRepeat)
	}
	if m.Purpose > PurposeLocate {
		c.Fail("lookup has purpose %d", m.Purpose)
	}
}

// Attempt identifies a lookup in the messages that follow from it.
type Attempt struct {
	Origin clustermap.Incarnation
	ID     uint64
	// Hops counts the messages of the attempt, this one included.
	Hops uint8
}

// Code implements wire.Codable.
func (a *Attempt) Code(c *wire.Codec) {
	wire.Uint(c, &a.Origin)
	wire.Uint(c, &a.ID)
	wire.Uint(c, &a.Hops)
}

// AddHop returns a for the next message.
func (a Attempt) AddHop() Attempt {
	a.Hops++
	return a
}

// Claim is what the directory knows of one ownership.
type Claim struct {
	Key      string
	Sequence uint64
	// LookupID is the id under which the owner was named, or 0 if it reported
	// the record in a rebuild.
	LookupID uint64
}

// Code implements wire.Codable.
func (m *Claim) Code(c *wire.Codec) {
	wire.String(c, &m.Key)
	wire.Uint(c, &m.Sequence)
	wire.Uint(c, &m.LookupID)
}

// Transfer goes from the home to the owner, and asks it to hand over (O2).
type Transfer struct {
	Claim         Claim
	Attempt       Attempt
	Purpose       Purpose
	NewSequence   uint64
	Generation    uint64
	Condition     clientapi.Condition
	ArrivalCutoff int64
}

// Kind implements wire.Message.
func (*Transfer) Kind() wire.Kind { return KindTransfer }

// Code implements wire.Codable.
func (m *Transfer) Code(c *wire.Codec) {
	m.Claim.Code(c)
	m.Attempt.Code(c)
	wire.Uint(c, &m.Purpose)
	wire.Uint(c, &m.NewSequence)
	wire.Uint(c, &m.Generation)
	if m.Condition.Code(c); c.Version() >= 6 {
		wire.Int(c, &m.ArrivalCutoff)
	}
}

// Handover goes from the owner to the origin, with the committed record (O2).
type Handover struct {
	Key      string
	Attempt  Attempt
	Sequence uint64
	Copy     versioned.Copy
	// RecentMoves is the damping state (O12).
	RecentMoves uint32
	// If the sender has a handle, IsUndelivered is set while its reply is unsent, and IsDelivered after that (H25).
	IsUndelivered, IsDelivered bool
}

// Kind implements wire.Message.
func (*Handover) Kind() wire.Kind { return KindHandover }

// Code implements wire.Codable.
func (m *Handover) Code(c *wire.Codec) {
	wire.String(c, &m.Key)
	m.Attempt.Code(c)
	wire.Uint(c, &m.Sequence)
	m.Copy.Code(c)
	wire.Uint(c, &m.RecentMoves)
	if wire.Bool(c, &m.IsUndelivered); c.Version() >= 6 {
		wire.Bool(c, &m.IsDelivered)
	}
}

// TransferResult is how an owner ends a transfer.
type TransferResult uint8

// The results of a transfer.
const (
	TransferHandedOver TransferResult = iota // released, and a handover was sent
	TransferReleased                         // released without a handover
	TransferRefused
)

// TransferAnswer goes from the owner to the home.
type TransferAnswer struct {
	Key         string
	NewSequence uint64
	Result      TransferResult
	Refusal     Refusal
	Hops        uint8
}

// Kind implements wire.Message.
func (*TransferAnswer) Kind() wire.Kind { return KindTransferAnswer }

// Code implements wire.Codable.
func (m *TransferAnswer) Code(c *wire.Codec) {
	wire.String(c, &m.Key)
	wire.Uint(c, &m.NewSequence)
	wire.Uint(c, &m.Result)
	m.Refusal.Code(c)
	wire.Uint(c, &m.Hops)
	if m.Result > TransferRefused {
		c.Fail("transfer has result %d", m.Result)
	}
}

// AnswerKind is how an attempt ends, unless it ends with a handover. Every kind
// but AnswerExecuted promises that this attempt did not run its batch.
type AnswerKind uint8

// The kinds of answer.
const (
	AnswerGranted    AnswerKind = iota // load the record under Sequence (O4)
	AnswerDenied                       // the owner refused the transfer, with Refusal
	AnswerExecuted                     // the batch ran, with Outcomes
	AnswerOffered                      // the owner offers the record (O12)
	AnswerNotOwner                     // the directory named a node without the record
	AnswerBelowFloor                   // the batch is too old to be told from a repeat (O13)
	AnswerOverloaded                   // a queue is full
	AnswerLocated                      // Owner holds the record under Sequence
)

// Answer goes from the home or the owner to the origin.
type Answer struct {
	Key        string
	Attempt    Attempt
	AnswerKind AnswerKind
	Refusal    Refusal
	Owner      clustermap.Incarnation
	Sequence   uint64
	Floor      int64
	BatchID    uint64
	// Outcomes has an encoded outcome for each call that ran. The calls that
	// follow them in the batch did not run, and never will.
	Outcomes []string
	// Entries accompany a grant. See home.Tails.EncodeEntries.
	Entries string
}

// Kind implements wire.Message.
func (*Answer) Kind() wire.Kind { return KindAnswer }

// Code implements wire.Codable.
func (m *Answer) Code(c *wire.Codec) {
	wire.String(c, &m.Key)
	m.Attempt.Code(c)
	wire.Uint(c, &m.AnswerKind)
	m.Refusal.Code(c)
	wire.Uint(c, &m.Owner)
	wire.Uint(c, &m.Sequence)
	wire.Int(c, &m.Floor)
	wire.Uint(c, &m.BatchID)
	wire.Slice(c, &m.Outcomes, wire.String)
	wire.String(c, &m.Entries)
	if m.AnswerKind > AnswerLocated {
		c.Fail("answer has kind %d", m.AnswerKind)
	}
}

// SendAnswer ends the attempt of the message that the node is handling.
func SendAnswer(network Network, received Attempt, message Answer) {
	message.Attempt = received.AddHop()
	network.Send(received.Origin, &message)
}
