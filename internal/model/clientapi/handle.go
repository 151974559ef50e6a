package clientapi

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// Condition makes an acquire continue a session instead of replacing it (H3).
type Condition struct {
	// Token, if not 0, must be the record's last token and must not have ended.
	Token uint64
	// ClientID, if not empty, lets an acquire with the same Token and ClientID and a
	// higher Attempt replace this one's handle (H5).
	ClientID string
	Attempt  uint64
}

// Code implements wire.Codable.
func (m *Condition) Code(c *wire.Codec) {
	if wire.Uint(c, &m.Token); m.Token != 0 {
		wire.String(c, &m.ClientID)
		wire.Uint(c, &m.Attempt)
	}
}

// TokenOptions says what follows when a token's holder or record is gone.
type TokenOptions struct {
	// GracePeriod, if not 0, replaces the default for the detached token (N6).
	GracePeriod time.Duration
	// ReportsLoss asks for an event with LossData if the token ends without a release (H11).
	ReportsLoss bool
	// ReportsExpiry asks for an event at the record's next expiry, and outlasts the token (N3).
	ReportsExpiry bool
	LossData      string
}

// Code implements wire.Codable. The zero value takes one byte.
func (o *TokenOptions) Code(c *wire.Codec) {
	hasOptions := *o != TokenOptions{}
	if wire.Bool(c, &hasOptions); hasOptions {
		wire.Int(c, &o.GracePeriod)
		wire.Bool(c, &o.ReportsLoss)
		wire.Bool(c, &o.ReportsExpiry)
		wire.String(c, &o.LossData)
	}
}

// LossReason says why a handle has ended. Its values are stored.
type LossReason uint8

// The reasons.
const (
	NotLost LossReason = iota
	TakenOver
	Released
	Drained
	Closed
	// Expired means that the grace period or the idle timeout passed before a resume.
	Expired
)

// String returns one word, which the Redis protocol uses too.
func (r LossReason) String() string {
	names := [...]string{"none", "takeover", "release", "drain", "close", "expiry"}
	if int(r) >= len(names) {
		return "unknown"
	}
	return names[r]
}
