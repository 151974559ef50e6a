package health

import (
	"fmt"
	"sync"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// envelopeBuffer saves the allocations of a relayed frame. In a split of two zones, each
// node of the third forwards about two thirds as much as it sends.
type envelopeBuffer struct {
	envelope Envelope
	encoded  []byte
}

var envelopeBuffers = sync.Pool{New: func() any { return new(envelopeBuffer) }}

func (b *envelopeBuffer) send(host Host, address string) {
	b.encoded = wire.AppendFrame(b.encoded[:0], wire.Header{}, &b.envelope)
	host.Send(address, b.envelope.Lane, b.encoded)
}

func (b *envelopeBuffer) release() {
	b.envelope = Envelope{}
	envelopeBuffers.Put(b)
}

// sendThrough sends directly if relay is nil.
func (m *Monitor) sendThrough(relay *Peer, address string, lane wire.Lane, frame []byte) {
	if relay == nil {
		m.host.Send(address, lane, frame)
		return
	}
	buffer := envelopeBuffers.Get().(*envelopeBuffer)
	buffer.envelope = Envelope{Lane: lane, Address: address, Frame: frame}
	buffer.send(m.host, relay.address)
	buffer.release()
}

// OpenEnvelope takes a frame for which IsEnvelope is true. If this node is its relay, it
// forwards the frame on a direct link and returns nil, so that no frame takes a third hop.
// Otherwise it returns the enclosed part of frame, and the address of its sender.
func (m *Monitor) OpenEnvelope(fromAddress string, frame []byte) (origin string, enclosed []byte, err error) {
	buffer := envelopeBuffers.Get().(*envelopeBuffer)
	defer buffer.release()
	envelope := &buffer.envelope
	header, body, err := wire.SplitFrame(frame)
	if err == nil {
		err = header.DecodeAliased(body, envelope)
	}
	switch {
	case err != nil:
		return "", nil, fmt.Errorf("envelope: %w", err)
	case envelope.IsForwarded:
		return envelope.Address, envelope.Frame, nil
	}
	target := envelope.Address
	envelope.Address, envelope.IsForwarded = fromAddress, true
	buffer.send(m.host, target)
	m.forwardedFrames.Add(1)
	return "", nil, nil
}
