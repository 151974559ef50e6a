package simulator

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// This file has the experiments in which a voter is slow (R20, R21, D6).

var slowVoterExperiments = []experimentKind{
	{"slow voter whose successor cannot copy", 7, 8, slowDownVoterBeforeCopy},
	{"slow successor of a voter", 7, 8, slowDownReceiver},
	{"voter that is slow for a short time", 7, 8, slowDownVoterBriefly},
}

// reserveSlotsOfLateVoters lets a demotion end long before a substitute would copy. It also gives DemotionDelay
// about its ratio to LatenessDelay in production, since one missing signal restarts only the latter (D6).
func reserveSlotsOfLateVoters(s *settings, random *rand.Rand) {
	separateVotersFromCoordinators(s, random)
	s.config.Membership.Placement.RetirementDelay = time.Minute
	s.config.Membership.DemotionDelay = 5 * s.config.Membership.Health.LatenessDelay
}

// blockNewVoters keeps the nodes without replicas from finishing a copy.
func (e *experiment) blockNewVoters() (blocked []*node, end func()) {
	blocked = e.shuffleNodes(e.hasReplicas)
	return blocked, e.network.addCut(&cut{sources: e.nodes, targets: blocked, kind: replication.KindCompareReply})
}

// expectRemovalOfSlowVoter expects that before its demotion as slow, which takes longer.
func (e *experiment) expectRemovalOfSlowVoter(slow *node, description string) {
	defer slow.process.beginSlowLink(e.drawDuration(e.lease/10, e.lease/5))()
	e.demotable = []*node{slow}
	e.expectWithin(10*e.lease, description, func() bool { return !e.hasReplicas(slow) })
	if demotion := e.getDemotion(slow); demotion != clustermap.Late {
		e.fail("D6: %s left its sets only as %q", slow.name, demotion)
	}
}

func slowDownVoterBeforeCopy(e *experiment) {
	_, unblock := e.blockNewVoters()
	defer unblock()
	e.startTraffic()
	e.expectRemovalOfSlowVoter(e.shuffleVoters()[0], "R20: the removal of a slow voter before its successor has copied")
}

func slowDownReceiver(e *experiment) {
	blocked, unblock := e.blockNewVoters()
	defer unblock()
	defer e.startNodes()
	e.startTraffic()
	e.crashUntilExpelled(e.shuffleVoters()[0])
	e.runFor(2 * e.settings.config.Membership.Placement.ReplacementDelay)
	e.expectRemovalOfSlowVoter(blocked[slices.IndexFunc(blocked, e.hasReplicas)], "R20: the end of a copy to a slow node")
}

func slowDownVoterBriefly(e *experiment) {
	slow, others := e.shuffleVoters()[0], e.shuffleNodes(e.hasReplicas)
	e.startTraffic()
	e.expectRemovalOfSlowVoter(slow, "R20: the removal of a slow voter")
	e.expectWithin(20*e.lease, "R21: the return of a voter that was slow", func() bool { return e.hasReplicas(slow) })
	for _, n := range others {
		if count := n.process.core.Stats().Voter.CopiedPartitions; count > 0 {
			e.fail("R21: %s has copied %d partitions because %s was slow for a short time", n.name, count, slow.name)
		}
	}
}
