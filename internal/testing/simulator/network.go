package simulator

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/core"
)

// packet is a frame in transit. Its receiver is whichever process has the
// address when it arrives.
type packet struct {
	source      *node
	fromAddress string
	toAddress   string
	frame       []byte
	sentAt      time.Duration
	// envelope, if not nil, is what the network carries instead of frame (M15).
	envelope []byte
	// header and message are decoded only if the run checks rules.
	header  wire.Header
	message wire.Message
}

func (c *cluster) newPacket(source *node, fromAddress, toAddress string, frame []byte) *packet {
	created := &packet{source: source, fromAddress: fromAddress, toAddress: toAddress, frame: slices.Clone(frame), sentAt: c.now}
	if c.settings.checksRules() {
		created.header, created.message, _ = core.DecodeFrame(frame) // Its receiver reports an invalid one.
	}
	return created
}

func (p *packet) getSender() clustermap.Incarnation    { return clustermap.Incarnation(p.header.From) }
func (p *packet) getRecipient() clustermap.Incarnation { return clustermap.Incarnation(p.header.To) }

// getKind relies on kinds being one-byte varints.
func (p *packet) getKind() wire.Kind { return wire.Kind(p.frame[0]) }

// linkQuality describes what the network does to each packet.
type linkQuality struct {
	lossRate, duplicateRate float64
	// replayRate is the share of packets that a copy of an earlier one of their kind precedes.
	replayRate float64
	// A packet is delayed with probability delayRate, by up to maxDelay.
	delayRate float64
	maxDelay  time.Duration
}

// cut drops the packets from any of sources to any of targets.
type cut struct {
	sources, targets []*node
	// kind, unless it is 0, limits the cut to one kind of message.
	kind wire.Kind
	// isDelay holds the packets until the cut ends, as TCP often does.
	isDelay bool
	held    []*packet
}

func (c *cut) matches(sent *packet, target *node) bool {
	return (c.kind == 0 || c.kind == sent.getKind()) && c.separates(sent.source, target)
}

func (c *cut) separates(source, target *node) bool {
	return slices.Contains(c.sources, source) && slices.Contains(c.targets, target)
}

// stream is the packets of one kind to one address.
type stream struct {
	toAddress string
	kind      wire.Kind
}

// connection is the control or the data packets from one address to another.
type connection struct {
	fromAddress, toAddress string
	isControl              bool
}

// network delivers packets between processes.
type network struct {
	cluster   *cluster
	listeners map[string]*node
	// A packet takes at least minLatency, and at least a quarter of maxLatency.
	minLatency, maxLatency time.Duration
	quality                linkQuality
	// qualityByKind overrides quality for some kinds of message.
	qualityByKind [256]*linkQuality
	// slowSender, if not nil, is a node whose data frames take up to several
	// leases, while its leases are unaffected.
	slowSender *node
	cuts       []*cut
	// intercept, if not nil, sees each packet that is sent, and returns true to
	// take it off the network.
	intercept func(*packet) bool
	// replayable has some of the earlier packets of each stream.
	replayable map[stream][]*packet
	// lastArrivalTimes, if not nil, keeps the packets of each connection in order, as TCP does.
	lastArrivalTimes map[connection]time.Duration
	// digest covers the content and time of every packet.
	digest     uint64
	sentByKind [256]uint64
}

func (n *network) send(sent *packet) {
	c := n.cluster
	n.digest = xxh3.HashSeed(sent.frame, n.digest+uint64(c.now))
	n.sentByKind[sent.getKind()]++
	if n.intercept != nil && n.intercept(sent) {
		return
	}
	if sent.toAddress == sent.fromAddress {
		n.scheduleDelivery(sent, c.drawDuration(0, n.maxLatency/8))
		return
	}
	quality := n.qualityByKind[sent.getKind()]
	if quality == nil {
		quality = &n.quality
	}
	if quality.replayRate > 0 {
		n.replayStream(sent, quality.replayRate)
	}
	if c.drawChance(quality.lossRate) {
		c.tracePacket("lost", sent)
		return
	}
	n.transmit(sent, quality)
	if c.drawChance(quality.duplicateRate) {
		c.schedule(c.drawSkewedDuration(quality.maxDelay), func() { n.deliver(sent) })
	}
}

// replayStream delivers a duplicate just when its receiver awaits such a message,
// which a random delay seldom does.
func (n *network) replayStream(sent *packet, replayRate float64) {
	const maxReplayableCount = 6
	c, id := n.cluster, stream{sent.toAddress, sent.getKind()}
	earlier := n.replayable[id]
	if len(earlier) > 0 && c.drawChance(replayRate) {
		replayed := drawOne(c.random, drawOne(c.random, earlier...), earlier[len(earlier)-1])
		c.schedule(c.drawSkewedDuration(4*n.maxLatency), func() { n.deliver(replayed) })
	}
	if len(earlier) == maxReplayableCount {
		index := c.random.IntN(maxReplayableCount)
		earlier = slices.Delete(earlier, index, index+1)
	}
	n.replayable[id] = append(earlier, sent)
}

func (n *network) transmit(sent *packet, quality *linkQuality) {
	c := n.cluster
	latency := c.drawDuration(max(n.minLatency, n.maxLatency/4), n.maxLatency)
	if c.drawChance(quality.delayRate) {
		latency += c.drawSkewedDuration(quality.maxDelay)
	}
	if sent.source == n.slowSender && sent.getKind() >= wire.FirstReplicationKind && c.drawChance(0.5) {
		latency += c.drawSkewedDuration(8 * c.settings.leaseDuration)
	}
	if sent.getKind() >= wire.FirstCoreKind {
		latency += sent.source.queueFrame(len(sent.frame), true) + n.listeners[sent.toAddress].queueFrame(len(sent.frame), false)
	}
	n.scheduleDelivery(sent, latency)
}

func (n *network) scheduleDelivery(sent *packet, latency time.Duration) {
	c := n.cluster
	if n.lastArrivalTimes != nil {
		id := connection{sent.fromAddress, sent.toAddress, sent.getKind() < wire.FirstCoreKind}
		latency = max(latency, n.lastArrivalTimes[id]-c.now)
		n.lastArrivalTimes[id] = c.now + latency
	}
	c.schedule(latency, func() { n.deliver(sent) })
}

func (n *network) deliver(sent *packet) {
	target := n.listeners[sent.toAddress]
	if target == nil || target.process == nil {
		return
	}
	for _, active := range n.cuts {
		if target != sent.source && active.matches(sent, target) {
			n.cluster.tracePacket("cut", sent)
			if active.isDelay {
				active.held = append(active.held, sent)
			}
			return
		}
	}
	target.process.receive(sent)
}

// addCut returns the function that ends the cut.
func (n *network) addCut(added *cut) (remove func()) {
	n.cuts = append(n.cuts, added)
	return func() {
		n.cuts = slices.DeleteFunc(n.cuts, func(active *cut) bool { return active == added })
		for _, sent := range added.held {
			n.transmit(sent, &linkQuality{})
		}
		added.held = nil
	}
}

func (n *network) countFrames() (total uint64) {
	for _, count := range n.sentByKind {
		total += count
	}
	return total
}
