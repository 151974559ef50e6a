package simulator

import (
	"math/rand/v2"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file has the experiments in which an operator declares nodes lost that are only cut off (M20).

var declarationExperiments = []experimentKind{{"declaration during a split", 6, 7, declareDuringSplit}}

// makeAllNodesVoters gives replicas to coordinators too.
func makeAllNodesVoters(s *settings, _ *rand.Rand) {
	s.zoneCount, s.config.Membership.Placement.MinVoterNodeCount = s.nodeCount, s.nodeCount
}

// drawSplit returns two voters of key, of which at most one is a coordinator.
func (e *experiment) drawSplit() (key string, group []*node) {
	for _, id := range e.random.Perm(len(e.invariants.newest.Partitions)) {
		key = e.listKeysOf(clustermap.PartitionID(id), 1)[0]
		voters := e.shuffleNodes(func(n *node) bool { return e.countVotersAmong(key, n) == 0 })
		if index := slices.IndexFunc(voters, func(n *node) bool { return !e.isCoordinator(n) }); index >= 0 {
			return key, []*node{voters[index], voters[(index+1)%len(voters)]}
		}
	}
	e.fail("R12: all voters are coordinators")
	return "", nil
}

// declareDuringSplit cuts off an owner with a write quorum. Once that quorum is declared lost,
// the owner must answer nothing, and the other side must serve the key.
func declareDuringSplit(e *experiment) {
	e.stop()
	e.awaitHealth()
	key, group := e.drawSplit()
	owner, others := group[0].process, e.shuffleNodes(func(n *node) bool { return slices.Contains(group, n) })
	token := e.execute(owner, &operation{key: key, action: actionAcquire, setsValue: true}).token
	// The declarations would lose a write that has not reached its third voter.
	e.runFor(2*e.settings.config.Ownership.RequestTimeout + e.settings.config.OwnerLog.FlushInterval)
	e.expellable, e.demotable = group, e.nodes
	defer e.network.addCut(&cut{sources: group, targets: others, isDelay: e.drawChance(0.5)})()
	defer e.network.addCut(&cut{sources: others, targets: group, isDelay: e.drawChance(0.5)})()
	for _, n := range group {
		e.expectWithin(10*e.lease, "M3: the expulsion of a cut-off member", e.watchExpulsion(n))
	}
	e.runFor(e.drawSkewedDuration(8 * e.lease))

	declaredCount, caller := 0, others[0].process
	for _, n := range group {
		caller.runDeclaration(n.name, func(err error) {
			if declaredCount++; err != nil {
				e.fail("M20: the declaration of %s failed: %v", n.name, err)
			}
		})
	}
	e.expectWithin(convergenceTimeout, "M20: the end of the declarations", func() bool { return declaredCount == len(group) })
	for _, probe := range []*operation{{key: key, token: token, confirmRead: true}, {key: key, token: token, action: actionIncrement}} {
		e.history.recordCall(probe)
		pending := e.history.submit(owner, probe, 2*e.lease, func() {})
		if e.expectWithin(4*e.lease, "the timeout of a request", func() bool { return pending.isDone }); probe.err == nil {
			e.fail("M20: %v succeeded on %s, which is declared lost", probe, owner.node.name)
		}
	}
	e.execute(caller, &operation{key: key, action: actionAcquire, setsValue: true})
}
