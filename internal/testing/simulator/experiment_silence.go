package simulator

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/placement"
)

// This file has the experiments in which nodes stop answering.

var silenceExperiments = []experimentKind{
	{"short pause", 3, 6, pauseBriefly},
	{"long pause", 3, 6, pauseUntilExpelled},
	{"pause of two nodes", 5, 7, pauseTwoNodes},
	{"pause of all nodes", 2, 5, pauseAllNodes},
	{"pause in an overload", 4, 5, pauseInOverload},
	{"starvation", 4, 5, starveNode},
	{"exit with a notice", 3, 6, exitWithNotice},
	{"repeated expulsions", 4, 5, expelRepeatedly},
	{"crash beside a flapping node", 3, 3, crashBesideFlappingNode},
	{"crash and pause of two voters", 3, 7, crashAndPauseVoters},
	{"crash before an outage", 4, 5, crashBeforeOutage},
	{"crash loop", 4, 5, crashRepeatedly},
}

func (e *experiment) pauseFor(n *node, duration time.Duration) {
	e.tracef("%s pauses for %v", n.name, duration)
	if duration > e.lease/4 {
		e.demotable = append(e.demotable, n)
	}
	e.schedule(duration, n.process.beginStall(&n.process.paused))
}

// expelByPause pauses n until it is expelled, which must take no longer than timeout.
func (e *experiment) expelByPause(n *node, timeout time.Duration) { e.pauseUntilAbsent(n, timeout)() }

// pauseUntilAbsent is expelByPause, except that the caller ends the pause.
func (e *experiment) pauseUntilAbsent(n *node, timeout time.Duration) (resume func()) {
	e.tracef("%s pauses", n.name)
	e.expellable, e.demotable = []*node{n}, []*node{n}
	resume = n.process.beginStall(&n.process.paused)
	e.expectWithin(timeout, "M3: the expulsion of a silent member", e.watchExpulsion(n))
	return resume
}

func (e *experiment) awaitRejoin(n *node) {
	e.expectWithin(5*e.lease, "M3: a rejoin", func() bool { return e.invariants.newest.IsMember(n.process.core.Self()) && n.process.core.HasLease() })
}

func pauseBriefly(e *experiment) {
	e.pauseFor(e.drawNode(), e.drawSkewedDuration(e.lease/4))
	e.runFor(2 * e.lease)
}

// pauseUntilExpelled may lower the lease meanwhile, which must not shorten the wait (M11).
func pauseUntilExpelled(e *experiment) {
	if leader := e.findLeader().process; e.drawChance(0.5) {
		e.requestSettings(leader, clustermap.Parameters{LeaseDuration: 2 * e.lease})
		e.runFor(e.lease)
		e.requestSettings(leader, clustermap.Parameters{LeaseDuration: e.lease})
	}
	e.expelByPause(e.drawNode(), 20*e.lease)
}

// crashBeforeOutage expects that a long outage does not use up a token's grace period (N6).
func crashBeforeOutage(e *experiment) {
	const key, outageDuration = "session", 11 * time.Second
	holder := e.shuffleNodes(e.isCoordinator)[0]
	token := e.execute(holder.process, &operation{key: key, action: actionAcquire, setsValue: true}).token
	e.stop()
	e.awaitTruncation() // A record that is only in a log needs no read of a disk.
	for _, p := range e.listProcesses() {
		e.schedule(outageDuration, p.beginStall(&p.readers.stall))
	}
	e.expellable = []*node{holder}
	e.stopNode(holder, true)
	e.runFor(outageDuration)
	e.execute(e.findLeader().process, &operation{key: key, action: actionAcquire, condition: clientapi.Condition{Token: token}})
	e.startNode(holder)
}

// pauseTwoNodes expects another lease of waiting, also for the last node to return (M3).
func pauseTwoNodes(e *experiment) {
	nodes, shorter := e.shuffleNodes(e.isCoordinator), e.lease*8/5-e.drawSkewedDuration(e.lease*17/20)
	e.pauseFor(nodes[0], shorter)
	e.pauseFor(nodes[1], e.drawDuration(shorter, max(e.lease*8/5, shorter+e.lease*3/4)))
	e.runFor(3 * e.lease)
}

// pauseAllNodes expects that the leader's own stall expels nobody (M3).
func pauseAllNodes(e *experiment) {
	duration, leader := e.drawDuration(e.lease, 5*e.lease), e.findLeader()
	for _, n := range e.shuffleFollowers() {
		e.pauseFor(n, duration+e.drawSkewedDuration(e.lease/10))
	}
	e.pauseFor(leader, duration)
	e.runFor(duration + 2*e.lease)
}

// pauseInOverload expects a longer wait if most members answer late, but not for a backlog that the silence causes (M3).
func pauseInOverload(e *experiment) {
	paused, overloaded := e.shuffleNodes(e.isCoordinator)[0], e.findLeader().process
	if e.drawChance(0.5) {
		e.beginCongestion(e.settings.config.Membership.Health.SlowRoundTrip / 4)
		e.pauseFor(paused, e.drawDuration(e.lease, e.lease*3/2))
		e.runFor(e.lease * 8 / 5)
		return
	}
	e.stop()
	e.runFor(e.lease)
	endOverload := func() {}
	e.schedule(tickInterval, func() { endOverload = e.beginOverload(overloaded) })
	e.expelByPause(paused, e.lease*3/2)
	endOverload()
}

// starveNode expects an expulsion only after the starvation timeout (M14).
func starveNode(e *experiment) {
	n, timeout := e.shuffleNodes(e.isCoordinator)[0], e.settings.config.Membership.Health.MaxSilence
	defer n.process.beginStall(&n.process.controlStall)()
	n.process.reportStarvation()
	e.excusable = []*node{n}
	e.runFor(2 * e.lease)
	if e.getDemotion(n) != clustermap.Late {
		e.fail("D6: the starved %s is not late after two leases", n.name)
	}
	e.runFor(timeout - 2*e.lease)
	e.expellable = []*node{n}
	e.expectWithin(timeout, "M14: the expulsion of a starved member", e.watchExpulsion(n))
}

// exitWithNotice expects an expulsion without any timeout, although the notice may reach
// only one coordinator, and frames of the process may follow it (M13).
func exitWithNotice(e *experiment) {
	n, hasSameLeader := e.drawNode(), e.watchLeader()
	p, wasLeader, isExpelled := n.process, n == e.findLeader(), e.watchExpulsion(n)
	var lastFrames []*packet
	e.network.intercept = func(sent *packet) bool {
		if sent.source == n {
			lastFrames = append(lastFrames, sent)
		}
		return false
	}
	e.runFor(e.drawDuration(0, e.lease/4))
	e.network.intercept = nil
	if plan := &p.watcher.plan; e.drawChance(0.5) {
		plan.Coordinators = []string{drawOne(e.random, plan.Coordinators...)}
	}
	e.expellable, e.settings.immediateNoticeRate = []*node{n}, 1
	e.stopNode(n, true)
	for _, duplicate := range lastFrames {
		e.schedule(e.drawSkewedDuration(8*e.settings.maxLatency), func() { e.network.deliver(duplicate) })
	}
	e.expectWithin(e.settings.config.Membership.ElectionTimeout*3/5, "M13: the expulsion of an exited member", isExpelled)
	e.expectThroughout(e.lease/2, "M13: the leader outlasts the exit of another node", func() bool { return wasLeader || hasSameLeader() })
	e.startNode(n)
}

// expelRepeatedly expects a demotion from the second expulsion on, whose back-off
// grows, and which a restart ends (D3, D5).
func expelRepeatedly(e *experiment) {
	n, backoff := e.shuffleNodes(e.isCoordinator)[0], e.settings.config.Membership.DemotionBackoff
	isFlapping := func() bool { return e.getDemotion(n).Has(clustermap.Flapping) }
	for index := range 2 + e.random.IntN(2) {
		if e.expelByPause(n, 5*e.lease); index > 0 {
			e.expectWithin(2*e.lease, "D5: the demotion of a flapping node", isFlapping)
			e.expectThroughout(backoff<<(index-1)-e.lease/4, "D3: the demotion of a flapping node", isFlapping)
			e.expectWithin(4*backoff, "D3: the end of a demotion", func() bool { return !isFlapping() })
		}
		e.awaitHealth()
	}
	e.demotable = nil
	e.restartAfterExpulsion(n)
}

// crashBesideFlappingNode expects the other two nodes of three to serve every partition,
// whether the crash falls into a pause of the flapping node or follows it (D1).
func crashBesideFlappingNode(e *experiment) {
	flapping := e.shuffleFollowers()[0]
	crashed := e.shuffleNodes(func(n *node) bool { return n == flapping })[0]
	e.expelByPause(flapping, 5*e.lease)
	e.awaitHealth()
	e.pauseFor(flapping, e.lease*7/4)
	e.runFor(e.drawDuration(e.lease*3/2, e.lease*5/2))
	e.expellable, e.demotable = e.nodes, e.nodes
	e.stopNode(crashed, true)
	e.expectServiceWithout(crashed, "D1: two of three nodes serve although one is flapping")
	e.startNode(crashed)
}

// pauseFlappingCoordinator expects it to keep that role while it is absent or demoted, since no other node can have it (D1).
func pauseFlappingCoordinator(e *experiment) {
	n := e.shuffleFollowers()[0]
	isRaftVoter := func() bool { return slices.Contains(e.listCoordinators(e.findLeader().process), n) }
	e.stop()
	e.expelByPause(n, 5*e.lease)
	e.awaitHealth()
	resume := e.pauseUntilAbsent(n, 5*e.lease)
	e.expectThroughout(15*e.lease, "M18: the vote of a paused third coordinator", isRaftVoter)
	resume()
	e.expectDemotion(clustermap.Flapping, n)
	e.expectWithin(2*e.lease, "D1: a flapping node as the third coordinator", isRaftVoter)
}

// crashAndPauseVoters expects service from the processes that kept running (R8).
func crashAndPauseVoters(e *experiment) {
	voters := drawOne(e.random, e.invariants.newest.Partitions...).Voters
	nodes := e.shuffleNodes(func(n *node) bool { return !clustermap.HasReplica(voters, n.process.core.Self()) })
	e.expellable, e.settings.immediateNoticeRate = nodes[:2], drawOne(e.random, 0.0, 1)
	e.pauseFor(nodes[0], e.drawDuration(e.lease, 4*e.lease))
	e.stopNode(nodes[1], true)
	e.runFor(4 * e.lease)
	e.expectServiceWithout(nodes[1], "R8: a recovery without the crashed voter")
	e.startNode(nodes[1])
}

// expectServiceWithout waits until crashed has no role, and every partition has a write quorum.
func (e *experiment) expectServiceWithout(crashed *node, description string) {
	e.expectWithin(20*e.lease, description, func() bool {
		newest := e.invariants.newest
		return newest.FindMemberByName(crashed.name) == nil && len(newest.Members) == len(e.nodes)-1 && placement.Diagnose(newest).UnavailablePartitions == 0
	})
}

func (e *experiment) restartAfterExpulsion(n *node) {
	e.crashUntilExpelled(n)
	e.startNode(n)
}

func (e *experiment) crashUntilExpelled(n *node) {
	isExpelled := e.watchExpulsion(n)
	if !slices.Contains(e.expellable, n) {
		e.expellable = append(e.expellable, n)
	}
	e.stopNode(n, true)
	e.expectWithin(10*e.lease, "M3: the expulsion of a stopped member", isExpelled)
}

// crashRepeatedly expects a demotion at the third restart (D5).
func crashRepeatedly(e *experiment) {
	n := e.shuffleNodes(e.isCoordinator)[0]
	e.settings.immediateNoticeRate = drawOne(e.random, 0.0, 1)
	for range 2 {
		e.restartAfterExpulsion(n)
		e.awaitHealth()
	}
	e.demotable = []*node{n}
	e.restartAfterExpulsion(n)
	e.expectWithin(2*e.lease, "D5: the demotion of a crash loop", func() bool { return e.getDemotion(n).Has(clustermap.Flapping) })
}
