package simulator

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file has the experiments in which a partition recovers from disks that are not all current (R8).

var recoveryExperiments = []experimentKind{
	{"two unmounted disks of nodes that are no coordinators", 6, 7, unmountTwoDisks},
	{"return of a replaced voter", 7, 8, resumeReplacedVoter},
}

// unmountTwoDisks restarts the cluster while two voters of a partition have empty disks, and the third
// is absent. It must recover nothing until the disks are back or declared lost (R8, M6).
func unmountTwoDisks(e *experiment) {
	voters, hasSameLeader := e.invariants.newest.Partitions[0].Voters, e.watchLeader()
	emptied := []*node{e.findNode(voters[0].Incarnation), e.findNode(voters[1].Incarnation)}
	absent := e.findNode(voters[2].Incarnation)
	coordinators := e.listCoordinators(e.findLeader().process)
	quorumSize := clustermap.WriteQuorumSize(len(coordinators))
	blocksElection := len(slices.DeleteFunc(coordinators, func(n *node) bool { return slices.Contains(emptied, n) })) < quorumSize
	e.expellable, e.demotable = e.nodes, e.nodes
	for _, n := range e.nodes {
		e.stopNode(n, false)
	}
	for _, n := range emptied {
		n.backup, n.disk = n.disk, newEmptyDisk()
	}
	for _, n := range e.shuffleNodes(func(n *node) bool { return n == absent }) {
		e.startNode(n)
	}
	defer e.startNode(absent)
	e.expectThroughout(6*e.lease, "R8: the wait for two empty disks", func() bool {
		return !emptied[0].process.core.IsReady() && (!blocksElection || hasSameLeader())
	})
	for _, n := range emptied {
		e.stopNode(n, false)
		n.disk = n.backup
		e.startNode(n)
	}
}

// resumeReplacedVoter expects a recovery to wait for a crashed voter if a process that seems
// continuous has an outdated disk, and to finish once that voter is back.
func resumeReplacedVoter(e *experiment) {
	voters := e.shuffleVoters()
	e.expellable, e.demotable = voters, voters
	endReplacement := e.beginReplacement(voters[0])
	e.awaitHealth()
	e.stopNode(voters[1], true)
	endReplacement()
	e.runFor(e.drawDuration(4*e.lease, 8*e.lease))
	e.startNode(voters[1])
}
