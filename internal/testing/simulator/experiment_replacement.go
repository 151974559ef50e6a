package simulator

import (
	"math/rand/v2"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership"
)

// This file has the experiments that show which time counts towards the replacement of a lost voter (R7).

var replacementExperiments = []experimentKind{
	{"election before a replacement", 7, 8, (*experiment).electBeforeReplacement},
	{"outage of Raft before a replacement", 7, 8, (*experiment).splitCoordinatorsBeforeReplacement},
}

func prolongReplacement(s *settings, random *rand.Rand) {
	separateVotersFromCoordinators(s, random)
	s.config.Membership.Placement.ReplacementDelay = 8 * s.leaseDuration
}

func (c *cluster) hasAllVoters() bool {
	return !slices.ContainsFunc(c.invariants.newest.Partitions, func(partition *clustermap.Partition) bool { return len(partition.Voters) < fullCopyCount })
}

// crashVoter returns once the other two are the voters.
func (e *experiment) crashVoter() {
	e.stop()
	e.expellable, e.demotable = e.nodes, e.nodes
	e.crashUntilExpelled(e.shuffleVoters()[0])
	e.expectWithin(2*e.lease, "R7: the removal of a lost voter", func() bool { return !e.hasAllVoters() })
}

func (e *experiment) electBeforeReplacement() {
	defer e.startNodes()
	e.crashVoter()
	e.runFor(6 * e.lease)
	leader := e.findLeader().process
	defer leader.beginStall(&leader.paused)()
	e.expectWithin(7*e.lease, "R7: a replacement under the next leader", e.hasAllVoters)
}

func (e *experiment) splitCoordinatorsBeforeReplacement() {
	defer e.startNodes()
	e.crashVoter()
	e.network.intercept = func(sent *packet) bool {
		_, isForCoordinator := sent.message.(*membership.CoordinatorMessage)
		return isForCoordinator
	}
	e.runFor(8 * e.lease)
	e.network.intercept = nil
	e.expectThroughout(4*e.lease, "R7: the wait for a lost voter after an outage", func() bool { return !e.hasAllVoters() })
}
