package core

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// maxRetainedBufferBytes keeps a frame with more than one large record from
// pinning its buffer.
const maxRetainedBufferBytes = 2 << 20

// frameWriter encodes frames into a buffer that it reuses.
type frameWriter struct {
	buffer []byte
}

func (w *frameWriter) write(host Host, address string, lane wire.Lane, header wire.Header, message wire.Message) (frameBytes int) {
	w.buffer = wire.AppendFrame(w.buffer[:0], header, message)
	host.Send(address, lane, w.buffer)
	frameBytes = len(w.buffer)
	if cap(w.buffer) > maxRetainedBufferBytes {
		w.buffer = nil
	}
	return frameBytes
}

// endpoint applies M1 for the layers under one mutex. It has its own view, so
// that a frame carries the epoch of the map on which its layer acted, and so
// that admitting a frame and handling it are one atomic step.
type endpoint struct {
	// view is nil while the node is not a member.
	view   *view
	writer frameWriter
}

// admit reports whether header is from a member and for this incarnation.
func (e *endpoint) admit(header wire.Header) bool {
	if e.view == nil || clustermap.Incarnation(header.To) != e.view.self {
		return false
	}
	sender := e.view.peers[clustermap.Incarnation(header.From)]
	if sender == nil {
		return false
	}
	sender.recordFrame(getLane(header.Kind))
	return true
}

// send sends message unless to has been expelled, in which case receiver is nil. If
// expectsAnswer is set, the peer monitor watches the receiver until it sends any frame.
func (e *endpoint) send(host Host, to clustermap.Incarnation, lane wire.Lane, message wire.Message, expectsAnswer bool) (receiver *peer, frameBytes int) {
	receiver = e.view.peers[to]
	if receiver == nil {
		return nil, 0
	}
	if expectsAnswer {
		receiver.expectFrame(e.view.clusterMap, lane.GetConnectionLane())
	}
	header := wire.Header{Version: e.view.clusterMap.GetFormatVersion(), From: uint64(e.view.self), To: uint64(to), Epoch: e.view.clusterMap.Epoch}
	return receiver, e.writer.write(host, receiver.address, lane, header, message)
}

// getSelf returns the incarnation of the endpoint's layers, or 0 for none.
func (e *endpoint) getSelf() clustermap.Incarnation {
	if e.view == nil {
		return 0
	}
	return e.view.self
}
