package membership

import (
	"cmp"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// grantID orders grants. SentAt is on the monotonic clock of the leader of Term.
type grantID struct {
	Term   uint64
	SentAt time.Duration
}

func (g *grantID) Code(c *wire.Codec) {
	wire.Uint(c, &g.Term)
	wire.Int(c, &g.SentAt)
}

func (g *grantID) precedes(other grantID) bool {
	return cmp.Or(cmp.Compare(g.Term, other.Term), cmp.Compare(g.SentAt, other.SentAt)) < 0
}

// timeReport is the part of a renewal that describes the member's estimate (T4).
type timeReport struct {
	// Estimate is the member's cluster time when it sent the renewal, or 0.
	Estimate       time.Duration
	IsSynchronized bool
	NewestGrant    grantID
	// Stored and Boot, the time by its boot clock, are zero while the member has an estimate (T6).
	Stored storedTime
	Boot   bootTime
}

func (r *timeReport) Code(c *wire.Codec) {
	wire.Int(c, &r.Estimate)
	wire.Bool(c, &r.IsSynchronized)
	if r.NewestGrant.Code(c); c.Version() >= storedTimeFormatVersion {
		r.Stored.Code(c)
		r.Boot.Code(c)
	}
}

// timeGrant is the part of a grant that carries cluster time (T2).
type timeGrant struct {
	ID grantID
	// Time is the cluster time at ID.SentAt, or 0 if the leader has none to give.
	Time time.Duration
	// QueueDelay is for how long the leader held the renewal.
	QueueDelay time.Duration
	// IsStepping tells the member to discard its estimate (T8).
	IsStepping bool
	Survey     clockSurvey
	// Correction is the committed TimeCorrection (T6).
	Correction time.Duration
}

func (g *timeGrant) Code(c *wire.Codec) {
	g.ID.Code(c)
	wire.Int(c, &g.Time)
	wire.Int(c, &g.QueueDelay)
	wire.Bool(c, &g.IsStepping)
	if g.Survey.Code(c); c.Version() >= storedTimeFormatVersion {
		wire.Int(c, &g.Correction)
	}
}

// clockSurvey summarizes the members' offsets: wall clock minus cluster time.
type clockSurvey struct {
	MedianOffset time.Duration
	// HasAgreement is set if a majority of the clocks is near the median (T1).
	HasAgreement bool
	// IsAhead is clock.Instant.IsAhead (T7).
	IsAhead bool
	// WrongCount is the number of offsets beyond MaxClockOffset.
	WrongCount int
	// Outliers has the largest offsets, in descending order of magnitude.
	Outliers []memberOffset
}

func (s *clockSurvey) Code(c *wire.Codec) {
	wire.Int(c, &s.MedianOffset)
	wire.Bool(c, &s.HasAgreement)
	wire.Bool(c, &s.IsAhead)
	wire.Int(c, &s.WrongCount)
	wire.Slice(c, &s.Outliers, wire.Struct)
}

type memberOffset struct {
	Incarnation clustermap.Incarnation
	Offset      time.Duration
}

func (o *memberOffset) Code(c *wire.Codec) {
	wire.Uint(c, &o.Incarnation)
	wire.Int(c, &o.Offset)
}

// timeStepRequest is an operator's request to step cluster time to the median of
// the wall clocks (T8). It has no reply.
type timeStepRequest struct {
	// Offset is the step that the operator approved. It keeps a delayed request
	// from causing another.
	Offset time.Duration
}

func (*timeStepRequest) Kind() wire.Kind { return timeStepRequestKind }

func (m *timeStepRequest) Code(c *wire.Codec) { wire.Int(c, &m.Offset) }
