package messages

import "github.com/roamkv/roamkv/internal/model/wire"

// PositionFormatVersion is the first format in which members store positions.
const PositionFormatVersion = 6

// Position identifies a committed Raft entry that only two coordinators may have stored (M29).
// The zero value means none, and every log contains it.
type Position struct{ Index, Term uint64 }

// Code implements wire.Codable.
func (p *Position) Code(c *wire.Codec) {
	wire.Uint(c, &p.Index)
	wire.Uint(c, &p.Term)
}

// codeTrailing codes a position that ends its message, unless it is zero. That does not depend on the format,
// because a restarted node has no map and sends the oldest. Only a cluster of PositionFormatVersion has positions.
func (p *Position) codeTrailing(c *wire.Codec) {
	if c.HasInput() || !c.Decoding() && p.Index != 0 {
		p.Code(c)
	}
}
