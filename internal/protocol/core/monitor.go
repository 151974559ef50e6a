package core

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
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

// silenceCounter is 0 if a peer owes no answer, and otherwise one more than the
// number of checks since it began to owe one. Counting checks rather than time
// keeps a pause of this node from counting against the peer.
type silenceCounter struct{ atomic.Int64 }

// countCheck returns the number of whole check intervals for which the peer has
// owed an answer.
func (s *silenceCounter) countCheck() int64 {
	silence := s.Load()
	if silence == 0 || !s.CompareAndSwap(silence, silence+1) {
		return 0
	}
	return silence - 1
}

// peer is the state of one member as this incarnation sees it.
type peer struct {
	address string
	// silentChecks counts the checks that found a silent lane, since a frame on any lane.
	silentChecks atomic.Int64
	lanes        [wire.LaneCount]struct {
		silence silenceCounter
		// unansweredCount counts the frames sent since the peer's last, until silence begins.
		unansweredCount atomic.Int64
	}
	// wasHeard is set by the first frame from the peer.
	wasHeard atomic.Bool
	// wasContacted is set by connectToPeers, under the monitor's mutex.
	wasContacted bool
	flow         flow
	roundTrips   roundTrips
}

// expectFrame counts a frame that needs an answer. In a large cluster a pair
// talks so seldom that every one-way message would cost a ping, so a probe
// begins only after several. See journal/scaling.md.
func (p *peer) expectFrame(clusterMap *clustermap.Map, lane wire.Lane) {
	if state := &p.lanes[lane]; state.silence.Load() == 0 && state.unansweredCount.Add(1) >= int64(clusterMap.GetSizeFactor()) {
		state.silence.Store(1)
	}
}

func (p *peer) recordFrame(lane wire.Lane) {
	for _, counter := range [...]*atomic.Int64{&p.silentChecks, &p.lanes[lane].silence.Int64, &p.lanes[lane].unansweredCount} {
		if counter.Load() != 0 {
			counter.Store(0)
		}
	}
	storeIfChanged(&p.wasHeard, true)
}

// peerMonitor finds the peers that owe an answer and ignore pings (M8).
type peerMonitor struct {
	isClusterOverloaded atomic.Bool

	mutex       sync.Mutex
	nextCheckAt time.Duration
	writer      frameWriter
	// silent peers have owed an answer for half as long as unreachable ones, or longer.
	silent, unreachable []clustermap.Incarnation
	sampler             healthSampler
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
	monitor.silent = nil
	if current := c.installed.Load(); current.self != 0 {
		monitor.nextCheckAt = now + c.getCheckInterval(current.clusterMap, commitLatency)
		monitor.silent, unreachable = c.probePeers(current)
		c.connectToPeers(current)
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

func (c *Core) probePeers(current *view) (silent, unreachable []clustermap.Incarnation) {
	isFlapping := current.getDemotion().Has(clustermap.Flapping)
	for index := range current.clusterMap.Members {
		incarnation := current.clusterMap.Members[index].Incarnation
		if incarnation == current.self {
			continue
		}
		if target := current.peers[incarnation]; isFlapping && !target.wasHeard.Load() {
			// A link that is still broken must show before the node regains its duties (D5).
			target.expectFrame(current.clusterMap, wire.DataLane)
		}
		isSilent, isUnreachable := c.probePeer(current, incarnation)
		if isSilent {
			silent = append(silent, incarnation)
		}
		if isUnreachable {
			unreachable = append(unreachable, incarnation)
		}
	}
	return silent, unreachable
}

// probePeer pings a peer on each lane on which it is silent. Its times are unscaled.
func (c *Core) probePeer(current *view, incarnation clustermap.Incarnation) (isSilent, isUnreachable bool) {
	target := current.peers[incarnation]
	var laneSilence time.Duration
	for lane := range wire.LaneCount {
		if checkCount := target.lanes[lane].silence.countCheck(); checkCount > 0 {
			laneSilence = max(laneSilence, time.Duration(checkCount)*c.config.PingInterval)
			c.sendPing(current, incarnation, &ping{Lane: lane})
		}
	}
	if laneSilence == 0 {
		return false, false
	}
	timeout := c.config.PeerTimeout
	if !target.wasHeard.Load() {
		timeout = c.config.FirstContactTimeout
	}
	// An overloaded peer still answers on the control lane. That lane is tried
	// late, and not while all are overloaded, because it usually needs a handshake.
	totalSilence := time.Duration(target.silentChecks.Add(1)) * c.config.PingInterval
	if totalSilence >= timeout/3 && !c.monitor.isClusterOverloaded.Load() {
		c.sendPing(current, incarnation, &ping{Lane: wire.ControlLane})
	}
	// One silent lane counts only after the transport has replaced its connection.
	const laneTimeoutFactor = 2
	return totalSilence >= c.config.PeerTimeout/2, totalSilence > timeout || laneSilence > laneTimeoutFactor*c.config.FirstContactTimeout
}

// connectToPeers pings a few more of the older members, each once. The rebuild after a
// crash (O8) would otherwise begin with a handshake between most pairs of a quiet cluster.
func (c *Core) connectToPeers(current *view) {
	const maxPingCount = 2
	pingCount := 0
	for index := range current.clusterMap.Members {
		incarnation := current.clusterMap.Members[index].Incarnation
		if incarnation >= current.self || pingCount == maxPingCount {
			return
		}
		if target := current.peers[incarnation]; !target.wasContacted && !target.wasHeard.Load() {
			target.wasContacted = true
			c.sendPing(current, incarnation, &ping{Lane: wire.DataLane})
			pingCount++
		}
	}
}

// sendPing requires the monitor's mutex.
func (c *Core) sendPing(current *view, to clustermap.Incarnation, message *ping) {
	header := wire.Header{From: uint64(current.self), To: uint64(to), Epoch: current.getEpoch()}
	c.monitor.writer.write(c.host, current.peers[to].address, message.Lane, header, message)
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
		sender.recordFrame(message.Lane)
		if message.IsReply {
			sender.flow.recordReply(message.SentAt)
			sender.roundTrips.recordReply(message.SentAt, c.host.Now().Monotonic)
		}
	}
	if !message.IsReply {
		reply := wire.Header{From: header.To, To: header.From, Epoch: current.getEpoch()}
		c.host.Send(fromAddress, message.Lane, wire.AppendFrame(nil, reply, &ping{Lane: message.Lane, IsReply: true, SentAt: message.SentAt}))
	}
}
