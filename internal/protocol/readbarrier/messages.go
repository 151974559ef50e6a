package readbarrier

import "github.com/roamkv/roamkv/internal/model/wire"

// KindExchange is the kind of the only message.
const KindExchange = wire.ReadBarrierKind

// Exchange is a request to a witness, the answer to one, or both. A field that is not used is 0.
type Exchange struct {
	// Request is the ticket that the receiver shall echo. Echo is the Request of one of the receiver's messages.
	Request, Echo Ticket
}

// Kind implements wire.Message.
func (*Exchange) Kind() wire.Kind { return KindExchange }

// Code implements wire.Codable.
func (m *Exchange) Code(c *wire.Codec) {
	wire.Uint(c, &m.Request)
	wire.Uint(c, &m.Echo)
}
