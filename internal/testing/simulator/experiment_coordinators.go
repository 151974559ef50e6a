package simulator

import (
	"math/rand/v2"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/membership"
)

// This file has the experiments in which a coordinator stays absent (M17 to M19).

var coordinatorExperiments = []experimentKind{
	{"restart with a long Raft log and without one coordinator", 5, 7, restartWithoutCoordinator},
	{"restart of three nodes with one declared lost", 3, 3, declareAbsentCoordinator},
	{"restart of two nodes after the third has stopped", 3, 3, restartBesideSuspendedCoordinator},
	{"crash of one of three nodes while another is paused", 3, 3, crashBesidePausedCoordinator},
}

func useDefaultCoordinators(s *settings, _ *rand.Rand) {
	s.config.Membership.LargeClusterSize = membership.DefaultConfig().LargeClusterSize
	s.config.Membership.Placement.MinVoterNodeCount = s.nodeCount // So that checkFirstVoters expects no choice.
}

// restartAllExcept crashes every node, and starts all but absent.
func (e *experiment) restartAllExcept(absent *node) {
	e.expellable, e.demotable = e.nodes, e.nodes
	for _, n := range e.nodes {
		e.stopNode(n, !e.settings.memoryDurability)
	}
	for _, n := range e.shuffleNodes(func(n *node) bool { return n == absent }) {
		e.startNode(n)
		e.runFor(e.drawSkewedDuration(e.lease))
	}
}

func (e *experiment) expectLeasesWithout(absent *node, description string) {
	e.expectWithin(15*e.lease, description, func() bool {
		return !slices.ContainsFunc(e.nodes, func(n *node) bool { return n != absent && !n.process.core.HasLease() })
	})
}

// growRaftLog changes the settings until the leader's log has entryCount entries.
func (e *experiment) growRaftLog(entryCount int) {
	e.expectWithin(e.lease*100, "M11: the changes of the settings", func() bool {
		leader := e.findLeader().process
		e.requestSettings(leader, leader.core.Map().Settings.GetParameters())
		return leader.core.Stats().Membership.RaftLogEntries >= entryCount
	})
}

func restartWithoutCoordinator(e *experiment) {
	e.expectWithin(5*e.lease, "M17: at least five coordinators", func() bool { return len(e.listCoordinators(e.findLeader().process)) >= 5 })
	e.growRaftLog(drawOne(e.random, 0, 100, e.settings.config.Membership.MaxLogEntries/2))
	absent := drawOne(e.random, e.listCoordinators(e.findLeader().process)...)
	e.restartAllExcept(absent)
	e.expectLeasesWithout(absent, "M17: a leader without one coordinator")
	e.startNode(absent)
}

func declareAbsentCoordinator(e *experiment) {
	absent := e.drawNode()
	e.restartAllExcept(absent)
	e.expectThroughout(4*e.lease, "M6: the wait for the third coordinator", func() bool { return e.findLeader() == nil })
	caller := e.shuffleNodes(func(n *node) bool { return n == absent })[0].process
	caller.runStep(func() { caller.core.RemoveNode(absent.name, clientapi.DeclareDiskLost, func(error) {}) })
	e.expectLeasesWithout(absent, "M19: a leader after a declaration")
	e.runFor(e.settings.config.Membership.RemovalTimeout)
	e.startNode(absent)
}

func restartBesideSuspendedCoordinator(e *experiment) {
	absent := e.drawNode()
	e.expellable, e.demotable, e.settings.immediateNoticeRate = e.nodes, e.nodes, 1
	e.stopNode(absent, false)
	e.runFor(6 * e.lease)
	e.restartAllExcept(absent)
	e.expectLeasesWithout(absent, "M18: a leader without a suspended coordinator")
	e.startNode(absent)
}

func crashBesidePausedCoordinator(e *experiment) {
	nodes := e.shuffleNodes(func(*node) bool { return false })
	resume := e.pauseUntilAbsent(nodes[0], 8*e.lease)
	e.expellable, e.demotable = e.nodes, e.nodes
	e.runFor(e.drawDuration(e.lease, 20*e.lease))
	e.stopNode(nodes[1], false)
	e.runFor(e.drawSkewedDuration(4 * e.lease))
	resume()
	e.expectLeasesWithout(nodes[1], "M18: a leader after the return of a paused coordinator")
	e.startNode(nodes[1])
}
