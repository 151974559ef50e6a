package simulator

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// fault is one kind of failure. Its target has a process.
type fault struct {
	name   string
	weight int
	inject func(j *injector, target *node)
}

var generalFaults = []fault{
	{"crash", 6, (*injector).crash},
	{"crash during a write of the membership log", 2, (*injector).crashAtControlWrite},
	{"two bad disks at once", 4, (*injector).damageTwoDisks},
	{"power loss of a zone", 2, (*injector).crashZone},
	{"power loss of all nodes", 1, (*injector).crashAll},
	{"false exit notice", 5, (*injector).reportFalseExit},
	{"pause or suspend", 4, (*injector).pause},
	{"slow membership log", 2, (*injector).stallControl},
	{"slow processor, link or disk", 4, (*injector).slowDown},
	{"isolation", 3, (*injector).isolate},
	{"split", 2, (*injector).split},
	{"one-way partition", 2, (*injector).cutOneWay},
	{"partial partition", 3, (*injector).cutLink},
	{"cut of one kind of message", 4, (*injector).cutKind},
	{"replies that follow a takeover", 3, (*injector).delayRepliesPastTakeover},
	{"delete that one next voter misses", 3, (*injector).hideDeleteFromVoter},
	{"coordinator that changes sides with an old log", 3, (*injector).moveCoordinatorAcrossSplit},
	{"hung disk", 2, (*injector).hangDisk},
	{"stalled reads", 2, (*injector).stallReads},
	{"read errors", 1, (*injector).failReads},
	{"full disk", 1, (*injector).fillDisk},
	{"full disks on all nodes", 1, (*injector).fillAllDisks},
	{"corrupt disk", 1, (*injector).corruptDisk},
	{"drain", 3, (*injector).drain},
	{"join", 2, (*injector).join},
	{"first disk among new nodes", 1, (*injector).restoreFirstDisk},
	{"permanent loss", 1, (*injector).destroy},
	{"return of a disk declared lost", 1, (*injector).declareLostByMistake},
	{"new node at the address of a member", 1, (*injector).takeOverAddress},
	{"exit notice of an earlier cluster", 1, (*injector).reportForeignExit},
	{"change of settings", 3, (*injector).changeSettings},
	{"burst", 4, (*injector).sendBurst},
	{"wall clock jump", 4, (*injector).stepWallClocks},
	{"slew of the clocks", 3, (*injector).slewClocks},
	{"step of cluster time", 1, (*injector).stepClusterTime},
}

// takeBadDisk reports whether a fault may damage a disk, and counts it.
func (j *injector) takeBadDisk() bool {
	isAllowed := j.mayDamageDisk
	j.mayDamageDisk = false
	return isAllowed
}

func (j *injector) crash(n *node) {
	// With memory durability, the loss of acknowledged writes is a bad disk.
	j.restart(n, n.isEphemeral || !j.settings.memoryDurability || j.drawChance(0.5) && j.takeBadDisk())
}

// restart stops n and starts it later, perhaps with a bad disk or a new address.
func (j *injector) restart(n *node, losesData bool) {
	if n.process == nil {
		return
	}
	j.stopNode(n, losesData)
	if !n.isEphemeral && j.drawChance(0.4) && j.takeBadDisk() {
		if n.backup != nil && j.drawChance(0.6) {
			j.replaceDisk(n, "old", n.backup.clone(0))
		} else {
			j.replaceDisk(n, "empty", newEmptyDisk())
		}
	}
	if j.drawChance(0.2) {
		j.relocate(n)
	}
	j.scheduleRepair(func() { j.startNode(n) })
}

// relocate changes the address of n, perhaps to one that another node had, and
// perhaps its zone.
func (j *injector) relocate(n *node) {
	j.counters["fault: new address"]++
	previous := n.address
	if j.formerAddress != "" && j.drawChance(0.5) {
		j.moveNode(n, j.formerAddress)
	} else {
		j.assignAddress(n)
	}
	j.formerAddress = previous
	if !j.settings.memoryDurability && j.drawChance(0.2) {
		n.zone = drawOne(j.random, j.listStableNodes()...).zone
	}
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
	zone := target.zone
	// Memory durability survives a zone, unless a partition lies wholly in it.
	losesData := !j.settings.memoryDurability || j.mayDamageDisk && !j.hasWholePartition(zone) && j.takeBadDisk()
	for _, n := range j.nodes {
		if n.zone == zone {
			j.restart(n, losesData)
		}
	}
}

func (j *injector) hasWholePartition(zone string) bool {
	isInside := func(replicas []clustermap.Replica) bool {
		return len(replicas) > 0 && !slices.ContainsFunc(replicas, func(replica clustermap.Replica) bool { return replica.Zone != zone })
	}
	return slices.ContainsFunc(j.invariants.newest.Partitions, func(partition *clustermap.Partition) bool {
		return isInside(partition.Voters) || isInside(partition.Next) ||
			slices.ContainsFunc(partition.ClosedSets, func(set clustermap.ReplicaSet) bool { return isInside(set.Members) })
	})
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

// sendBurst overloads n with requests, which wait for its windows until their
// deadlines, or overloads the voters with scans.
func (j *injector) sendBurst(n *node) {
	const operationCount, scanCount = 30, 100
	if j.drawChance(0.1) {
		for range scanCount {
			j.clients.startScan(n.process)
		}
		return
	}
	for range operationCount {
		j.clients.startBurst(n.process, drawOne(j.random, j.clients.activeKeys...), 1)
	}
}

func (j *injector) stallControl(n *node) {
	j.scheduleRepair(n.process.beginStall(&n.process.controlStall))
	if j.settings.immediateNoticeRate > 0 {
		n.process.reportStarvation()
	}
}

func (j *injector) addCut(sources, targets []*node, isSymmetric bool) {
	isDelay := j.drawChance(0.3)
	cuts := []*cut{{sources: sources, targets: targets, isDelay: isDelay}}
	if isSymmetric {
		cuts = append(cuts, &cut{sources: targets, targets: sources, isDelay: isDelay})
	}
	j.addCuts(j.drawFaultDuration(), cuts...)
}

// addCuts returns a function that ends the cuts before duration has passed.
func (j *injector) addCuts(duration time.Duration, cuts ...*cut) (end func()) {
	var removals []func()
	for _, added := range cuts {
		removals = append(removals, j.network.addCut(added))
	}
	return j.scheduleRepairAfter(duration, func() {
		j.tracef("a cut ends")
		for _, remove := range removals {
			remove()
		}
	})
}

// cutKind drops or delays one kind of message to or from n.
func (j *injector) cutKind(n *node) {
	added := &cut{sources: j.nodes, targets: []*node{n}, kind: j.drawKind(), isDelay: j.drawChance(0.6)}
	if j.drawChance(0.5) {
		added.sources, added.targets = added.targets, added.sources
	}
	j.addCuts(j.drawFaultDuration(), added)
}

func (j *injector) isolate(n *node) { j.addCut([]*node{n}, j.nodes, true) }

func (j *injector) split(*node) {
	shuffled := j.shuffleNodes(func(*node) bool { return false })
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

// failDiskUntilRepair reports the disk of p as failed until it calls repair. The process keeps running.
func (j *injector) failDiskUntilRepair(p *process, repair func()) {
	isActive := true
	j.reportDiskFailure(p, &isActive)
	j.scheduleRepair(func() {
		isActive = false
		p.core.SetDiskFailed(false)
		repair()
	})
}

func (j *injector) hangDisk(n *node) {
	p := n.process
	resumeSyncs, resumeReads := p.beginStall(&p.syncStall), p.beginStall(&p.readers.stall)
	j.failDiskUntilRepair(p, func() {
		resumeSyncs()
		resumeReads()
	})
}

// fillDisk makes the writes of the control log fail for a while. The replica
// store may still have space in its prewritten segment.
func (j *injector) fillDisk(n *node) {
	p := n.process
	p.isDiskBroken, p.isStoreFull = true, j.drawChance(0.5)
	repair := func() { p.isDiskBroken, p.isStoreFull = false, false }
	if p.isStoreFull {
		j.failDiskUntilRepair(p, repair)
	} else {
		j.scheduleRepair(repair)
	}
}

func (j *injector) fillAllDisks(*node) {
	for _, n := range j.nodes {
		if n.process != nil {
			j.fillDisk(n)
		}
	}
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
