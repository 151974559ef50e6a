package core

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/health"
	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
)

// This file collects the frames of one hold of a shard's mutex for each peer. All shards
// share the connections, and would otherwise contend for them with every frame.

// BatchHost is a Host that can take several frames of the data lane at once.
type BatchHost interface {
	// SendBatch is Send for the delimited frames of the shard at shardIndex. Those of one shard keep their order.
	SendBatch(address string, shardIndex int, frames []byte, frameCount int)
}

const (
	// maxOutputPeers bounds the search for a peer's batch.
	maxOutputPeers = 32
	// A batch leaves at once from maxOutputBytes, so that it stays in the cache.
	maxOutputBytes = 16 << 10
	// The first largeBufferCount batches keep large buffers, which suffices for one replica set.
	largeBufferCount = 4
)

// shardOutput has the frames that a shard has yet to pass to its host.
type shardOutput struct {
	host       BatchHost
	shardIndex int
	// batches keeps the buffers beyond its length for reuse.
	batches []peerBatch
}

type peerBatch struct {
	to         clustermap.Incarnation
	peer       *health.Peer
	frames     []byte
	frameCount int
	// requestCount counts the frames that need an answer.
	requestCount int
}

// findBatch returns nil if to is not in current.
func (o *shardOutput) findBatch(current *view, to clustermap.Incarnation) *peerBatch {
	for index := range o.batches {
		if o.batches[index].to == to {
			return &o.batches[index]
		}
	}
	peer := current.peers[to]
	if peer == nil {
		return nil
	}
	if o.batches == nil {
		o.batches = make([]peerBatch, 0, maxOutputPeers)
	} else if len(o.batches) == maxOutputPeers {
		o.flush()
	}
	o.batches = o.batches[:len(o.batches)+1]
	added := &o.batches[len(o.batches)-1]
	added.to, added.peer = to, peer
	return added
}

// addFrame is flowControl.send on the data lane.
func (o *shardOutput) addFrame(current *view, to clustermap.Incarnation, message wire.Message, expectsAnswer bool) {
	if sent, isAppend := message.(*ownerlog.Append); isAppend && len(sent.Batch.Payload) >= maxOutputBytes && len(o.batches) >= largeBufferCount {
		o.flush() // The holder then gets a buffer that stays large.
	}
	batch := o.findBatch(current, to)
	if batch == nil {
		return
	}
	batch.frames = wire.AppendDelimitedFrame(batch.frames, current.makeHeader(to), message)
	if batch.frameCount++; expectsAnswer {
		batch.requestCount++
	}
	if len(batch.frames) >= maxOutputBytes {
		o.sendBatch(batch)
	}
}

func (o *shardOutput) flush() {
	for index := range o.batches {
		if batch := &o.batches[index]; batch.frameCount > 0 {
			o.sendBatch(batch)
		}
	}
	o.batches = o.batches[:0]
}

// sendBatch sends a marker behind batch if one is due (B4).
func (o *shardOutput) sendBatch(batch *peerBatch) {
	peer := batch.peer
	peer.ExpectFrames(batch.requestCount)
	if address, isDirect := peer.GetDirectAddress(); isDirect {
		o.host.SendBatch(address, o.shardIndex, batch.frames, batch.frameCount)
	} else {
		wire.VisitDelimited(batch.frames, func(frame []byte) { peer.Send(wire.DataLane, frame) })
	}
	peer.CountFrames(batch.frameCount, len(batch.frames))
	if batch.frames, batch.frameCount, batch.requestCount = batch.frames[:0], 0, 0; cap(batch.frames) > o.getMaxRetainedBytes(batch) {
		batch.frames = nil
	}
}

// getMaxRetainedBytes lets the buffers for one replica set hold a large record.
func (o *shardOutput) getMaxRetainedBytes(batch *peerBatch) int {
	const maxLargeBytes = 512 << 10
	for index := range min(len(o.batches), largeBufferCount) {
		if batch == &o.batches[index] {
			return maxLargeBytes
		}
	}
	return 4 * maxOutputBytes
}
