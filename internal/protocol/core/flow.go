package core

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// flowControl connects the layers under the mutex of endpoint to the markers of their peers (B4, B5).
type flowControl struct {
	core     *Core
	endpoint *endpoint
}

// HasConsumed is health.Peer.HasConsumed. It is true of an expelled peer.
func (f flowControl) HasConsumed(to clustermap.Incarnation, sentAt time.Duration) bool {
	receiver := f.endpoint.view.peers[to]
	return receiver == nil || receiver.HasConsumed(sentAt)
}

// IsCongested is health.Peer.IsCongested. It is false of an expelled peer.
func (f flowControl) IsCongested(to clustermap.Incarnation) bool {
	receiver := f.endpoint.view.peers[to]
	return receiver != nil && receiver.IsCongested()
}

// send sends message, and a marker behind it if one is due.
func (f flowControl) send(to clustermap.Incarnation, lane wire.Lane, message wire.Message) {
	isReply := to == f.endpoint.sender || message.Kind() == owner.KindTokenReport
	if output := f.endpoint.output; output != nil && lane == wire.DataLane {
		output.addFrame(f.endpoint.view, to, message, !isReply)
	} else if receiver, frameBytes := f.endpoint.send(to, lane, message, !isReply); receiver != nil {
		receiver.CountFrames(1, frameBytes)
	}
}
