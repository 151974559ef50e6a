package simulator

import (
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// This file has the experiments about which nodes join or stay with some of their links broken (M8, M15).

var resignationExperiments = []experimentKind{
	{"join without a link to the leader", 4, 5, joinThroughRelay},
	{"rejoin without replies", 4, 5, dropJoinReplies},
	{"broken links to all coordinators", 8, 8, cutLinksToCoordinators},
	{"unreachable node without requests", 4, 6, cutOffIdleNode},
	{"rejoin without data links", 4, 6, rejoinWithoutLinks},
	{"leader with one data link", 5, 6, cutOffLeader},
}

func joinThroughRelay(e *experiment) {
	joiner := e.addNode()
	ends := []*node{joiner, e.findLeader()}
	defer e.network.addCut(&cut{sources: ends, targets: ends})()
	e.expellable, e.demotable = ends[:1], ends[:1]
	e.startNode(joiner)
	e.expectWithin(20*e.lease, "M15: a join through a relay", joiner.process.core.IsReady)
}

func dropJoinReplies(e *experiment) {
	n := e.shuffleNodes(e.isCoordinator)[0]
	e.network.intercept = func(sent *packet) bool { return getMessageName(sent.message) == "messages.JoinReply" }
	e.expelByPause(n, 5*e.lease)
	e.expectAbsence(n, "M8: no admission of a node that would not learn of it")
	e.network.intercept = nil
}

// cutLinksToCoordinators expects a member to renew its lease through another.
func cutLinksToCoordinators(e *experiment) {
	side := e.shuffleNodes(e.isCoordinator)[:1]
	p := side[0].process
	e.stop()
	e.expellable, e.demotable = side, side
	defer e.network.addCut(&cut{sources: side, targets: e.listCoordinators(p)})()
	e.runFor(2 * e.lease)
	e.expectWithin(20*e.lease, "M15: a lease without a link to any coordinator", p.core.HasLease)
}

// dropAllDataFrames drops those to and from n, also after the clients have stopped.
func (e *experiment) dropAllDataFrames(n *node) (end func()) {
	e.expellable, e.demotable = []*node{n}, e.nodes
	e.network.intercept = func(sent *packet) bool {
		return sent.getKind() >= wire.FirstCoreKind && (sent.source == n) != (sent.toAddress == n.address)
	}
	return func() { e.network.intercept = nil }
}

// cutOffIdleNode expects a node to test its links once a grant says that a peer cannot reach it.
func cutOffIdleNode(e *experiment) {
	e.stop()
	e.awaitExpiries()
	nodes := e.shuffleFollowers()
	e.takeOver(nodes[0].process, graceKey)
	e.runFor(4 * e.lease)
	defer e.dropAllDataFrames(nodes[0])()
	nodes[1].process.submitUnchecked(owner.Request{
		Key:     graceKey,
		Payload: &owner.Execute{Step: owner.Step{Operations: []record.Operation{record.Read()}}},
		Timeout: verificationTimeout,
	}, func(error) {})
	e.expectWithin(20*e.lease, "M8: the resignation of an idle member", e.watchExpulsion(nodes[0]))
}

// rejoinWithoutLinks expects a resignation without the time that first handshakes get.
func rejoinWithoutLinks(e *experiment) {
	n := e.shuffleNodes(e.isCoordinator)[0]
	e.stop()
	e.runFor(2 * e.lease)
	resume := e.pauseUntilAbsent(n, 5*e.lease)
	defer e.dropAllDataFrames(n)()
	resume()
	e.awaitRejoin(n)
	e.expectWithin(e.settings.config.Membership.Health.ConnectionTimeout, "M8: a resignation after a rejoin", e.watchExpulsion(n))
}

// cutOffLeader expects a leader to hand over before it resigns.
func cutOffLeader(e *experiment) {
	leader, hasSameLeader := e.findLeader(), e.watchLeader()
	e.expellable, e.demotable = []*node{leader}, e.nodes
	e.dropDataFrames(leader, e.shuffleFollowers()[1:], false)
	e.sendToEveryHome(leader.process)
	if e.expectWithin(40*e.lease, "M8: the expulsion of a leader without most links", e.watchExpulsion(leader)); hasSameLeader() {
		e.fail("M8: %s has remained the leader without most links", leader.name)
	}
}
