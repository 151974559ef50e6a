package simulator

import (
	"math/rand/v2"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// An owner log matters only if several of its holders fail while it has entries, which
// independent faults seldom achieve. This file aims faults at that.

const (
	// logRate is the share of the schedules with overlapping faults that are about logs.
	logRate = 0.3
	// logFaultFactor makes logFaults about half of the faults in those.
	logFaultFactor = 8
)

var logFaults = []fault{
	{"failure of the holders of a log", 4, (*injector).failHolders},
	{"second failure during the recovery of a log", 3, (*injector).interruptRecovery},
	{"flushes that reach no voter", 2, (*injector).cutFlushes},
	{"power loss of all nodes after a write", 1, (*injector).crashAllAfterWrite},
	{"loss of most coordinators", 1, (*injector).loseRaftQuorum},
	{"replacement of a paused process", 1, (*injector).replacePausedProcess},
}

// drawLogSettings returns a cluster in which some holders have no other role, entries stay
// in their logs for long, and tombstones are purged.
func drawLogSettings(random *rand.Rand) settings {
	s := drawSettings(random)
	s.nodeCount = drawOne(random, 4, 5, 6, 6, 7, maxSmallNodeCount)
	s.initialNodeCount, s.faultsDuringFormation, s.memoryDurability = s.nodeCount, false, random.IntN(3) == 0
	s.maxSyncTime, s.favorsLogFaults = min(s.maxSyncTime, s.leaseDuration/5), true
	placement := &s.config.Membership.Placement
	placement.MinLogMemberCount, placement.MinVoterNodeCount = drawOne(random, 1, s.nodeCount), fullCopyCount
	placement.RepairInterval, s.config.Ownership.BatchWindow = drawOne[time.Duration](random, 1, 3)*s.leaseDuration, s.leaseDuration/2
	s.config.OwnerLog.FlushInterval = drawOne[time.Duration](random, 1, 4, 8) * s.leaseDuration / 4
	return s
}

// runAfterWrite makes a node write a record that it owns, and then calls action with that node.
func (j *injector) runAfterWrite(target *node, action func(owner *node)) {
	k, round := j.clients.drawKey(), j.round
	owner := j.findOwner(k)
	if owner == nil || owner != owner.node.process || k.pendingCount >= maxPendingPerKey {
		action(target)
		return
	}
	write := &operation{key: k.name, action: actionSet}
	if k.ambiguousCount < maxAmbiguousPerKey && j.drawChance(0.3) {
		write.action = actionDelete
	}
	j.clients.run(owner, k, write, func() {
		if j.round == round && owner == owner.node.process {
			j.clients.drawRetirement(k)
			action(owner.node)
		}
	})
}

// listPartners returns the other nodes that hold a log of owner, in random order.
func (j *injector) listPartners(owner *node) []*node {
	var logs []clustermap.Log
	if newest := j.invariants.newest; newest != nil {
		logs = newest.ListLogs(owner.process.core.Self())
	}
	return j.shuffleNodes(func(n *node) bool {
		return n == owner || n.process == nil || len(logs) == 0 || logs[len(logs)-1].FindHolder(n.name) == nil
	})
}

// crashOrPause does nothing to a node that another fault has stopped.
func (j *injector) crashOrPause(n *node) {
	if n.process != nil {
		drawOne(j.random, j.crash, j.crash, j.pause)(n)
	}
}

func (j *injector) failHolders(target *node) {
	j.runAfterWrite(target, func(owner *node) {
		partners := j.listPartners(owner)
		drawOne(j.random, j.crashOrPause, j.crashOrPause, j.crashZone, j.isolate)(owner)
		for _, partner := range partners {
			delay := drawOne(j.random, 0, 0, j.drawSkewedDuration(3*j.settings.leaseDuration))
			j.scheduleInRound(delay, func() { j.crashOrPause(partner) })
		}
	})
}

// interruptRecovery stops a holder, a home or a loader in the middle of its part (L8 to L12).
func (j *injector) interruptRecovery(target *node) {
	j.runAfterWrite(target, func(owner *node) {
		drawOne(j.random, j.crashOrPause, j.failHolders)(owner)
		trigger := drawOne(j.random, ownerlog.KindCopyReply, ownerlog.KindTailReport, ownerlog.KindTailReply, replication.KindLoadRequest)
		j.runAtNextFrame(trigger, j.crashOrPause)
	})
}

// cutFlushes makes an owner repeat its entries (L6), perhaps into a new log (L7).
func (j *injector) cutFlushes(target *node) {
	j.runAfterWrite(target, func(owner *node) {
		duration := j.drawDuration(0, 8*j.settings.config.OwnerLog.FlushInterval)
		j.addCuts(duration, &cut{sources: []*node{owner}, targets: j.nodes, kind: replication.KindWriteRequest, isDelay: j.drawChance(0.3)})
		for _, n := range append(j.listPartners(owner), owner) {
			if j.drawChance(0.4) {
				j.scheduleInRound(j.drawDuration(0, duration), func() { j.crashOrPause(n) })
			}
		}
	})
}

func (j *injector) crashAllAfterWrite(target *node) { j.runAfterWrite(target, j.crashAll) }

// loseRaftQuorum leaves the other members without leases, and their logs as they are.
func (j *injector) loseRaftQuorum(target *node) {
	coordinators := j.listCoordinators(target.process)
	for _, index := range j.random.Perm(len(coordinators))[(len(coordinators)-1)/2:] {
		j.crashOrPause(coordinators[index])
	}
}

func (j *injector) replacePausedProcess(n *node) {
	if lease := j.settings.leaseDuration; n.replacedProcess == nil && !n.process.core.IsDraining() && j.takeBadDisk() {
		j.scheduleRepairAfter(j.drawDuration(lease, 8*lease), j.beginReplacement(n))
	}
}

// beginReplacement acts as an orchestrator that starts an unreachable node again on an empty
// disk. At the end the replacement dies, and the first process continues on its own disk.
func (c *cluster) beginReplacement(n *node) (end func()) {
	first := n.process
	resume := first.beginStall(&first.paused)
	n.replacedProcess, n.process, n.disk = first, nil, newEmptyDisk()
	c.assignAddress(n)
	c.startNode(n)
	return func() {
		c.stopNode(n, true)
		c.tracef("the first process of %s resumes", n.name)
		c.moveNode(n, first.address)
		n.clock.resume()
		first.onControlWrite = nil // heal does not visit a replaced process.
		n.replacedProcess, n.process, n.disk, n.zone, n.isRemoved = nil, first, first.disk, first.zone, false
		resume()
	}
}
