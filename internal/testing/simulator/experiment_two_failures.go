package simulator

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file has the faults that a cluster in three zones survives with no loss and no operator.

// The manual promises 3 s and 10 s, which are this many default leases.
const failoverLeases, restartLeases = 7, 25

var twoFailureExperiments = []experimentKind{
	{"failure of two nodes", 9, 9, failTwoNodes},
	{"loss of a zone and a node", 9, 9, loseZoneAndNode},
	{"power loss, after which one node stays down", 9, 9, cutPowerAndLoseNode},
	{"power loss with an old and an empty disk", 9, 9, cutPowerAndDamageTwoDisks},
}

// useZonesOfEqualSize selects six coordinators, or in a quarter of the runs nine (M17).
func useZonesOfEqualSize(s *settings, random *rand.Rand) {
	s.nodeCount, s.zoneCount = drawOne(random, 9, 9, 9, 18), fullCopyCount
	s.initialNodeCount = s.nodeCount
	useDefaultCoordinators(s, random)
}

// drawVictims returns three nodes that share state: the voters of a partition, the holders of a log, or the leader and two coordinators.
func (e *experiment) drawVictims() []*node {
	e.expectWithin(convergenceTimeout, "R19: copies in three zones", e.isZoneTolerant)
	e.expellable, e.demotable = e.nodes, e.nodes
	newest, leader := e.invariants.newest, e.findLeader()
	replicas := drawOne(e.random, newest.Partitions...).Voters
	switch e.random.IntN(3) {
	case 0:
		return append([]*node{leader}, e.shuffleNodes(func(n *node) bool { return n == leader || !e.isCoordinator(n) })[:2]...)
	case 1:
		if len(newest.Logs) > 0 {
			replicas = drawOne(e.random, newest.Logs...).Holders
		}
	}
	return e.shuffleNodes(func(n *node) bool { return !clustermap.HasReplica(replicas, n.process.core.Self()) })
}

// writeBesideStalledDisk writes every partition, and goes on while the syncs of lagging stall, until resume is called.
func (e *experiment) writeBesideStalledDisk(writers []*node, lagging *node) (keys []string, resume func()) {
	owners, keys := e.writeEveryPartition(writers)
	resume = lagging.process.beginStall(&lagging.process.syncStall)
	for _, key := range keys {
		write := &operation{key: key, action: actionIncrement}
		e.history.recordCall(write)
		e.history.submit(owners[key].process, write, e.lease, func() {})
	}
	e.runFor(e.drawSkewedDuration(e.lease / 2))
	return keys, resume
}

// expectEveryKeyWithin takes over keys on running nodes other than excluded, and reads them.
func (e *experiment) expectEveryKeyWithin(timeout time.Duration, keys []string, excluded ...*node) {
	servers, servedCount := e.shuffleNodes(func(n *node) bool { return n.process == nil || slices.Contains(excluded, n) }), 0
	var submit func(key string, action action)
	submit = func(key string, action action) {
		o := &operation{key: key, action: action}
		e.history.recordCall(o)
		e.history.submit(drawOne(e.random, servers...).process, o, 2*e.lease, func() {
			switch {
			case o.err != nil:
				e.schedule(e.lease/4, func() { submit(key, action) })
			case action == actionAcquire:
				e.schedule(0, func() { submit(key, actionRead) })
			default:
				servedCount++
			}
		})
	}
	for _, key := range keys {
		submit(key, actionAcquire)
	}
	e.expectWithin(timeout, "P5: every key after two failures", func() bool { return servedCount == len(keys) })
}

// awaitHealthWithout requires three copies and all coordinators while lost are absent.
func (e *experiment) awaitHealthWithout(lost ...*node) {
	for _, n := range lost {
		n.isRemoved = true
	}
	e.awaitHealth()
	for _, n := range lost {
		n.isRemoved = false
	}
}

func (e *experiment) cutPowerOf(nodes []*node) {
	for _, n := range nodes {
		e.stopNode(n, true)
	}
}

func failTwoNodes(e *experiment) {
	defer e.startNodes()
	victims := e.drawVictims()
	keys, resume := e.writeBesideStalledDisk(victims, victims[2])
	var lost []*node
	for _, n := range victims[:2] {
		switch e.random.IntN(3) {
		case 0:
			defer n.process.beginStall(&n.process.paused)()
			lost = append(lost, n)
		case 1:
			e.stopNode(n, true)
			lost = append(lost, n)
		default:
			e.stopNode(n, true)
			n.disk = newEmptyDisk()
			e.startNode(n)
		}
	}
	resume()
	e.expectEveryKeyWithin(failoverLeases*e.lease, keys, victims[:2]...)
	e.awaitHealthWithout(lost...)
}

func loseZoneAndNode(e *experiment) {
	defer e.startNodes()
	victims := e.drawVictims()
	keys, resume := e.writeBesideStalledDisk(victims, victims[2])
	coordinators := e.listCoordinators(e.findLeader().process)
	lost := e.shuffleNodes(func(n *node) bool { return n.zone != victims[0].zone && n != victims[1] })
	e.cutPowerOf(lost)
	resume()
	if absent := slices.DeleteFunc(slices.Clone(coordinators), func(n *node) bool { return n.process != nil }); 2*len(absent) >= len(coordinators) {
		e.runFor(e.drawSkewedDuration(10 * e.lease))
		e.startNode(drawOne(e.random, absent...))
	}
	e.expectEveryKeyWithin(restartLeases*e.lease, keys, lost...)
}

func cutPowerAndLoseNode(e *experiment) {
	defer e.startNodes()
	victims := e.drawVictims()
	keys, _ := e.writeBesideStalledDisk(victims, victims[2])
	e.cutPowerOf(e.nodes)
	e.restartAllExcept(victims[0])
	e.expectEveryKeyWithin(restartLeases*e.lease, keys)
	e.awaitHealthWithout(victims[0])
}

func cutPowerAndDamageTwoDisks(e *experiment) {
	victims := e.drawVictims()
	oldDisk := victims[0].disk.clone(0)
	e.runFor(e.drawSkewedDuration(4 * e.lease))
	keys, _ := e.writeBesideStalledDisk(victims, victims[2])
	e.cutPowerOf(e.nodes)
	victims[0].disk, victims[1].disk = oldDisk, newEmptyDisk()
	e.restartAllExcept(victims[2])
	e.runFor(e.drawSkewedDuration(20 * e.lease))
	e.startNodes()
	e.expectEveryKeyWithin(restartLeases*e.lease, keys)
}
