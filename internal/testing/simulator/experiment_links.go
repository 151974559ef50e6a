package simulator

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// This file has the experiments about single links: their relays (M15), and what their speed says about a node (D2).

var linkExperiments = []experimentKind{
	{"flapping link", 4, 5, flapLink},
	{"drain of a relay", 5, 6, drainRelay},
	{"pauses that seem like broken links", 4, 6, pauseWithoutRelays},
	{"broken link to the leader", 5, 6, cutLinkToLeader},
	{"slow links to all but one peer", 4, 4, slowDownMostLinks},
	{"loss of all data links", 4, 6, cutAllDataLinks},
	{"link with a queue", 4, 5, queueOneLink},
	{"overload beside a slow node", 4, 6, overloadBesideSlowNode},
}

func isRelayed(source, target *node) bool {
	return slices.Contains(source.process.core.GetLinkMonitor().GetStatus().RelayedPeers, target.name)
}

// cutLinkUntilRelayed returns the ends of a link that has been cut in one direction or both.
func (e *experiment) cutLinkUntilRelayed() (ends []*node, broken *cut, repair func()) {
	ends = e.shuffleFollowers()[:2]
	broken = &cut{sources: ends[:1+e.random.IntN(2)], targets: ends}
	repair = e.network.addCut(broken)
	e.keepMoving(ends)
	e.expectWithin(5*e.lease, "M15: a relay for a broken link", func() bool { return isRelayed(ends[0], ends[1]) })
	return ends, broken, repair
}

// keepMoving makes nodes take a record from each other until the clients stop.
func (e *experiment) keepMoving(nodes []*node) {
	if e.isRunning {
		for _, n := range nodes {
			e.sendToEveryHome(n.process)
			n.process.submitUnchecked(owner.Request{Key: "moving", Payload: &owner.Acquire{}}, func(error) {})
		}
		e.schedule(e.lease/4, func() { e.keepMoving(nodes) })
	}
}

// flapLink expects a path to stay relayed while its link works for only a few tests at a time.
func flapLink(e *experiment) {
	ends, broken, repair := e.cutLinkUntilRelayed()
	for range 5 {
		repair()
		e.expectThroughout(e.lease, "M15: the relay of a flapping link", func() bool { return isRelayed(ends[0], ends[1]) })
		repair = e.network.addCut(broken)
		e.runFor(e.drawDuration(e.lease, 2*e.lease))
	}
	repair()
}

// drainRelay expects the paths to leave a relay while it still works.
func drainRelay(e *experiment) {
	ends, _, repair := e.cutLinkUntilRelayed()
	defer repair()
	countForwarded := func(n *node) uint64 { return n.process.core.GetLinkMonitor().GetStatus().ForwardedFrames }
	e.runFor(e.lease)
	relay := slices.MaxFunc(e.nodes, func(a, b *node) int { return cmp.Compare(countForwarded(a), countForwarded(b)) })
	if slices.Contains(ends, relay) {
		return
	}
	// A handle keeps the node a member for the period of its drain.
	const drainLeases = 12
	e.takeOver(relay.process, "held")
	relay.process.beginDrain(drainLeases * e.lease)
	e.expellable = []*node{relay}
	e.runFor(4 * e.lease)
	isUsed := false
	e.network.intercept = func(sent *packet) bool {
		isUsed = isUsed || sent.envelope != nil && sent.source == relay && sent.getKind() >= wire.FirstReplicationKind
		return false
	}
	e.expectThroughout(e.lease, "M15: no frames through a draining relay", func() bool { return !isUsed })
	e.network.intercept = nil
	e.expectWithin(convergenceTimeout, "M9: the end of a drain", relay.process.core.HasLeft)
	e.stopNode(relay, false)
	e.startNode(relay)
}

func (e *experiment) expectNoRelayedData(duration time.Duration, description string) {
	e.expectThroughout(duration, description, func() bool { return e.counters["relayed data frames"] == 0 })
}

// pauseWithoutRelays expects that a node which answers late on all paths gets no relay.
func pauseWithoutRelays(e *experiment) {
	e.startTraffic()
	e.expellable = e.nodes
	for range 4 {
		e.pauseFor(e.shuffleFollowers()[0], e.drawDuration(e.lease/2, e.lease*3/4))
		e.expectNoRelayedData(2*e.lease, "M15: no relay to a paused node")
	}
}

// cutLinkToLeader expects a member to renew its lease through a relay.
func cutLinkToLeader(e *experiment) {
	ends := []*node{e.findLeader(), e.shuffleNodes(e.isCoordinator)[0]}
	e.stop()
	e.runFor(e.lease)
	e.network.intercept = func(sent *packet) bool {
		target := e.network.listeners[sent.toAddress]
		return sent.source != target && slices.Contains(ends, sent.source) && slices.Contains(ends, target)
	}
	e.runFor(5 * e.lease)
	e.network.intercept = nil
}

// delayFrames adds delay to the direct data frames for which matches is true.
func (e *experiment) delayFrames(delay time.Duration, matches func(source, target *node) bool) (end func()) {
	e.network.intercept = func(sent *packet) bool {
		isDelayed := sent.envelope == nil && sent.getKind() >= wire.FirstCoreKind && matches(sent.source, e.network.listeners[sent.toAddress])
		if isDelayed {
			e.schedule(delay, func() { e.network.deliver(sent) })
		}
		return isDelayed
	}
	return func() { e.network.intercept = nil }
}

// slowDownMostLinks expects no demotion of a node that one observer finds fast (D2).
func slowDownMostLinks(e *experiment) {
	nodes := e.shuffleNodes(func(*node) bool { return false })
	e.startTraffic()
	e.runFor(2 * e.lease) // An idle observer has no round trips to report.
	defer e.delayFrames(e.lease/6, func(source, target *node) bool { return source == nodes[0] && slices.Contains(nodes[2:], target) })()
	e.runFor(6 * e.lease)
}

// prolongDemotions makes the back-off outlast the time between two tests of bandwidth, as in production.
func prolongDemotions(s *settings, _ *rand.Rand) {
	s.config.Membership.DemotionBackoff = 6 * s.leaseDuration
}

// narrowOneLink expects a demotion without a load on the link, which lasts while the cluster is idle (D2, D3).
func narrowOneLink(e *experiment) {
	const bytesPerSecond = 400_000
	n := e.shuffleFollowers()[0]
	defer n.process.beginNarrowLink(bytesPerSecond)()
	e.demotable = []*node{n}
	e.keepMoving(e.nodes)
	e.expectWithin(15*e.lease, "D2: the demotion of a node with a narrow link", func() bool { return e.getDemotion(n).Has(clustermap.Slow) })
	e.stop()
	e.expectThroughout(12*e.lease, "D3: a demotion in an idle cluster", func() bool { return e.getDemotion(n).Has(clustermap.Slow) })
}

// cutAllDataLinks expects no expulsion, since no majority would remain (M8).
func cutAllDataLinks(e *experiment) {
	e.demotable = e.nodes
	e.keepMoving(e.nodes)
	e.runFor(e.lease)
	e.network.intercept = func(sent *packet) bool {
		return sent.toAddress != sent.fromAddress && sent.getKind() >= wire.FirstCoreKind
	}
	e.runFor(16 * e.lease)
	e.network.intercept = nil
}

// queueOneLink expects a link that answers late to be used again at once, since a relay would hide its queue (B5).
func queueOneLink(e *experiment) {
	ends, _, repair := e.cutLinkUntilRelayed()
	e.demotable = ends
	e.runFor(e.lease)
	defer e.delayFrames(e.lease/3, func(source, target *node) bool { return source == ends[0] && target == ends[1] })()
	repair()
	// That is the longest time between two tests, and one late reply.
	e.expectWithin(2*e.lease+e.lease/2, "M15: the return to a link with a queue", func() bool { return !isRelayed(ends[0], ends[1]) })
}

// overloadBesideSlowNode expects a slow node to stay demoted although the others become slow too (D3).
func overloadBesideSlowNode(e *experiment) {
	n := e.shuffleFollowers()[0]
	e.startTraffic()
	e.runFor(e.lease)
	n.process.beginSlowLink(e.lease / 3)
	e.expectDemotion(clustermap.Slow, n)
	e.beginCongestion(e.settings.config.Membership.Health.SlowRoundTrip / 6)
	e.expectThroughout(4*e.lease, "D3: the demotion of a slow node in an overload", func() bool { return e.getDemotion(n).Has(clustermap.Slow) })
	n.process.linkDelay = 0
}
