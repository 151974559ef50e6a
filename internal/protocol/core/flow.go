package core

import (
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/ownership"
)

// A connection delivers in order. So the reply to a ping proves that each
// earlier frame was handled or lost, and a late reply that they are still queued.
// Such a ping is a probe. Probes tell a slow peer from a lost frame (B4), and bound
// what an owner or a proxy queues at a peer (B5).

const (
	// probeSpacing is how many frames all members together send to one peer
	// between two probes of each. Each sends at least minProbeSpacing.
	probeSpacing    = 8192
	minProbeSpacing = 16
	// A frame counts once more for each probeSpacingBytes.
	probeSpacingBytes = 2 << 10
)

// flow is the state of the probes to one peer. Its times are monotonic. The owner
// and the voter share it, and a race between them costs at most an extra probe.
type flow struct {
	// drainedAt is when the newest answered probe was sent.
	drainedAt atomic.Int64
	// firstProbeAt is above drainedAt while a probe is outstanding, which was
	// last repeated at lastProbeAt.
	firstProbeAt, lastProbeAt atomic.Int64
	unprobedFrameCount        atomic.Int64
}

func (f *flow) isProbing() bool { return f.firstProbeAt.Load() > f.drainedAt.Load() }

func (f *flow) recordReply(sentAt time.Duration) {
	if int64(sentAt) > f.drainedAt.Load() {
		f.drainedAt.Store(int64(sentAt))
	}
}

// flowControl implements the probes under the mutex of endpoint.
type flowControl struct {
	core     *Core
	endpoint *endpoint
}

// HasDrained reports whether the peer has handled or lost every frame that was
// sent to it up to sentAt. If that is not known, it sends a probe.
func (f flowControl) HasDrained(to clustermap.Incarnation, sentAt time.Duration) bool {
	receiver := f.endpoint.view.peers[to]
	if receiver == nil || time.Duration(receiver.flow.drainedAt.Load()) > sentAt {
		return true
	}
	f.sendProbe(to, &receiver.flow, f.core.host.Now().Monotonic)
	return false
}

// IsCongested reports whether the peer has left a probe unanswered for PingInterval.
func (f flowControl) IsCongested(to clustermap.Incarnation) bool {
	receiver := f.endpoint.view.peers[to]
	if receiver == nil || !receiver.flow.isProbing() {
		return false
	}
	now := f.core.host.Now().Monotonic
	isCongested := now-time.Duration(receiver.flow.firstProbeAt.Load()) >= f.core.config.PingInterval
	f.sendProbe(to, &receiver.flow, now)
	return isCongested
}

// send is sendAndProbe for the owner's layers.
func (f flowControl) send(to clustermap.Incarnation, lane wire.Lane, message wire.Message) {
	isReply := to == f.core.owner.sender || message.Kind() == ownership.KindTokenReport
	f.sendAndProbe(to, lane, message, !isReply)
}

// sendAndProbe sends message, and a probe behind it if one is due.
func (f flowControl) sendAndProbe(to clustermap.Incarnation, lane wire.Lane, message wire.Message, isRequest bool) {
	receiver, frameBytes := f.endpoint.send(f.core.host, to, lane, message, isRequest && lane != wire.BackgroundLane)
	if receiver == nil {
		return
	}
	frameCount := int(receiver.flow.unprobedFrameCount.Add(int64(1 + frameBytes/probeSpacingBytes)))
	if frameCount >= max(probeSpacing/len(f.endpoint.view.peers), minProbeSpacing) && !receiver.flow.isProbing() {
		f.sendProbe(to, &receiver.flow, f.core.host.Now().Monotonic)
	}
}

// sendProbe sends a new probe, or repeats the outstanding one if that is due.
func (f flowControl) sendProbe(to clustermap.Incarnation, state *flow, now time.Duration) {
	switch {
	case !state.isProbing():
		state.firstProbeAt.Store(int64(now))
	case now-time.Duration(state.lastProbeAt.Load()) < f.core.config.PingInterval/2:
		return
	}
	state.lastProbeAt.Store(int64(now))
	state.unprobedFrameCount.Store(0)
	f.endpoint.send(f.core.host, to, wire.DataLane, &ping{Lane: wire.DataLane, SentAt: now}, true)
}
