package core

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/ownership"
)

// flowControl connects the layers under the mutex of endpoint to the probes of their peers (B4, B5).
type flowControl struct {
	core     *Core
	endpoint *endpoint
}

// HasDrained is health.Peer.HasDrained. It is true of an expelled peer.
func (f flowControl) HasDrained(to clustermap.Incarnation, sentAt time.Duration) bool {
	receiver := f.endpoint.view.peers[to]
	return receiver == nil || receiver.HasDrained(sentAt)
}

// IsCongested is health.Peer.IsCongested. It is false of an expelled peer.
func (f flowControl) IsCongested(to clustermap.Incarnation) bool {
	receiver := f.endpoint.view.peers[to]
	return receiver != nil && receiver.IsCongested()
}

// send is sendAndProbe for the owner's layers.
func (f flowControl) send(to clustermap.Incarnation, lane wire.Lane, message wire.Message) {
	isReply := to == f.core.owner.sender || message.Kind() == ownership.KindTokenReport
	f.sendAndProbe(to, lane, message, !isReply)
}

// sendAndProbe sends message, and a probe behind it if one is due.
func (f flowControl) sendAndProbe(to clustermap.Incarnation, lane wire.Lane, message wire.Message, isRequest bool) {
	if receiver, frameBytes := f.endpoint.send(to, lane, message, isRequest); receiver != nil {
		receiver.CountFrame(frameBytes)
	}
}
