package simulator

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/placement"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// This file has the experiments in which a reconfiguration meets a slow node (R17, D1).

var slowVoterExperiments = []experimentKind{
	{"slow voter whose successor cannot copy", 7, 8, (*experiment).slowDownVoterBeforeCopy},
	{"slow successor of a voter", 7, 8, (*experiment).slowDownReceiver},
}

// checkStopBeside asserts that no voter is safe to stop while it shares a partition with slow.
func (e *experiment) checkStopBeside(slow *node) {
	newest := e.invariants.newest
	for _, partition := range newest.Partitions {
		for _, voter := range partition.Voters {
			if voter.Name != slow.name && clustermap.HasReplica(partition.Voters, slow.process.core.Self()) && placement.CheckSafeToStop(newest, []string{voter.Name}) == nil {
				e.fail("R17: %s is safe to stop beside the slow voter %s", voter.Name, slow.name)
			}
		}
	}
}

// blockNewVoters keeps the nodes without replicas from finishing a copy.
func (e *experiment) blockNewVoters() (blocked []*node, end func()) {
	blocked = e.shuffleNodes(e.hasReplicas)
	return blocked, e.network.addCut(&cut{sources: e.nodes, targets: blocked, kind: replication.KindCompareReply})
}

func (e *experiment) expectRemovalOfSlowVoter(slow *node, description string) {
	defer slow.process.beginSlowLink(e.drawDuration(e.lease/10, e.lease/5))()
	e.expectDemotion(clustermap.Slow, slow)
	e.expectWithin(3*e.lease, description, func() bool { return !e.hasReplicas(slow) })
}

func (e *experiment) slowDownVoterBeforeCopy() {
	_, unblock := e.blockNewVoters()
	defer unblock()
	e.startTraffic()
	e.expectRemovalOfSlowVoter(e.shuffleVoters()[0], "R17: the removal of a slow voter before its successor has copied")
}

func (e *experiment) slowDownReceiver() {
	blocked, unblock := e.blockNewVoters()
	defer unblock()
	defer e.startNodes()
	e.startTraffic()
	e.crashUntilExpelled(e.shuffleVoters()[0])
	e.expectWithin(5*e.lease, "R7: the choice of a successor", func() bool { return slices.ContainsFunc(blocked, e.hasReplicas) })
	e.expectRemovalOfSlowVoter(blocked[slices.IndexFunc(blocked, e.hasReplicas)], "D1: the end of a copy to a slow node")
}
