package simulator

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/clustermap"
	"github.com/roamkv/roamkv/internal/membership"
)

// fault is one kind of failure. Its target has a process.
type fault struct {
	name   string
	weight int
	inject func(j *injector, target *node)
}

var faults = []fault{
	{"crash", 6, (*injector).crash},
	{"crash during a write of the membership log", 2, (*injector).crashAtControlWrite},
	{"power loss of a zone", 2, (*injector).crashZone},
	{"power loss of all nodes", 1, (*injector).crashAll},
	{"pause or suspend", 4, (*injector).pause},
	{"slow membership log", 2, (*injector).stallControl},
	{"isolation", 3, (*injector).isolate},
	{"split", 2, (*injector).split},
	{"one-way partition", 2, (*injector).cutOneWay},
	{"partial partition", 3, (*injector).cutLink},
	{"hung disk", 2, (*injector).hangDisk},
	{"full disk", 1, (*injector).fillDisk},
	{"corrupt disk", 1, (*injector).corruptDisk},
	{"drain", 3, (*injector).drain},
	{"join", 2, (*injector).join},
	{"permanent loss", 1, (*injector).destroy},
	{"wall clock jump", 1, (*injector).stepWallClock},
}

// takeBadDisk reports whether a fault may damage a disk, and counts it.
func (j *injector) takeBadDisk() bool {
	isAllowed := j.mayDamageDisk
	j.mayDamageDisk = false
	return isAllowed
}

// crash stops n and starts it later, perhaps with a bad disk or a new address.
func (j *injector) crash(n *node) {
	if n.process == nil {
		return
	}
	// With memory durability, the loss of acknowledged writes is a bad disk.
	j.stopNode(n, !j.settings.memoryDurability || j.drawChance(0.5) && j.takeBadDisk())
	if j.drawChance(0.4) && j.takeBadDisk() {
		if n.backup != nil && j.drawChance(0.6) {
			j.replaceDisk(n, "old", n.backup.clone(0))
		} else {
			j.replaceDisk(n, "empty", newEmptyDisk())
		}
	}
	if j.drawChance(0.2) {
		j.counters["fault: new address"]++
		j.assignAddress(n)
	}
	j.scheduleRepair(func() { j.startNode(n) })
}

func (j *injector) replaceDisk(n *node, condition string, replacement *disk) {
	j.tracef("%s gets an %s disk", n.name, condition)
	j.counters["fault: "+condition+" disk"]++
	n.disk = replacement
}

func (j *injector) crashAtControlWrite(n *node) {
	n.process.onControlWrite = func() { j.crash(n) }
}

func (j *injector) crashZone(target *node) {
	for _, n := range j.nodes {
		if n.zone == target.zone {
			j.crash(n)
		}
	}
}

func (j *injector) crashAll(*node) {
	for _, index := range j.random.Perm(len(j.nodes)) {
		j.crash(j.nodes[index])
	}
}

func (j *injector) pause(n *node) {
	p := n.process
	isSuspend := j.canSuspend && p.paused.depth == 0 && j.drawChance(0.5)
	if isSuspend {
		n.clock.suspend()
	}
	resume := p.beginStall(&p.paused)
	j.scheduleRepair(func() {
		if isSuspend && !p.isDead {
			n.clock.resume()
		}
		j.tracef("%s resumes", n.name)
		resume()
	})
}

func (j *injector) stallControl(n *node) {
	j.scheduleRepair(n.process.beginStall(&n.process.controlStall))
}

func (j *injector) addCut(sources, targets []*node, isSymmetric bool) {
	isDelay := j.drawChance(0.3)
	removeForward, removeBackward := j.network.addCut(&cut{sources: sources, targets: targets, isDelay: isDelay}), func() {}
	if isSymmetric {
		removeBackward = j.network.addCut(&cut{sources: targets, targets: sources, isDelay: isDelay})
	}
	j.scheduleRepair(func() {
		j.tracef("a cut ends")
		removeForward()
		removeBackward()
	})
}

func (j *injector) isolate(n *node) { j.addCut([]*node{n}, j.nodes, true) }

func (j *injector) split(*node) {
	shuffled := slices.Clone(j.nodes)
	j.random.Shuffle(len(shuffled), func(a, b int) { shuffled[a], shuffled[b] = shuffled[b], shuffled[a] })
	j.addCut(shuffled[:len(shuffled)/2], shuffled[len(shuffled)/2:], true)
}

func (j *injector) cutOneWay(n *node) {
	if j.drawChance(0.5) {
		j.addCut([]*node{n}, j.nodes, false)
	} else {
		j.addCut(j.nodes, []*node{n}, false)
	}
}

// cutLink separates n from one or two nodes. If those are coordinators, n is
// expelled while it can still reach other voters and homes.
func (j *injector) cutLink(n *node) {
	peers := []*node{j.drawTarget(), drawOne(j.random, nil, j.drawTarget())}
	j.addCut([]*node{n}, peers, j.drawChance(0.7))
}

// reportDiskFailure tells p after a while, as the node's disk monitor does.
func (j *injector) reportDiskFailure(p *process, isActive *bool) {
	j.schedule(j.drawSkewedDuration(2*j.settings.leaseDuration), func() {
		if *isActive {
			p.core.SetDiskFailed(true)
		}
	})
}

func (j *injector) hangDisk(n *node) {
	p, isActive := n.process, true
	resumeSync := p.beginStall(&p.syncStall)
	j.reportDiskFailure(p, &isActive)
	j.scheduleRepair(func() {
		isActive = false
		p.core.SetDiskFailed(false)
		resumeSync()
	})
}

// fillDisk makes all writes fail until the process is restarted.
func (j *injector) fillDisk(n *node) {
	p := n.process
	p.isDiskBroken = true
	p.beginStall(&p.syncStall)
	j.reportDiskFailure(p, new(true))
	j.scheduleRepair(func() {
		if !p.isDead {
			j.stopNode(n, !j.settings.memoryDurability)
			j.startNode(n)
		}
	})
}

// corruptDisk makes reads fail. The next start sets the disk aside.
func (j *injector) corruptDisk(n *node) {
	if !j.takeBadDisk() {
		return
	}
	p := n.process
	p.disk.replicas.ReadError = errDisk
	j.replaceDisk(n, "empty", newEmptyDisk())
	j.reportDiskFailure(p, new(true))
	j.scheduleRepair(func() {
		if !p.isDead {
			j.stopNode(n, true)
			j.startNode(n)
		}
	})
}

// drain removes one node at a time. Healing does not cut a drain short, so the
// cluster converges only if the drain finishes.
func (j *injector) drain(n *node) {
	if j.isDraining {
		return
	}
	j.isDraining = true
	p := n.process
	period := j.drawSkewedDuration(j.settings.leaseDuration)
	p.runStep(func() { p.core.Drain(period) })
	var poll func()
	poll = func() {
		switch {
		case p.isDead:
			j.isDraining = false
		case p.core.HasLeft():
			j.isDraining = false
			j.finishDrain(n)
		default:
			j.schedule(2*tickInterval, poll)
		}
	}
	poll()
}

func (j *injector) finishDrain(n *node) {
	j.counters["finished drains"]++
	isNeeded := j.isNeeded(n)
	j.stopNode(n, false)
	if !isNeeded && j.canShrink() && j.drawChance(0.5) {
		j.tracef("%s stays out", n.name)
		n.isRemoved = true
		return
	}
	j.schedule(j.drawSkewedDuration(j.settings.leaseDuration), func() { j.startNode(n) })
}

// isNeeded reports whether a node that has drained still has a duty, as it does
// if the drain timed out.
func (j *injector) isNeeded(n *node) bool {
	newest := j.invariants.newest
	if newest == nil || newest.FindMemberByName(n.name) != nil || j.isCoordinator(n) {
		return true
	}
	return slices.ContainsFunc(newest.Partitions, func(partition *clustermap.Partition) bool {
		return len(partition.Voters) == 0 || slices.ContainsFunc(partition.Voters, func(seat clustermap.Seat) bool { return seat.Name == n.name })
	})
}

// isCoordinator reports whether any process lists n as a coordinator.
func (j *injector) isCoordinator(n *node) bool {
	return slices.ContainsFunc(j.listProcesses(), func(p *process) bool {
		return slices.ContainsFunc(p.core.Status().Coordinators, func(entry membership.Coordinator) bool { return entry.Name == n.name })
	})
}

func (j *injector) canShrink() bool {
	remaining := slices.DeleteFunc(slices.Clone(j.nodes), func(n *node) bool { return n.isRemoved })
	return len(remaining) > fullCopyCount
}

func (j *injector) join(*node) {
	if len(j.nodes) < maxSmallNodeCount {
		j.startNode(j.addNode())
	}
}

// destroy loses a machine for good, and plays the operator who follows the runbook.
func (j *injector) destroy(n *node) {
	if !j.canShrink() || !j.takeBadDisk() {
		return
	}
	j.stopNode(n, true)
	n.isRemoved, n.disk, n.backup = true, newEmptyDisk(), nil
	j.schedule(j.drawSkewedDuration(4*j.settings.leaseDuration), func() { j.declareDiskLost(n, j.now) })
}

// declareDiskLost repeats RemoveNode until it succeeds. If the coordinators
// cannot recover without n, an empty machine takes its identity (M6).
func (j *injector) declareDiskLost(n *node, since time.Duration) {
	lease := j.settings.leaseDuration
	if j.now-since > j.settings.faultPhase+5*lease && j.findLeader() == nil {
		j.counters["coordinators replaced by an operator"]++
		j.startNode(n)
		return
	}
	isRemoved := false
	if p := drawOne(j.random, j.nodes...).process; p != nil {
		p.runStep(func() { p.core.RemoveNode(n.name, true, func(err error) { isRemoved = err == nil }) })
	}
	j.schedule(2*lease, func() {
		if !isRemoved {
			j.declareDiskLost(n, since)
		}
	})
}

func (j *injector) stepWallClock(n *node) {
	if !j.canSuspend {
		n.clock.wallSkew = j.drawDuration(-j.settings.maxSkew, j.settings.maxSkew)
	}
}
