package clustertime

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file decodes what format 5 stored about time.

// codeFormat5Lead codes Clocks as the lead of their median over cluster time. The sum of corrections that follows is unused.
func (m *Commit) codeFormat5Lead(c *wire.Codec) {
	lead := max(0, m.findMedianOffset())
	wire.Int(c, &lead)
	if wire.Int(c, new(time.Duration)); c.Decoding() && lead != 0 {
		m.Clocks = []ClockState{{Offset: lead}}
	}
}

// Format5EstimateRecord skips a member's stored estimate.
type Format5EstimateRecord struct{}

// Code implements wire.Codable.
func (*Format5EstimateRecord) Code(c *wire.Codec) {
	var grantedTime, estimate time.Duration
	wire.Int(c, &grantedTime)
	wire.Int(c, &estimate)
}

// Format5BootRecord is a cluster time that is valid during one boot of a host, or zero. A coordinator
// stores the time at which its boot clock was 0, and reports the present one.
type Format5BootRecord struct {
	BootID uint64
	Time   time.Duration
	// Correction is the Grant.Format5Correction that Time includes.
	Correction time.Duration
}

// Code implements wire.Codable.
func (r *Format5BootRecord) Code(c *wire.Codec) {
	wire.Uint(c, &r.BootID)
	wire.Int(c, &r.Time)
	wire.Int(c, &r.Correction)
}
