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

// Format5BootRecord skips the relation between a host's boot clock and cluster time.
type Format5BootRecord struct{}

// Code implements wire.Codable.
func (*Format5BootRecord) Code(c *wire.Codec) {
	var bootID uint64
	var origin, correction time.Duration
	wire.Uint(c, &bootID)
	wire.Int(c, &origin)
	wire.Int(c, &correction)
}
