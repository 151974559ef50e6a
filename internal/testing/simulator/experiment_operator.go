package simulator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// This file has the experiments in which an operator changes the cluster, or makes a mistake.

var operatorExperiments = []experimentKind{
	{"second process of a node", 3, 4, duplicateNode},
	{"second creation", 3, 4, createAgain},
	{"growth of a cluster of one", 1, 1, growSoleNode},
	{"node in a new zone", 3, 4, addZone},
	{"rolling upgrade", 3, 4, upgradeNodes},
	{"decommission", 4, 7, decommissionNode},
	{"loss of voters", 7, 12, loseVoters},
	{"two unmounted disks", 3, 6, unmountTwoDisks},
}

// startExtraNode starts a node that must not become a member. Without contents, it creates the cluster again.
func (e *experiment) startExtraNode(name, zone string, contents *disk) *node {
	extra := &node{name: name, zone: zone, disk: contents, clock: machineClock{scheduler: &e.scheduler}}
	if e.assignAddress(extra); contents == nil {
		e.createCluster(extra)
	}
	e.startNode(extra)
	return extra
}

// duplicateNode starts a running node again from a copy, an empty disk or a second creation (M7).
func duplicateNode(e *experiment) {
	original := e.drawNode()
	contents := drawOne(e.random, original.disk.clone(0), original.disk.clone(0), newEmptyDisk(), nil)
	defer e.stopNode(e.startExtraNode(original.name, original.zone, contents), false)
	e.expectThroughout(4*e.lease, "M7: the leader outlasts a second process", e.watchLeader())
}

// createAgain expects a node on which the cluster is created again to join the existing one (M7).
func createAgain(e *experiment) {
	n := e.shuffleFollowers()[0]
	e.expellable = []*node{n}
	e.stopNode(n, false)
	e.createCluster(n)
	e.startNode(n)
	e.awaitHealth()
	e.expectWithin(5*e.lease, "M7: the end of a second bootstrap node's recovery", func() bool { return len(n.process.core.Status().AwaitedCoordinators) == 0 })
}

// growSoleNode expects a cluster of one to admit nobody, and its node not to start among others (M7).
func growSoleNode(e *experiment) {
	sole := e.nodes[0]
	joiner := e.startExtraNode("joiner", sole.zone, newEmptyDisk())
	e.expectThroughout(2*e.lease, "M7: a cluster of one admits nobody", func() bool { return len(e.invariants.newest.Members) == 1 })
	e.stopNode(joiner, false)
	e.expellable = []*node{sole}
	e.stopNode(sole, false)
	e.addNode()
	e.startNode(sole)
	e.expectThroughout(2*e.lease, "M7: a sole node with seeds does not lead", func() bool { return e.findLeader() == nil })
	e.stopNode(sole, false)
	e.nodes = e.nodes[:1]
	e.startNode(sole)
}

// addZone expects a fourth unconfigured zone to be refused for a new node, but not for a former member (M7).
func addZone(e *experiment) {
	e.settings.zoneCount = fullCopyCount
	e.invariants.checkExperiment = func(previous, next *clustermap.Map) {
		e.checkMapChange(previous, next)
		firstIndex := slices.IndexFunc(next.Members, func(member clustermap.Member) bool { return member.Zone == "unconfigured" })
		if firstIndex >= 0 && next.Members[firstIndex].Name == "joiner" {
			e.fail("M7: a new node is the first member of a fourth unconfigured zone")
		}
	}
	contents := newEmptyDisk()
	for range 2 {
		joiner := e.startExtraNode("joiner", "unconfigured", contents)
		e.expectThroughout(e.lease, "M7: the refusal of a fourth zone", func() bool { return joiner.process.core.Self() == 0 })
		e.stopNode(joiner, false)
		// Its last request may still be pending when the zone appears. It then joins without a process, and seems slow.
		contents, e.expellable, e.demotable = joiner.disk, []*node{joiner}, []*node{joiner}
	}
	n := e.drawNode()
	n.zone = "unconfigured"
	e.restartAfterExpulsion(n)
}

// upgradeNodes expects the new format after the last node, and the former release then to stop (M12).
func upgradeNodes(e *experiment) {
	config := &e.settings.config.Membership
	config.MaxFormatVersion++
	e.settings.immediateNoticeRate = 1
	for _, n := range e.nodes {
		e.restartAfterExpulsion(n)
		e.awaitHealth()
		e.runFor(e.drawDuration(0, 2*config.FormatRaiseDelay))
	}
	e.expectWithin(5*config.FormatRaiseDelay, "M12: the new format", func() bool { return e.invariants.newest.GetFormatVersion() == config.MaxFormatVersion })
	n := e.shuffleFollowers()[0]
	e.demotable = []*node{n}
	e.stopNode(n, false)
	n.disk = newEmptyDisk()
	config.MaxFormatVersion--
	e.startNode(n)
	e.expectWithin(5*e.lease, "M12: the refusal of the former release", func() bool { return errors.Is(n.process.core.Status().FatalError, wire.ErrNewerFormat) })
	e.settings.immediateNoticeRate = 0 // It has no notice.
	e.stopNode(n, false)
	config.MaxFormatVersion++
	e.startNode(n)
}

// decommissionNode expects three copies throughout (M9), also if the disks read slowly (R5).
func decommissionNode(e *experiment) {
	n := e.drawNode()
	if e.drawChance(0.5) {
		const keyCount = 40
		n, e.settings.maxReadTime = e.findNode(e.invariants.newest.Partitions[0].Voters[0].Incarnation), e.lease/3
		defer func() { e.settings.maxReadTime = time.Millisecond }()
		keys := e.listKeysOf(0, keyCount)
		e.submitBurst(n.process, keyCount, func(index int) owner.Request {
			return owner.Request{Key: keys[index], Payload: &owner.Execute{Step: owner.Step{Operations: []record.Operation{record.Increment(1)}}}}
		})()
	}
	e.expellable = []*node{n}
	n.process.core.Decommission()
	n.process.beginDrain(e.drawSkewedDuration(e.lease))
	e.expectWithin(convergenceTimeout, "M9: the end of a drain", func() bool {
		if !e.hasAllCopies() {
			e.fail("M9: a partition has lost a copy to a decommission")
		}
		return n.process.core.HasLeft()
	})
	e.stopNode(n, false)
	n.isRemoved = true
}

// loseVoters stops one or two nodes for longer than their replicas are reserved.
func loseVoters(e *experiment) {
	e.expellable, e.settings.immediateNoticeRate = e.shuffleNodes(e.isCoordinator)[:1+e.random.IntN(2)], 1
	for _, n := range e.expellable {
		e.stopNode(n, true)
	}
	e.runFor(3 * e.settings.config.Membership.Placement.ReplacementDelay)
	e.stop()
	e.startNodes()
	e.awaitHealth()
	e.waitUntil(convergenceTimeout, e.checkPlacement)
}

// listVoterSets returns the distinct sets of voters, each in ascending order.
func (c *cluster) listVoterSets() (sets [][]clustermap.Incarnation) {
	for _, partition := range c.invariants.newest.Partitions {
		var voters []clustermap.Incarnation
		for _, voter := range partition.Voters {
			voters = append(voters, voter.Incarnation)
		}
		slices.Sort(voters)
		sets = append(sets, voters)
	}
	slices.SortFunc(sets, slices.Compare)
	return slices.CompactFunc(sets, slices.Equal)
}

func (c *cluster) countVoters() int {
	return len(slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.listVoterSets()...)))))
}

func (c *cluster) countExpectedVoters() int {
	nodesPerTriple := fullCopyCount * int(c.settings.nodesPerVoter)
	return max(c.settings.config.Membership.Placement.MinVoterNodeCount, (len(c.nodes)+nodesPerTriple-1)/nodesPerTriple*fullCopyCount)
}

// formation has the times at which the leader of a new cluster first had each role assigned.
type formation struct {
	placedAt           time.Duration
	coordinatorAddedAt map[string]time.Duration
	isComplete         bool
}

// recordFormation fills f until it is complete.
func (c *cluster) recordFormation(f *formation) {
	if f.isComplete {
		return
	}
	if leader := c.findLeader(); leader != nil && c.invariants.newest != nil {
		for _, coordinator := range leader.process.core.Status().Coordinators {
			storeIfAbsent(f.coordinatorAddedAt, coordinator.Name, c.now)
		}
		if first := c.invariants.newest.Partitions[0]; f.placedAt == 0 && len(first.Voters)+len(first.Next) > 0 {
			f.placedAt = c.now
		}
	}
	c.schedule(tickInterval/2, func() { c.recordFormation(f) })
}

// checkFirstVoters asserts that no coordinator is a voter while nodes of other zones suffice (R12). The leader
// decides from the applied state, so an addition that commits together with the first placement is exempt.
func (e *experiment) checkFirstVoters(f *formation) {
	// A proposal can wait for a tick, and recordFormation sees it half a tick after its commit.
	const maxCommitTime = 3 * tickInterval
	f.isComplete = true
	coordinators := e.findLeader().process.core.Status().Coordinators
	if len(e.nodes) > e.settings.zoneCount || e.countExpectedVoters() > len(e.nodes)-len(coordinators) {
		return
	}
	voters := slices.Concat(e.listVoterSets()...)
	for _, coordinator := range coordinators {
		addedAt := storeIfAbsent(f.coordinatorAddedAt, coordinator.Name, e.now)
		if coordinator.ID > clustermap.BaseCoordinatorCount && (addedAt-f.placedAt).Abs() <= maxCommitTime {
			e.counters["coordinators added during the first placement"]++
		} else if slices.Contains(voters, e.invariants.newest.FindMemberByName(coordinator.Name).Incarnation) {
			e.fail("R12: %s is a coordinator since %v and was placed as a voter at %v, although other nodes suffice", coordinator.Name, addedAt, f.placedAt)
		}
	}
}

// checkPlacement returns nil if a healthy cluster has its final placement (R10, R12, R15).
func (e *experiment) checkPlacement() error {
	for id, partition := range e.invariants.newest.Partitions {
		if countZones(partition.Voters) < fullCopyCount {
			return fmt.Errorf("R10: the voters of partition %d share a zone: %+v", id, partition.Voters)
		}
	}
	expectedCount := e.countExpectedVoters()
	if sets := e.listVoterSets(); expectedCount < len(e.nodes) && (e.countVoters() > expectedCount || e.countVoters() != fullCopyCount*len(sets)) {
		return fmt.Errorf("R15: the voters are %v, expected disjoint triples of %d nodes", sets, expectedCount)
	}
	return nil
}
