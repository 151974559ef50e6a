package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/ownership"
)

// This file checks the table of faults in docs/guarantees.md, with the production settings.
// Two random faults begin within two seconds, and last. The nodes that cannot work must leave
// within the documented time, and no other may. Then membership must stay as it is, and all
// members must be able to take records from each other.

const (
	// faultPairRate is the share of the schedules that do this. Each costs as much as ten others.
	faultPairRate = 0.01
	// observationTime exceeds the longest excuse and the first rejoin back-offs.
	observationTime = 15 * time.Second
)

// lastingFault is a row of that table.
type lastingFault struct {
	name string
	// maxExpulsionTime is 0 if the target must stay a member. It counts from the later fault.
	maxExpulsionTime time.Duration
	inject           func(r *faultPairRun, target *node)
}

var lastingFaults = []lastingFault{
	{"crash", 3 * time.Second, func(r *faultPairRun, n *node) { r.stopNode(n, true) }},
	{"lost machine", 3 * time.Second, func(_ *faultPairRun, n *node) { n.process.beginStall(&n.process.paused) }},
	{"no outbound traffic", 3 * time.Second, func(r *faultPairRun, n *node) { r.cutLinks([]*node{n}, r.nodes) }},
	{"no inbound traffic", 12 * time.Second, func(r *faultPairRun, n *node) { r.cutLinks(r.nodes, []*node{n}) }},
	{"only one link", 14 * time.Second, (*faultPairRun).cutAllLinksButOne},
	{"broken link", 0, (*faultPairRun).cutOneLink},
	{"broken link between zones", 0, (*faultPairRun).cutZoneLink},
	{"slow link", 0, func(_ *faultPairRun, n *node) { n.process.beginSlowLink(150 * time.Millisecond) }},
	{"slow disk", 0, func(_ *faultPairRun, n *node) { n.process.beginSlowSyncs(200 * time.Millisecond) }},
	{"overload", 0, (*faultPairRun).slowDownAllLinks},
}

type faultPairRun struct {
	*experiment
	expulsionTimes map[string][]time.Duration
}

func runFaultPair(c *cluster) {
	chosen := newProductionSettings(drawOne(c.random, 6, 7, 9))
	chosen.zoneCount, chosen.partitionCount, chosen.immediateNoticeRate, chosen.skipsRules = fullCopyCount, 16, 1, true
	chosen.maxLatency = drawOne(c.random, time.Millisecond, 4*time.Millisecond, 10*time.Millisecond, 15*time.Millisecond)
	c.configure(chosen)
	c.network.minLatency = chosen.maxLatency * 3 / 4
	c.startNodes()
	c.awaitHealth()
	r := &faultPairRun{&experiment{workload: newWorkload(c), lease: chosen.leaseDuration}, map[string][]time.Duration{}}
	c.invariants.checkExperiment = r.recordExpulsions
	r.sendLookups()
	c.runFor(2 * time.Second)

	targets, pair := r.drawTargets(), [...]lastingFault{drawOne(c.random, lastingFaults...), drawOne(c.random, lastingFaults...)}
	for index, fault := range pair {
		c.runFor(c.drawSkewedDuration(2 * time.Second))
		c.tracef("fault: %s, target %s", fault.name, targets[index].name)
		c.counters["lasting fault: "+fault.name]++
		fault.inject(r, targets[index])
	}
	injectedAt, maxTimes := c.now, map[*node]time.Duration{targets[0]: pair[0].maxExpulsionTime, targets[1]: pair[1].maxExpulsionTime}
	c.runFor(observationTime)
	for _, n := range c.nodes {
		r.checkExpulsions(n, injectedAt, maxTimes[n], pair[0].name+" and "+pair[1].name)
	}
	r.moveRecordToEveryMember()
	r.history.check()
}

// moveRecordToEveryMember skips the partitions that have lost two voters at once (R8).
func (r *faultPairRun) moveRecordToEveryMember() {
	newest := r.invariants.newest
	id := slices.IndexFunc(newest.Partitions, func(partition *clustermap.Partition) bool {
		return len(slices.DeleteFunc(slices.Clone(partition.Voters), func(voter clustermap.Replica) bool { return newest.IsMember(voter.Incarnation) })) < 2
	})
	if id < 0 {
		r.fail("R8: every partition has lost two voters")
	}
	for _, n := range r.shuffleNodes(func(n *node) bool { return newest.FindMemberByName(n.name) == nil }) {
		r.takeOver(n.process, r.listKeysOf(clustermap.PartitionID(id), 1)[0])
	}
}

// drawTargets returns two nodes of which at most one is a coordinator, so that Raft keeps its quorum.
func (r *faultPairRun) drawTargets() [2]*node {
	first := r.drawNode()
	second := r.shuffleNodes(func(n *node) bool { return n == first || r.isCoordinator(n) })[0]
	return drawOne(r.random, [...]*node{first, second}, [...]*node{second, first})
}

// sendLookups keeps every node talking to all homes, and writing.
func (r *faultPairRun) sendLookups() {
	for _, p := range r.listProcesses() {
		if p.paused.depth == 0 {
			key := fmt.Sprint("traffic-", r.random.IntN(256))
			p.submitUnchecked(ownership.Request{Key: key, Operations: []record.Operation{record.Increment(1)}}, func(error) {})
		}
	}
	r.schedule(5*tickInterval, r.sendLookups)
}

func (r *faultPairRun) recordExpulsions(previous, next *clustermap.Map) {
	for _, member := range previous.Members {
		if !next.IsMember(member.Incarnation) {
			r.expulsionTimes[member.Name] = append(r.expulsionTimes[member.Name], r.now)
		}
	}
}

func (r *faultPairRun) checkExpulsions(n *node, injectedAt, maxTime time.Duration, faultNames string) {
	switch times := r.expulsionTimes[n.name]; {
	// A node that is expelled before it has tested its links may rejoin once, and then resigns.
	case len(times) > 2:
		r.fail("M8: %s was expelled %d times after %s", n.name, len(times), faultNames)
	case maxTime == 0 && len(times) > 0 && r.hasMostLinks(n):
		r.fail("M15: %s was expelled after %s, although it reaches most nodes", n.name, faultNames)
	case maxTime > 0 && (len(times) == 0 || times[len(times)-1] > injectedAt+maxTime || r.invariants.newest.FindMemberByName(n.name) != nil):
		r.fail("M3: %s has not left for good within %v after %s at %v; its expulsions were at %v", n.name, maxTime, faultNames, injectedAt, times)
	}
}

// hasMostLinks reports whether n and the running nodes that it reaches both ways are a majority of all.
func (r *faultPairRun) hasMostLinks(n *node) bool {
	reached := r.shuffleNodes(func(peer *node) bool {
		return peer != n && (peer.process == nil || peer.process.paused.depth > 0 || slices.ContainsFunc(r.network.cuts, func(active *cut) bool {
			return active.separates(n, peer) || active.separates(peer, n)
		}))
	})
	return 2*len(reached) > len(r.nodes)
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
