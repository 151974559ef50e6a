package simulator

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// Under overlapping faults, any node may be expelled and anything may be late. So the
// rules about availability have experiments instead: one kind of fault, with random
// targets and times, in a cluster that is otherwise healthy. Only the nodes that an
// experiment names may be expelled or demoted.

// experimentKind is one kind of fault, and what must follow from it.
type experimentKind struct {
	name                       string
	minNodeCount, maxNodeCount int
	run                        func(e *experiment)
}

// experimentPlan is a kind of experiment with the changes that it needs to drawExperimentSettings.
type experimentPlan struct {
	experimentKind
	adjustSettings func(s *settings, random *rand.Rand)
}

var experimentPlans = slices.Concat(
	planExperiments(func(*settings, *rand.Rand) {}, silenceExperiments, demotionExperiments, operatorExperiments, timeExperiments,
		eventExperiments, sessionExperiments, linkExperiments, resignationExperiments, queueExperiments),
	planExperiments(keepShardCount, overloadExperiments),
	planExperiments(narrowWindows, windowExperiments),
	planExperiments(narrowWindowsBesideVoters, []experimentKind{{"backlog of loads", 4, 4, delayLoads}}),
	planExperiments(lowerMemoryLimit, []experimentKind{{"acquires at the memory limit", 3, 3, fillMemory}}),
	planExperiments(makeDrainsAbrupt, drainExperiments),
	planExperiments(separateVotersFromCoordinators, graceExperiments, recoveryExperiments),
	planExperiments(reserveSlotsOfLateVoters, slowVoterExperiments),
	planExperiments(detectUnbatchedWrites, loneWriteExperiments),
	planExperiments(shortenRetryWindow, requestIDExperiments),
	planExperiments(hastenPurges, purgeExperiments, overwriteExperiments),
	planExperiments(disableLogs, failedAcquireExperiments),
	planExperiments(shortenIdleTimeout, []experimentKind{{"load before the limit of an absence", 7, 8, awaitPreload}}),
	planExperiments(prolongDemotions, []experimentKind{
		{"narrow link of an idle node", 4, 5, narrowOneLink},
		{"long pause of a flapping coordinator", 3, 3, pauseFlappingCoordinator},
	}),
	planExperiments(addWatchers, watcherExperiments),
	planExperiments(useDefaultCoordinators, coordinatorExperiments),
	planExperiments(prolongReplacement, replacementExperiments),
	planExperiments(useThreeZones, zoneExperiments),
	planExperiments(enableLogs, logExperiments),
	planExperiments(separateHoldersFromVoters, holderExperiments),
	planExperiments(func(*settings, *rand.Rand) {}, limitExperiments),
	planExperiments(makeAllNodesVoters, declarationExperiments),
	planExperiments(createStandby, standbyExperiments),
	planExperiments(useZonesOfEqualSize, twoFailureExperiments),
)

func planExperiments(adjustSettings func(*settings, *rand.Rand), groups ...[]experimentKind) (plans []experimentPlan) {
	for _, kind := range slices.Concat(groups...) {
		plans = append(plans, experimentPlan{kind, adjustSettings})
	}
	return plans
}

// experimentCoordinatorCounts is the cycle in which the rotations of experimentPlans select a coordinator count.
var experimentCoordinatorCounts = []int{clustermap.BaseCoordinatorCount, clustermap.UsualCoordinatorCount, clustermap.UsualCoordinatorCount}

type experiment struct {
	*workload
	lease                 time.Duration
	expellable, demotable []*node
	// excusable lists the nodes whose silence is excused, and which may therefore be late (D6).
	excusable []*node
}

// drawExperimentSettings keeps the network and the disks fast. The node counts of kind assume three
// coordinators, so a cluster with five gets two more nodes, unless kind needs a cluster of at most four.
func drawExperimentSettings(random *rand.Rand, kind experimentPlan, coordinatorCount int) settings {
	nodeCount := kind.minNodeCount + random.IntN(kind.maxNodeCount-kind.minNodeCount+1)
	if nodeCount > clustermap.BaseCoordinatorCount && kind.maxNodeCount > clustermap.BaseCoordinatorCount+1 {
		nodeCount += coordinatorCount - clustermap.BaseCoordinatorCount
	}
	s := newQuietSettings(nodeCount)
	if coordinatorCount == clustermap.BaseCoordinatorCount {
		s.keepThreeCoordinators()
	}
	s.zoneCount = drawOne(random, maxSmallNodeCount, fullCopyCount)
	s.partitionCount = drawOne[uint32](random, 4, 8, 16)
	s.maxLatency = drawOne(random, 200*time.Microsecond, time.Millisecond)
	s.nodesPerVoter = drawOne[uint32](random, 1, 2, 4)
	s.faultPhase = 20 * s.leaseDuration
	membership := &s.config.Membership
	membership.Health.MaxSilence, membership.FormatRaiseDelay = 4*s.leaseDuration, 2*s.leaseDuration
	membership.Health.ConnectionTimeout = 8 * s.leaseDuration
	membership.Placement.MinVoterNodeCount, membership.Placement.RetirementDelay = drawOne(random, 3, 6), 5*s.leaseDuration
	s.config.Ownership.MaxLookups, s.config.Ownership.MaxLocalWrites, s.config.Ownership.MaxWindowGrowth = 4, 4, 1
	if random.IntN(2) == 0 {
		enableLogs(&s, random)
	}
	kind.adjustSettings(&s, random)
	return s
}

func runExperiment(c *cluster, kind experimentPlan, coordinatorCount int) {
	c.configure(drawExperimentSettings(c.random, kind, coordinatorCount))
	c.startNodes()
	formed := &formation{coordinatorAddedAt: map[string]time.Duration{}}
	c.recordFormation(formed)
	c.awaitHealth()
	e := &experiment{workload: newWorkload(c), lease: c.settings.leaseDuration}
	c.invariants.checkExperiment = e.checkMapChange
	e.checkFirstVoters(formed)
	e.start()
	c.runFor(c.drawDuration(e.lease, 2*e.lease))
	c.tracef("experiment: %s", kind.name)
	c.counters["experiment: "+kind.name]++
	kind.run(e)
	e.stop()
	c.awaitHealth()
	e.verify()
}

func (e *experiment) checkMapChange(previous, next *clustermap.Map) {
	hasNode := func(nodes []*node, name string) bool {
		return slices.ContainsFunc(nodes, func(n *node) bool { return n.name == name })
	}
	for _, member := range previous.Members {
		if !next.IsMember(member.Incarnation) && !hasNode(e.expellable, member.Name) {
			e.fail("M3: %s was expelled without a cause", member.Name)
		}
	}
	for _, member := range next.Members {
		// Until its expulsion, a dead member cannot be told from a slow one.
		p := e.invariants.incarnations[member.Incarnation]
		isDeadAndSlow := p != nil && p.isDead && member.Demotion&^(clustermap.Persistent|clustermap.Slow|clustermap.Saturated|clustermap.Late) == 0
		isSilentAndLate := member.Demotion == clustermap.Late && (hasNode(e.expellable, member.Name) || hasNode(e.excusable, member.Name))
		if member.Demotion != 0 && !isDeadAndSlow && !isSilentAndLate && !hasNode(e.demotable, member.Name) {
			e.fail("D2: %s was demoted as %v without a cause", member.Name, member.Demotion)
		}
	}
	if slowCount, slowDiskCount := countDemoted(next, clustermap.Slow), countDemoted(next, clustermap.SlowDisk); 3*slowCount > len(e.nodes) || slowDiskCount > 1 {
		e.fail("D4: of %d members, %d are demoted as slow and %d for slow disks", len(next.Members), slowCount, slowDiskCount)
	}
	if saturatedCount := countDemoted(next, clustermap.Saturated); 4*saturatedCount > len(e.nodes) {
		e.fail("B10: of %d members, %d shed work", len(next.Members), saturatedCount)
	}
}

func countDemoted(m *clustermap.Map, reason clustermap.Demotion) int {
	return len(slices.DeleteFunc(slices.Clone(m.Members), func(member clustermap.Member) bool { return !member.Demotion.Has(reason) }))
}

// expectWithin runs until holds returns true, which must take no longer than timeout.
func (e *experiment) expectWithin(timeout time.Duration, description string, holds func() bool) {
	for deadline := e.now + timeout; !holds(); e.runFor(tickInterval / 2) {
		if e.now >= deadline {
			e.fail("%s: not within %v", description, timeout)
		}
	}
}

// expectThroughout runs for duration, during which holds must return true.
func (e *experiment) expectThroughout(duration time.Duration, description string, holds func() bool) {
	for startedAt := e.now; e.now < startedAt+duration; e.runFor(tickInterval) {
		if !holds() {
			e.fail("%s: only for %v, expected %v", description, e.now-startedAt, duration)
		}
	}
}

// watchLeader returns a function that reports whether there has been no election since.
func (e *experiment) watchLeader() func() bool {
	termCount := len(e.invariants.leaders)
	return func() bool { return len(e.invariants.leaders) == termCount }
}

// drawNode returns the leader in a third of the calls.
func (e *experiment) drawNode() *node {
	return drawOne(e.random, e.findLeader(), drawOne(e.random, e.nodes...), drawOne(e.random, e.nodes...))
}

// shuffleNodes returns the nodes for which isExcluded is false, in random order.
func (c *cluster) shuffleNodes(isExcluded func(*node) bool) []*node {
	nodes := slices.DeleteFunc(slices.Clone(c.nodes), isExcluded)
	c.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	return nodes
}

func (e *experiment) shuffleFollowers() []*node {
	leader := e.findLeader()
	return e.shuffleNodes(func(n *node) bool { return n == leader })
}

// watchExpulsion returns a function that reports whether the present incarnation of n has left the map.
func (e *experiment) watchExpulsion(n *node) func() bool {
	self := n.process.core.Self()
	return func() bool { return !e.invariants.newest.IsMember(self) }
}

// getDemotion returns 0 if n is no member.
func (c *cluster) getDemotion(n *node) clustermap.Demotion {
	if member := c.invariants.newest.FindMemberByName(n.name); member != nil {
		return member.Demotion
	}
	return 0
}

// startTraffic makes every node write a record of its own, so that all measure their
// peers and their disks (D2).
func (e *experiment) startTraffic() {
	if !e.isRunning {
		return
	}
	for _, p := range e.listProcesses() {
		if p.paused.depth == 0 {
			p.submitUnchecked(owner.Request{
				Key:     "traffic-" + p.node.name,
				Payload: &owner.Execute{Step: owner.Step{Operations: []record.Operation{record.Increment(1)}}},
			}, func(error) {})
		}
	}
	e.schedule(2*tickInterval, e.startTraffic)
}
