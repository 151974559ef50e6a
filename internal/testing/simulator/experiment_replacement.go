package simulator

import (
	"math/rand/v2"

	"github.com/roamkv/roamkv/internal/protocol/membership"
)

// This file has the experiments that show which time counts towards the replacement of a lost voter (R21).

var replacementExperiments = []experimentKind{
	{"election before a replacement", 7, 8, electBeforeReplacement},
	{"outage of Raft before a replacement", 7, 8, splitCoordinatorsBeforeReplacement},
}

func prolongReplacement(s *settings, random *rand.Rand) {
	separateVotersFromCoordinators(s, random)
	s.config.Membership.Placement.ReplacementDelay = 8 * s.leaseDuration
}

// crashVoter returns once a voter has been expelled.
func (e *experiment) crashVoter() {
	e.stop()
	e.expellable, e.demotable = e.nodes, e.nodes
	e.crashUntilExpelled(e.shuffleVoters()[0])
}

func electBeforeReplacement(e *experiment) {
	defer e.startNodes()
	e.crashVoter()
	e.runFor(6 * e.lease)
	leader := e.findLeader().process
	defer leader.beginStall(&leader.paused)()
	e.expectWithin(7*e.lease, "R21: a replacement under the next leader", e.hasAllCopies)
}

func splitCoordinatorsBeforeReplacement(e *experiment) {
	defer e.startNodes()
	e.crashVoter()
	e.network.intercept = func(sent *packet) bool {
		_, isForCoordinator := sent.message.(*membership.CoordinatorMessage)
		return isForCoordinator
	}
	e.runFor(8 * e.lease)
	e.network.intercept = nil
	e.expectThroughout(4*e.lease, "R21: the wait for a lost voter after an outage", func() bool { return !e.hasAllCopies() })
}
