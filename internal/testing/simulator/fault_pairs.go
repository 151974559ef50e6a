package simulator

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// This file checks the table of faults in docs/guarantees.md, with the production settings.
// Two random faults begin within two seconds, and last. The nodes that cannot work must leave
// and the slow ones be demoted, each within the documented time, and no other node may. From
// then on requests must succeed and nobody may be restored, even when the cluster falls idle.

const (
	// faultPairRate is the share of the schedules that do this. Each costs as much as ten others.
	faultPairRate = 0.01
	// trafficDuration exceeds the longest excuse and the first rejoin back-offs, and
	// idleDuration the first back-off of a demotion.
	trafficDuration, idleDuration = 15 * time.Second, 7 * time.Second
	// maxRequestTime applies after the recovery, unless a fault is one of slowness.
	maxRequestTime = 500 * time.Millisecond
)

// lastingFault is a row of that table.
type lastingFault struct {
	name string
	// The target must leave if isFatal is set, and otherwise be demoted for demotion, if any.
	isFatal  bool
	demotion clustermap.Demotion
	// maxRecoveryTime counts from the later fault. maxTimeInOverload is 0 if no time applies then.
	maxRecoveryTime, maxTimeInOverload time.Duration
	inject                             func(r *faultPairRun, target *node)
}

const overloadName = "The cluster is overloaded"

var lastingFaults = []lastingFault{
	{"A process crashes", true, 0, 3 * time.Second, 3 * time.Second, func(r *faultPairRun, n *node) { r.stopNode(n, true) }},
	{"A machine is lost or frozen", true, 0, 3 * time.Second, 3 * time.Second, func(_ *faultPairRun, n *node) { n.process.beginStall(&n.process.paused) }},
	{"A node cannot send", true, 0, 3 * time.Second, 3 * time.Second, func(r *faultPairRun, n *node) { r.cutLinks([]*node{n}, r.nodes) }},
	{"A node cannot receive", true, 0, 4 * time.Second, 4 * time.Second, func(r *faultPairRun, n *node) { r.cutLinks(r.nodes, []*node{n}) }},
	{"A node loses most links", true, 0, 14 * time.Second, 14 * time.Second, (*faultPairRun).cutAllLinksButOne},
	{"A link between two nodes breaks", false, 0, 3 * time.Second, 0, (*faultPairRun).cutOneLink},
	{"A link between two zones breaks", false, 0, 3 * time.Second, 0, (*faultPairRun).cutZoneLink},
	{"A node's link has a long delay", false, clustermap.Slow, 5 * time.Second, 0, func(_ *faultPairRun, n *node) { n.process.beginSlowLink(150 * time.Millisecond) }},
	{"A node's link has little bandwidth", false, clustermap.Slow, 5 * time.Second, 0, func(_ *faultPairRun, n *node) { n.process.beginNarrowLink(125_000) }},
	{"A disk is slow", false, clustermap.SlowDisk, 5 * time.Second, 0, func(_ *faultPairRun, n *node) { n.process.beginSlowSyncs(200 * time.Millisecond) }},
	{overloadName, false, 0, 0, 0, (*faultPairRun).slowDownAllLinks},
}

type faultPairRun struct {
	*experiment
	// faults has the fault of each target. The later began at injectedAt.
	faults     map[*node]lastingFault
	faultNames []string
	injectedAt time.Duration

	expulsionTimes map[string][]time.Duration
	demotedAt      map[string]time.Duration
	requests       []*timedRequest
}

// timedRequest has no endedAt unless it has succeeded.
type timedRequest struct {
	source             *node
	key                string
	startedAt, endedAt time.Duration
}

// runFaultPair draws the two faults, unless chosenFaults has them.
func runFaultPair(c *cluster, addsEphemeralNodes bool, chosenFaults ...lastingFault) {
	chosen := newProductionSettings(drawOne(c.random, 6, 7, 9))
	chosen.zoneCount, chosen.partitionCount, chosen.immediateNoticeRate, chosen.skipsRules = fullCopyCount, 16, 1, true
	chosen.maxLatency = drawOne(c.random, time.Millisecond, 4*time.Millisecond, 10*time.Millisecond, 15*time.Millisecond)
	chosen.config.Membership.Placement.MinLogMemberCount = drawOne(c.random, fullCopyCount, math.MaxInt)
	c.configure(chosen)
	// A lookup that another overtakes counts as lost (O10), and its retries would exceed maxRequestTime.
	c.network.minLatency, c.network.lastArrivalTimes = chosen.maxLatency*3/4, map[connection]time.Duration{}
	c.startNodes()
	c.awaitHealth()
	if addsEphemeralNodes {
		c.startEphemeralNodes(1 + len(c.nodes))
		c.awaitHealth()
	}
	r := &faultPairRun{
		experiment: &experiment{workload: newWorkload(c), lease: chosen.leaseDuration},
		faults:     map[*node]lastingFault{}, expulsionTimes: map[string][]time.Duration{}, demotedAt: map[string]time.Duration{},
	}
	c.invariants.checkExperiment = r.recordMapChange
	r.sendRequests()
	c.runFor(2 * time.Second)

	// Five coordinators keep a quorum without any two nodes (M17).
	for index, target := range r.shuffleNodes(func(*node) bool { return false })[:2] {
		c.runFor(c.drawSkewedDuration(2 * time.Second))
		fault := drawOne(c.random, lastingFaults...)
		if chosenFaults != nil {
			fault = chosenFaults[index]
		}
		if target.isEphemeral && fault.demotion == clustermap.SlowDisk {
			fault.demotion = 0
		}
		c.tracef("fault: %s, target %s", fault.name, target.name)
		c.counters["lasting fault: "+fault.name]++
		r.faults[target], r.faultNames, r.injectedAt = fault, append(r.faultNames, fault.name), c.now
		fault.inject(r, target)
	}
	c.runFor(trafficDuration + idleDuration)
	for _, n := range c.nodes {
		r.checkExpulsions(n)
		r.checkDemotion(n)
	}
	r.checkRequests()
	r.moveRecordToEveryMember()
	r.history.check()
}

func (r *faultPairRun) moveRecordToEveryMember() {
	newest := r.invariants.newest
	id := r.random.IntN(len(newest.Partitions))
	for _, n := range r.shuffleNodes(func(n *node) bool { return newest.FindMemberByName(n.name) == nil }) {
		r.takeOver(n.process, r.listKeysOf(clustermap.PartitionID(id), 1)[0])
	}
}

// sendRequests keeps every node talking to all homes, and writing.
func (r *faultPairRun) sendRequests() {
	for _, p := range r.listProcesses() {
		if p.paused.depth > 0 {
			continue
		}
		timed := &timedRequest{source: p.node, key: fmt.Sprint("traffic-", r.random.IntN(256)), startedAt: r.now}
		r.requests = append(r.requests, timed)
		p.submitUnchecked(owner.Request{Key: timed.key, Payload: &owner.Execute{Step: owner.Step{Operations: []record.Operation{record.Increment(1)}}}}, func(err error) {
			if err == nil {
				timed.endedAt = r.now
			}
		})
	}
	if len(r.faults) < 2 || r.now < r.injectedAt+trafficDuration {
		r.schedule(5*tickInterval, r.sendRequests)
	}
}

func (r *faultPairRun) recordMapChange(previous, next *clustermap.Map) {
	for _, member := range previous.Members {
		after := next.FindMember(member.Incarnation)
		if after == nil {
			r.expulsionTimes[member.Name] = append(r.expulsionTimes[member.Name], r.now)
			continue
		}
		fault := r.faults[r.findNode(member.Incarnation)]
		switch wasDemoted, isDemoted := member.Demotion.Has(fault.demotion), after.Demotion.Has(fault.demotion); {
		case wasDemoted && !isDemoted:
			r.fail("D3: %s was restored during %q", member.Name, r.faultNames)
		case isDemoted && !wasDemoted:
			r.demotedAt[member.Name] = r.now
		}
	}
}

func (r *faultPairRun) checkExpulsions(n *node) {
	times, fault := r.expulsionTimes[n.name], r.faults[n]
	if slices.Contains(r.faultNames, overloadName) {
		fault.maxRecoveryTime = fault.maxTimeInOverload
	}
	switch {
	// A node that is expelled before it has tested its links may rejoin once, and then resigns.
	case len(times) > 2:
		r.fail("M8: %s was expelled %d times after %q", n.name, len(times), r.faultNames)
	case !fault.isFatal && len(times) > 0 && r.hasMostLinks(n):
		r.fail("M15: %s was expelled after %q, although it reaches most nodes", n.name, r.faultNames)
	case fault.isFatal && (len(times) == 0 || times[len(times)-1] > r.injectedAt+fault.maxRecoveryTime || r.invariants.newest.FindMemberByName(n.name) != nil):
		r.fail("M3: %s has not left permanently within %v after %q at %v; its expulsions were at %v", n.name, fault.maxRecoveryTime, r.faultNames, r.injectedAt, times)
	}
}

// checkDemotion requires none in an overload, or beyond the one slot for slow disks (D4).
func (r *faultPairRun) checkDemotion(n *node) {
	fault, demotedAt := r.faults[n], r.demotedAt[n.name]
	isOptional := slices.Contains(r.faultNames, overloadName) || fault.demotion == clustermap.SlowDisk && r.faultNames[0] == r.faultNames[1]
	if fault.demotion == 0 && r.getDemotion(n) != 0 {
		r.fail("D2: %s is still demoted as %v after %q", n.name, r.getDemotion(n), r.faultNames)
	}
	if fault.demotion != 0 && !isOptional && (demotedAt == 0 || demotedAt > r.injectedAt+fault.maxRecoveryTime) {
		r.fail("D2: %s was not demoted within %v after %q at %v, but at %v", n.name, fault.maxRecoveryTime, r.faultNames, r.injectedAt, demotedAt)
	}
}

// checkRequests covers those that began after the recovery from both faults. In an overload they may time out.
func (r *faultPairRun) checkRequests() {
	if slices.Contains(r.faultNames, overloadName) {
		return
	}
	newest, recoveredAt, timeout := r.invariants.newest, r.injectedAt, maxRequestTime
	for _, fault := range r.faults {
		if recoveredAt = max(recoveredAt, r.injectedAt+fault.maxRecoveryTime); fault.demotion != 0 {
			timeout = r.settings.config.Ownership.RequestTimeout
		}
	}
	for _, timed := range r.requests {
		isServable := newest.FindMemberByName(timed.source.name) != nil
		if isServable && timed.startedAt > recoveredAt && (timed.endedAt == 0 || timed.endedAt > timed.startedAt+timeout) {
			r.fail("M15: the write of %s on %s at %v did not succeed within %v, after %q at %v", timed.key, timed.source.name, timed.startedAt, timeout, r.faultNames, r.injectedAt)
		}
	}
}

// hasMostLinks reports whether n and the running nodes that it reaches both ways are a majority of the stable ones.
func (r *faultPairRun) hasMostLinks(n *node) bool {
	reached := r.shuffleNodes(func(peer *node) bool {
		return peer.isEphemeral || peer != n && (peer.process == nil || peer.process.paused.depth > 0 || slices.ContainsFunc(r.network.cuts, func(active *cut) bool {
			return active.separates(n, peer) || active.separates(peer, n)
		}))
	})
	return 2*len(reached) > len(r.listStableNodes())
}

func (r *faultPairRun) cutLinks(sources, targets []*node) {
	r.network.addCut(&cut{sources: sources, targets: targets})
}

// cutSomeDirections cuts one direction between two groups, or both.
func (r *faultPairRun) cutSomeDirections(first, second []*node) {
	directions := 1 + r.random.IntN(3)
	if directions&1 != 0 {
		r.cutLinks(first, second)
	}
	if directions&2 != 0 {
		r.cutLinks(second, first)
	}
}

func (r *faultPairRun) shufflePeers(target *node) []*node {
	return r.shuffleNodes(func(n *node) bool { return n == target })
}

func (r *faultPairRun) cutOneLink(n *node) { r.cutSomeDirections([]*node{n}, r.shufflePeers(n)[:1]) }

func (r *faultPairRun) cutAllLinksButOne(n *node) {
	r.cutSomeDirections([]*node{n}, r.shufflePeers(n)[1:])
}

// cutZoneLink always selects the same zones, so that a second such fault cuts off none.
func (r *faultPairRun) cutZoneLink(*node) {
	listZone := func(zone string) []*node { return r.shuffleNodes(func(n *node) bool { return n.zone != zone }) }
	r.cutSomeDirections(listZone("z1"), listZone("z2"))
}

func (r *faultPairRun) slowDownAllLinks(*node) {
	for _, p := range r.listProcesses() {
		p.beginSlowLink(15 * time.Millisecond)
	}
}
