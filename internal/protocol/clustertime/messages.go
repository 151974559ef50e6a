package clustertime

import (
	"cmp"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// ClockStateFormatVersion is the first format that says which clocks are synchronized (T6).
const ClockStateFormatVersion = 6

// GrantID orders grants. SentAt is on the monotonic clock of the leader of Term.
type GrantID struct {
	Term   uint64
	SentAt time.Duration
}

// Code implements wire.Codable.
func (g *GrantID) Code(c *wire.Codec) {
	wire.Uint(c, &g.Term)
	wire.Int(c, &g.SentAt)
}

// Precedes reports whether g was sent before other.
func (g *GrantID) Precedes(other GrantID) bool {
	return cmp.Or(cmp.Compare(g.Term, other.Term), cmp.Compare(g.SentAt, other.SentAt)) < 0
}

// Report is the part of a renewal that describes the member's estimate (T4).
type Report struct {
	// Estimate is the member's cluster time when it sent the renewal, or 0.
	Estimate time.Duration
	// IsSynchronized is set if no jump has put Estimate in doubt (T3).
	IsSynchronized bool
	NewestGrant    GrantID
	// IsWallClockSynchronized is set if a time daemon has synchronized a coordinator's wall clock (T6).
	IsWallClockSynchronized bool
	// Boot is zero unless the member is a coordinator (T6).
	Boot Boot
	// Format5Boot replaces Boot in format 5. It is zero while the member has an estimate.
	Format5Boot Format5BootRecord
}

// Code implements wire.Codable.
func (r *Report) Code(c *wire.Codec) {
	wire.Int(c, &r.Estimate)
	wire.Bool(c, &r.IsSynchronized)
	if r.NewestGrant.Code(c); c.Version() >= ClockStateFormatVersion {
		wire.Bool(c, &r.IsWallClockSynchronized)
		r.Boot.Code(c)
	} else {
		r.codeFormat5Evidence(c)
	}
}

// Grant is the part of a lease grant that carries cluster time (T2).
type Grant struct {
	ID GrantID
	// Time is the cluster time at ID.SentAt, or 0 if the leader has none to give.
	Time time.Duration
	// QueueDelay is for how long the leader held the renewal.
	QueueDelay time.Duration
	// IsStepping tells the member to discard its estimate (T8).
	IsStepping bool
	// Survey is zero unless Time is set, and Wait if it is.
	Survey Survey
	Wait   Wait
	// Format5Correction is the sum of the slews and steps that a leader of v0.4.0 has committed.
	Format5Correction time.Duration
}

// Code implements wire.Codable.
func (g *Grant) Code(c *wire.Codec) {
	g.ID.Code(c)
	wire.Int(c, &g.Time)
	wire.Int(c, &g.QueueDelay)
	wire.Bool(c, &g.IsStepping)
	switch {
	case c.Version() < ClockStateFormatVersion:
		g.codeFormat5Survey(c)
	case g.Time == 0:
		g.Wait.Code(c)
	default:
		g.Survey.Code(c)
	}
}

// Survey summarizes the members' offsets: wall clock minus cluster time.
type Survey struct {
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

// Code implements wire.Codable.
func (s *Survey) Code(c *wire.Codec) {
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
