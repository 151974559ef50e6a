package simulator

import (
	"math/rand/v2"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/placement"
)

// This file has the experiments that follow the outage of a zone with a second failure (R19).

var zoneExperiments = []experimentKind{
	{"loss of a zone after the return of another", 5, 8, crashZoneOnceHealthy},
	{"crash of a voter while a zone is down", 6, 8, crashVoterDuringZoneOutage},
}

func useThreeZones(s *settings, _ *rand.Rand) { s.zoneCount = fullCopyCount }

// isZoneTolerant has the conditions of the status healthy that concern copies and zones.
func (c *cluster) isZoneTolerant() bool {
	newest := c.invariants.newest
	if health := placement.CountPartitions(newest); !health.IsSettled || health.ZoneDependentPartitions > 0 || c.checkHealth() != nil {
		return false
	}
	var coordinators []clustermap.Replica
	for _, coordinator := range c.findLeader().process.core.Status().Coordinators {
		if coordinator.IsRaftVoter {
			coordinators = append(coordinators, newest.FindMemberByName(coordinator.Name).MakeReplica())
		}
	}
	return newest.GetZoneRule().KeepsMajorityAfterZoneLoss(coordinators)
}

// crashZoneUntilAvailable returns once the zone's nodes are expelled and every partition has a write quorum.
func (e *experiment) crashZoneUntilAvailable(zone string) {
	for _, n := range e.shuffleNodes(func(n *node) bool { return n.zone != zone }) {
		e.stopNode(n, true)
	}
	e.expectWithin(10*e.lease, "R19: write quorums after the loss of a zone", func() bool {
		newest := e.invariants.newest
		return !slices.ContainsFunc(newest.Members, func(member clustermap.Member) bool { return member.Zone == zone }) &&
			placement.CountPartitions(newest).UnavailablePartitions == 0
	})
}

// replaceZone crashes a zone, and returns once its voters are replaced by nodes of the other two.
func (e *experiment) replaceZone() (zone string) {
	e.expellable, e.demotable = e.nodes, e.nodes
	e.expectWithin(convergenceTimeout, "R19: copies in three zones", e.isZoneTolerant)
	zone = e.drawNode().zone
	e.crashZoneUntilAvailable(zone)
	e.expectWithin(20*e.lease, "R21: the replacement of a zone's voters", func() bool { return placement.CountPartitions(e.invariants.newest).IsSettled })
	if placement.CountPartitions(e.invariants.newest).ZoneDependentPartitions == 0 {
		e.fail("R19: no partition counts as dependent on one zone while %s is down", zone)
	}
	return zone
}

func crashZoneOnceHealthy(e *experiment) {
	defer e.startNodes()
	returned := e.replaceZone()
	e.startNodes()
	e.expectWithin(convergenceTimeout, "R19: copies in the zone that has returned", e.isZoneTolerant)
	e.crashZoneUntilAvailable(e.shuffleNodes(func(n *node) bool { return n.zone == returned })[0].zone)
}

// crashVoterDuringZoneOutage relies on quorumRules and checkMapChange.
func crashVoterDuringZoneOutage(e *experiment) {
	defer e.startNodes()
	absent := e.replaceZone()
	e.expectWithin(convergenceTimeout, "M5: three running coordinators", func() bool { return e.checkCoordinators(len(e.nodes)) == nil })
	e.crashUntilExpelled(e.shuffleNodes(func(n *node) bool { return n.zone == absent })[0])
	e.expectWithin(10*e.lease, "R19: write quorums in the remaining two zones", func() bool {
		return placement.CountPartitions(e.invariants.newest).UnavailablePartitions == 0
	})
}
