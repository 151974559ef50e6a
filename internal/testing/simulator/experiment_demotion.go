package simulator

import (
	"maps"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/health"
)

// This file has the experiments in which nodes, disks or links are slow or partly broken.

var demotionExperiments = []experimentKind{
	{"slow node", 3, 5, slowDownNode},
	{"crash beside a slow voter", 4, 6, crashBesideSlowVoter},
	{"node that is slow twice", 4, 5, slowDownNodeTwice},
	{"two slow nodes", 8, 8, slowDownTwoNodes},
	{"slowness of all nodes", 4, 6, slowDownAllNodes},
	{"two saturated nodes", 6, 7, saturateTwoNodes},
	{"extremely slow node in an overload", 4, 5, slowDownNodeInOverload},
	{"hung disk of the leader", 3, 4, hangLeaderDisk},
	{"election over slow links", 3, 3, electOverSlowLinks},
	{"failed disk", 3, 5, failDisk},
	{"broken link", 4, 6, breakLink},
	{"unreachable node", 4, 6, cutOffNode},
	{"node without inbound traffic", 4, 6, cutInboundTraffic},
}

func (e *experiment) expectDemotion(reason clustermap.Demotion, nodes ...*node) {
	e.demotable = nodes
	e.expectWithin(10*e.lease, "D2: a demotion as "+reason.String(), func() bool {
		return slices.ContainsFunc(nodes, func(n *node) bool { return e.getDemotion(n).Has(reason) })
	})
}

// slowDownNode expects a demotion of that node alone, which costs no coordinator (D1, D2).
func slowDownNode(e *experiment) {
	n := e.shuffleFollowers()[0]
	e.startTraffic()
	if e.drawChance(0.7) || e.countVoters() < len(e.nodes) {
		defer n.process.beginSlowLink(e.drawDuration(e.lease/10, e.lease/5))()
		e.expectDemotion(clustermap.Slow, n)
	} else {
		defer n.process.beginSlowSyncs(e.drawDuration(e.lease/3, e.lease/2))()
		e.expectDemotion(clustermap.SlowDisk, n)
	}
	e.expectThroughout(e.lease, "D1: three coordinators", func() bool { return len(e.listCoordinators(e.findLeader().process)) >= fullCopyCount })
}

// slowDownNodeTwice expects a relapse to lengthen the back-off (D3).
func slowDownNodeTwice(e *experiment) {
	n, backoff := e.shuffleFollowers()[0], e.settings.config.Membership.DemotionBackoff
	isDemoted := func() bool { return e.getDemotion(n).Has(clustermap.Slow) }
	slowDownUntilDemoted := func() {
		defer n.process.beginSlowLink(e.lease / 5)()
		e.expectDemotion(clustermap.Slow, n)
	}
	e.startTraffic()
	slowDownUntilDemoted()
	// A late test of bandwidth counts until the next, which follows within ConnectionTimeout.
	e.expectWithin(5*backoff+e.settings.config.Membership.Health.ConnectionTimeout, "D3: the end of a demotion", func() bool { return !isDemoted() })
	slowDownUntilDemoted()
	e.expectThroughout(5*backoff, "D3: the demotion after a relapse", isDemoted)
}

// crashBesideSlowVoter expects every key to be served after a crash, whether or not the slow voter has been demoted yet (R20).
func crashBesideSlowVoter(e *experiment) {
	voters := e.shuffleNodes(func(n *node) bool {
		return n == e.findLeader() || !clustermap.HasReplica(e.invariants.newest.Partitions[0].Voters, n.process.core.Self())
	})
	slow, crashed := voters[0], voters[1]
	e.startTraffic()
	defer slow.process.beginSlowLink(e.drawDuration(e.lease/10, e.lease/5))()
	e.demotable = []*node{slow}
	e.runFor(e.drawDuration(0, 3*e.lease))
	e.crashUntilExpelled(crashed)
	e.expectServiceWithout(crashed, "R20: service beside a slow voter")
	e.takeOver(e.findLeader().process, e.listKeysOf(0, 1)[0])
	e.startNode(crashed)
}

// slowDownTwoNodes slows one pair after another. A demotion outlasts its cause (D3), so only
// the limit keeps them to a third of the members (D4). A pair can make another node seem slow.
func slowDownTwoNodes(e *experiment) {
	e.demotable = e.nodes
	e.startTraffic()
	for pair := range slices.Chunk(e.shuffleFollowers()[:6], 2) {
		endFirst, endSecond := pair[0].process.beginSlowLink(e.lease/10), pair[1].process.beginSlowLink(e.lease/10)
		e.runFor(3 * e.lease)
		endFirst()
		endSecond()
	}
}

// beginCongestion slows all links so much that the cluster counts as overloaded (D4).
func (e *experiment) beginCongestion(delay time.Duration) {
	e.startTraffic()
	for _, p := range e.listProcesses() {
		p.beginSlowLink(delay)
	}
	e.runFor(3 * e.lease)
}

// slowDownAllNodes expects that only an extreme outlier is demoted, and keeps its replicas (D4).
func slowDownAllNodes(e *experiment) {
	config, n := &e.settings.config.Membership, e.shuffleFollowers()[0]
	switch e.random.IntN(3) {
	case 0:
		// With little traffic, few members have a measurement.
		for _, p := range e.listProcesses() {
			p.beginSlowLink(config.Health.SlowRoundTrip / 2)
		}
		e.runFor(10 * e.lease)
	case 1:
		e.beginCongestion(config.Health.SlowRoundTrip / 6)
		defer n.process.beginSlowLink(2 * config.Health.SlowRoundTrip)()
		e.runFor(3 * e.lease)
	default:
		e.beginCongestion(config.Health.SlowRoundTrip / 6)
		e.demotable = []*node{n}
		defer n.process.beginSlowSyncs(2 * e.lease)()
		e.expectThroughout(13*config.DemotionBackoff, "D4: no replica moves in an overload", func() bool { return !e.getDemotion(n).Has(clustermap.Persistent) })
	}
}

// saturateTwoNodes expects one of them to shed work in an overload, since two would exceed a quarter (B10).
func saturateTwoNodes(e *experiment) {
	config := &e.settings.config.Membership.Health
	e.beginCongestion(config.SlowRoundTrip / 6)
	e.demotable = e.shuffleFollowers()[:2]
	for _, n := range e.demotable {
		e.schedule(4*e.lease, n.process.beginSlowLink(7*config.SlowRoundTrip))
	}
	e.expectWithin(4*e.lease, "B10: a demotion as saturated", func() bool { return countDemoted(e.invariants.newest, clustermap.Saturated) > 0 })
	e.runFor(4 * e.lease)
}

// slowDownNodeInOverload expects extreme slowness to demote even then (D4).
func slowDownNodeInOverload(e *experiment) {
	n := e.shuffleFollowers()[0]
	e.beginCongestion(e.settings.config.Membership.Health.SlowRoundTrip / 6)
	defer n.process.beginSlowLink(e.drawDuration(e.lease*3/2, e.lease*7/4))()
	e.expectDemotion(clustermap.Slow, n)
}

// hangLeaderDisk expects another leader before the disk counts as hung (M6).
func hangLeaderDisk(e *experiment) {
	leader, hasSameLeader := e.findLeader(), e.watchLeader()
	e.demotable = []*node{leader}
	defer leader.process.beginStall(&leader.process.syncStall)()
	e.requestSettings(leader.process, clustermap.Parameters{})
	e.expectWithin(5*e.lease, "M6: the replacement of a leader whose disk hangs", func() bool { return !hasSameLeader() })
}

// electOverSlowLinks expects a leader although a round trip exceeds the election timeout (M6).
func electOverSlowLinks(e *experiment) {
	// maxTermCount is several more than the doublings of the election timeout.
	const maxTermCount = 10
	leader, latency, hasSameLeader := e.findLeader(), e.network.maxLatency, e.watchLeader()
	formerTerm := leader.process.core.Status().Term
	e.stop()
	e.expellable, e.demotable = e.nodes, e.nodes
	e.network.minLatency = e.drawDuration(e.lease/3, e.lease*3/5)
	e.network.maxLatency += e.network.minLatency
	e.stopNode(leader, true)
	e.expectWithin(convergenceTimeout, "M6: an election over slow links", func() bool { return !hasSameLeader() })
	if termCount := slices.Max(slices.Collect(maps.Keys(e.invariants.leaders))) - formerTerm; termCount > maxTermCount {
		e.fail("M6: an election over slow links took %d terms, expected at most %d", termCount, maxTermCount)
	}
	e.network.minLatency, e.network.maxLatency = 0, latency
	e.startNode(leader)
}

// failDisk expects a demotion only if the failure lasts (D2, D3).
func failDisk(e *experiment) {
	n := e.drawNode()
	n.process.core.SetDiskFailed(true)
	e.runFor(e.drawDuration(0, e.settings.config.Membership.DemotionDelay/3))
	n.process.core.SetDiskFailed(false)
	e.runFor(e.lease)
	n.process.core.SetDiskFailed(true)
	e.expectDemotion(clustermap.FailedDisk, n)
	n.process.core.SetDiskFailed(false)
}

// dropDataFrames leaves only membership between n and peers, and the pings of the
// control lane if keepsControlLane is set, until the clients stop.
func (e *experiment) dropDataFrames(n *node, peers []*node, keepsControlLane bool) {
	e.network.intercept = func(sent *packet) bool {
		source, target := sent.source, e.network.listeners[sent.toAddress]
		isOnLink := source != target && (source == n && slices.Contains(peers, target) || target == n && slices.Contains(peers, source))
		ping, isPing := sent.message.(*health.Ping)
		isKept := sent.getKind() < wire.FirstCoreKind || keepsControlLane && isPing && ping.Lane == wire.ControlLane
		return e.isRunning && isOnLink && !isKept
	}
}

// breakLink expects that its ends keep working together, and that nobody is expelled or demoted (M15).
func breakLink(e *experiment) {
	ends := e.shuffleFollowers()[:2]
	e.dropDataFrames(ends[0], ends[1:], false)
	e.sendToEveryHome(ends[0].process)
	for _, n := range slices.Repeat(ends, 2) {
		e.takeOver(n.process, "relayed")
		e.runFor(2 * e.lease)
	}
}

// cutOffNode expects the expulsion of a node that renews but that no peer reaches, and of
// no other. In an overload that must wait (M8).
func cutOffNode(e *experiment) {
	n, variant := e.shuffleFollowers()[0], e.random.IntN(4)
	e.demotable = e.nodes
	if variant == 0 {
		e.beginCongestion(e.settings.config.Membership.Health.SlowRoundTrip / 4)
		e.dropDataFrames(n, e.nodes, false)
		e.runFor(5 * e.lease)
		return
	}
	e.expellable = []*node{n}
	if variant == 2 {
		// The first report then names a healthy peer too.
		e.dropDataFrames(n, e.nodes[len(e.nodes)-1:], false)
		e.sendToEveryHome(n.process)
		e.runFor(e.drawDuration(0, e.lease/2))
	}
	e.dropDataFrames(n, e.nodes, variant == 1)
	e.sendToEveryHome(n.process)
	e.expectWithin(40*e.lease, "M8: the expulsion of an unreachable member", e.watchExpulsion(n))
	e.expectAbsence(n, "M8: no join without most links")
}

func (e *experiment) expectAbsence(n *node, description string) {
	e.expectThroughout(5*e.lease, description, func() bool { return e.invariants.newest.FindMemberByName(n.name) == nil })
}

// cutInboundTraffic expects a prompt expulsion although the renewals arrive (M16), and no admission afterwards (M8).
func cutInboundTraffic(e *experiment) {
	n := e.shuffleNodes(e.isCoordinator)[0]
	e.expellable, e.demotable = []*node{n}, []*node{n}
	e.stop()
	e.runFor(e.lease)
	defer e.network.addCut(&cut{sources: e.nodes, targets: []*node{n}})()
	e.expectWithin(3*e.lease, "M16: the expulsion of a member that receives nothing", e.watchExpulsion(n))
	e.stopNode(n, false)
	e.startNode(n)
	e.expectAbsence(n, "M8: no admission of a node that does not hear the leader")
}
