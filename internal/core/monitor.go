package core

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/clustermap"
	"github.com/roamkv/roamkv/internal/wire"
)

const pingKind = wire.FirstCoreKind

// ping asks a silent peer for any frame (M8), or answers such a request.
type ping struct {
	// Lane carries the ping and its reply.
	Lane    wire.Lane
	IsReply bool
	// SentAt is the sender's monotonic time if the ping is a probe. A reply repeats it.
	SentAt time.Duration
}

// Kind implements wire.Message.
func (*ping) Kind() wire.Kind { return pingKind }

// Code implements wire.Codable.
func (p *ping) Code(c *wire.Codec) {
	wire.Uint(c, &p.Lane)
	wire.Bool(c, &p.IsReply)
	wire.Int(c, &p.SentAt)
	if p.Lane >= wire.LaneCount {
		c.Fail("ping has lane %d, expected less than %d", p.Lane, wire.LaneCount)
	}
}

// peer is the state of one member as this incarnation sees it.
type peer struct {
	address string
	// silence is 0 if the peer owes no answer, and otherwise one more than the
	// number of checks since it began to owe one. Counting checks rather than
	// time keeps a pause of this node from counting against the peer.
	silence atomic.Int64
	// unansweredCount counts the frames sent since the peer's last, until silence begins.
	unansweredCount atomic.Int64
	// wasHeard is set by the first frame from the peer.
	wasHeard atomic.Bool
	flow     flow
}

// expectFrame counts a frame that needs an answer. In a large cluster a pair
// talks so seldom that every one-way message would cost a ping, so a probe
// begins only after several. See journal/scaling.md.
func (p *peer) expectFrame(clusterMap *clustermap.Map) {
	if p.silence.Load() == 0 && p.unansweredCount.Add(1) >= int64(clusterMap.GetSizeFactor()) {
		p.silence.Store(1)
	}
}

func (p *peer) recordFrame() {
	if p.silence.Load() != 0 {
		p.silence.Store(0)
	}
	if p.unansweredCount.Load() != 0 {
		p.unansweredCount.Store(0)
	}
	if !p.wasHeard.Load() {
		p.wasHeard.Store(true)
	}
}

// countSilentCheck returns the number of whole check intervals for which the
// peer has owed an answer.
func (p *peer) countSilentCheck() int64 {
	silence := p.silence.Load()
	if silence == 0 || !p.silence.CompareAndSwap(silence, silence+1) {
		return 0
	}
	return silence - 1
}

// peerMonitor finds the peers that owe an answer and ignore pings (M8).
type peerMonitor struct {
	mutex       sync.Mutex
	nextCheckAt time.Duration
	writer      frameWriter
	unreachable []clustermap.Incarnation
}

// checkPeers pings the silent peers once per PingInterval, and passes changes
// in the set of unreachable ones to membership.
func (c *Core) checkPeers(now, commitLatency time.Duration) {
	monitor := &c.monitor
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if now < monitor.nextCheckAt {
		return
	}
	monitor.nextCheckAt = now + c.config.PingInterval

	var unreachable []clustermap.Incarnation
	if current := c.installed.Load(); current.self != 0 {
		monitor.nextCheckAt = now + c.getCheckInterval(current.clusterMap, commitLatency)
		for index := range current.clusterMap.Members {
			incarnation := current.clusterMap.Members[index].Incarnation
			if incarnation != current.self && !c.probePeer(current, incarnation) {
				unreachable = append(unreachable, incarnation)
			}
		}
	}
	if !slices.Equal(unreachable, monitor.unreachable) {
		c.config.Logger.Warn("unreachable peers changed", "incarnations", unreachable)
		monitor.unreachable = unreachable
		c.control.unreachable.Store(new(slices.Clone(unreachable)))
	}
}

// getCheckInterval grows with the cluster, and while all answers are slow. In
// overload every pair would otherwise open a control connection for its pings,
// and the handshakes would deepen the overload.
func (c *Core) getCheckInterval(clusterMap *clustermap.Map, commitLatency time.Duration) time.Duration {
	const latencyMargin, maxCongestionFactor = 4, 4
	interval := c.config.PingInterval * time.Duration(clusterMap.GetSizeFactor())
	return min(max(interval, latencyMargin*commitLatency), maxCongestionFactor*interval)
}

// probePeer pings a peer if it is silent, and reports whether it still counts
// as reachable. Its times are unscaled.
func (c *Core) probePeer(current *view, incarnation clustermap.Incarnation) bool {
	target := current.peers[incarnation]
	silentFor := time.Duration(target.countSilentCheck()) * c.config.PingInterval
	if silentFor == 0 {
		return true
	}
	timeout := c.config.PeerTimeout
	if !target.wasHeard.Load() {
		timeout = c.config.FirstContactTimeout
	}
	header := wire.Header{From: uint64(current.self), To: uint64(incarnation), Epoch: current.getEpoch()}
	c.monitor.writer.write(c.host, target.address, wire.DataLane, header, &ping{Lane: wire.DataLane})
	// An overloaded peer still answers on the control lane. That lane is tried
	// late because it usually needs a new connection.
	if silentFor >= timeout/3 {
		c.monitor.writer.write(c.host, target.address, wire.ControlLane, header, &ping{Lane: wire.ControlLane})
	}
	return silentFor <= timeout
}

// receivePing takes no layer's mutex and ignores epochs, so that neither load
// nor a missing map makes the node look unreachable. A node that is ignored
// because its map is old learns the newer epoch from the reply.
func (c *Core) receivePing(fromAddress string, header wire.Header, message *ping) {
	current := c.installed.Load()
	if header.Epoch > current.getEpoch() {
		c.requestMap(fromAddress, header.Epoch)
	}
	if current.self == 0 || clustermap.Incarnation(header.To) != current.self {
		return
	}
	if sender := current.peers[clustermap.Incarnation(header.From)]; sender != nil {
		sender.recordFrame()
		if message.IsReply {
			sender.flow.recordReply(message.SentAt)
		}
	}
	if !message.IsReply {
		reply := wire.Header{From: header.To, To: header.From, Epoch: current.getEpoch()}
		c.host.Send(fromAddress, message.Lane, wire.AppendFrame(nil, reply, &ping{Lane: message.Lane, IsReply: true, SentAt: message.SentAt}))
	}
}
