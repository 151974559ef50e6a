package health

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// The kinds of this package's messages.
const (
	KindPing = wire.FirstCoreKind + iota
	KindEnvelope
)

// NewMessage returns an empty message of the given kind, or nil if the kind does not
// belong to this package.
func NewMessage(kind wire.Kind) wire.Message {
	switch kind {
	case KindPing:
		return new(Ping)
	case KindEnvelope:
		return new(Envelope)
	default:
		return nil
	}
}

// Ping asks a peer for a reply, which repeats its times. Those are on the sender's monotonic clock.
type Ping struct {
	// Lane carries the ping and its reply.
	Lane    wire.Lane
	IsReply bool
	// SentAt is set in a marker, which follows the frames that were sent before it (B4).
	SentAt time.Duration
	// TestedAt is set in a test of one path. Any process answers it, on that path (M15).
	TestedAt time.Duration
	// ProposesRelay asks the recipient of a relayed test to use that relay, unless its own path works.
	ProposesRelay bool
	// Padding makes the ping and its reply large enough to show a narrow link (D2).
	Padding string
}

// Kind implements wire.Message.
func (*Ping) Kind() wire.Kind { return KindPing }

// Code implements wire.Codable.
func (p *Ping) Code(c *wire.Codec) {
	wire.Uint(c, &p.Lane)
	wire.Bool(c, &p.IsReply)
	wire.Int(c, &p.SentAt)
	if c.Version() > wire.MaplessVersion {
		wire.Int(c, &p.TestedAt)
		wire.Bool(c, &p.ProposesRelay)
		wire.String(c, &p.Padding)
	}
	if p.Lane >= wire.LaneCount {
		c.Fail("ping has lane %d, expected less than %d", p.Lane, wire.LaneCount)
	}
}

// IsTest reports whether the ping tests a path.
func (p *Ping) IsTest() bool { return p.TestedAt != 0 }

// spareLane is how a node of format 5 names the data lane for the third copy of a write.
const spareLane wire.Lane = 3

// Envelope carries a frame through one relay (M15).
type Envelope struct {
	Lane wire.Lane
	// Address is the target until the relay sets IsForwarded, and then the origin.
	Address     string
	IsForwarded bool
	Frame       []byte
}

// Kind implements wire.Message.
func (*Envelope) Kind() wire.Kind { return KindEnvelope }

// Code implements wire.Codable.
func (e *Envelope) Code(c *wire.Codec) {
	wire.Uint(c, &e.Lane)
	wire.String(c, &e.Address)
	wire.Bool(c, &e.IsForwarded)
	wire.Remainder(c, &e.Frame)
	if e.Lane == spareLane {
		e.Lane = wire.DataLane
	}
	if e.Lane >= wire.LaneCount || len(e.Frame) == 0 || IsEnvelope(e.Frame) {
		c.Fail("envelope has lane %d and %d frame bytes, expected a lane below %d and a frame that is no envelope", e.Lane, len(e.Frame), wire.LaneCount)
	}
}

// IsEnvelope reports whether frame holds an Envelope.
func IsEnvelope(frame []byte) bool { return len(frame) > 0 && wire.Kind(frame[0]) == KindEnvelope }

// Report is what a member has recently observed. Each renewal carries it to the leader.
type Report struct {
	RoundTrips []RoundTrip
	// SyncDelay is how long a mutation takes to become durable, or 0 if there was none.
	SyncDelay time.Duration
	// ReadDelay is how long a read of the replica log takes, or 0 if there were too few.
	ReadDelay time.Duration
	// Unreachable lists peers that answer on no path. The renewal encodes it separately.
	Unreachable []clustermap.Incarnation
	// FailingLinkCount counts the direct links that are relayed, unless only for packet loss, or have failed a test.
	FailingLinkCount int
	// IsInMinority says that the member lacks most direct links, and asks for its expulsion (M8).
	IsInMinority bool
	IsDiskFailed bool
	// HasUntestedLinks says that FailingLinkCount may be too low, because some other link has no recent reply.
	HasUntestedLinks bool
	// IsSyncOverdue says that a sync has been in progress for Config.OverdueSync. Each change causes a renewal at once (D6).
	IsSyncOverdue bool
	// StoredBytes is the size of the member's replicas, which is what its replacement would copy (D8).
	StoredBytes int64
	// DiskSpace becomes clustermap.Member.DiskSpace. Each change causes a renewal at once (R27).
	DiskSpace clustermap.DiskSpace
}

// Code implements wire.Codable.
func (r *Report) Code(c *wire.Codec) {
	wire.Slice(c, &r.RoundTrips, wire.Struct)
	wire.Int(c, &r.SyncDelay)
	wire.Bool(c, &r.IsDiskFailed)
	wire.Bool(c, &r.IsInMinority)
	wire.Int(c, &r.FailingLinkCount)
	wire.Bool(c, &r.HasUntestedLinks)
	wire.Int(c, &r.ReadDelay)
	if c.Version() >= 6 {
		wire.Bool(c, &r.IsSyncOverdue)
		r.codeStoredBytes(c)
	}
	if c.Version() >= wire.Format7 {
		wire.Uint(c, &r.DiskSpace)
	}
}

// codeStoredBytes adds DiskSpace in format 6, in which it is 0 unless clustermap.Map.SharesDiskSpace.
func (r *Report) codeStoredBytes(c *wire.Codec) {
	const diskSpaceShift = 60
	if c.Version() >= wire.Format7 {
		wire.Int(c, &r.StoredBytes)
		return
	}
	combined := r.StoredBytes | int64(r.DiskSpace)<<diskSpaceShift
	if wire.Int(c, &combined); c.Decoding() {
		r.StoredBytes, r.DiskSpace = combined&(1<<diskSpaceShift-1), clustermap.DiskSpace(combined>>diskSpaceShift&3)
	}
}

// RoundTrip is the median time in which a peer answers on the data lane, or that of a
// padded ping if those are late.
type RoundTrip struct {
	Peer  clustermap.Incarnation
	Delay time.Duration
	// Baseline is the lowest recent round trip to that peer.
	Baseline time.Duration
	// Peak is the longest of the round trips of which Delay is the median (D12).
	Peak time.Duration
}

// Code implements wire.Codable.
func (r *RoundTrip) Code(c *wire.Codec) {
	wire.Uint(c, &r.Peer)
	wire.Int(c, &r.Delay)
	wire.Int(c, &r.Baseline)
	if c.Version() >= 6 {
		wire.Int(c, &r.Peak)
	}
}

// Assessment is what the leader has concluded from all Reports. Each grant carries it.
type Assessment struct {
	// IsOverloaded says that most members answer late (D4).
	IsOverloaded bool
	// IsSuspected says that a peer reports the recipient as unreachable (M8).
	IsSuspected bool
	// NeedsLinkTests says that a resignation waits for every member to test all of its links (M8).
	NeedsLinkTests bool
}

// Code implements wire.Codable.
func (a *Assessment) Code(c *wire.Codec) {
	wire.Bool(c, &a.IsOverloaded)
	wire.Bool(c, &a.IsSuspected)
	wire.Bool(c, &a.NeedsLinkTests)
}
