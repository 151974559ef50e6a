package simulator

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/readbarrier"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// This file has the faults that take several steps in a fixed order, which
// independent faults would almost never produce. See journal/design/mutations.md.

// runWhen polls condition, and runs action once it holds or timeout has passed.
func (j *injector) runWhen(timeout time.Duration, condition func() bool, action func()) {
	if timeout <= 0 || condition() {
		action()
		return
	}
	interval := max(j.settings.maxLatency, time.Millisecond)
	j.scheduleInRound(interval, func() { j.runWhen(timeout-interval, condition, action) })
}

// findOwner returns the process that last had k, if it can run a client's step, or nil.
func (j *injector) findOwner(k *key) *process {
	if last := j.invariants.owners[k.name]; last != nil && !last.process.isDead && last.process.paused.depth == 0 {
		return last.process
	}
	return nil
}

// delayRepliesPastTakeover lets the voters accept an owner's request, and delivers
// their replies after another node has taken the record and written it (O7).
func (j *injector) delayRepliesPastTakeover(*node) {
	k := j.clients.drawKey()
	owner, successor := j.findOwner(k), j.clients.drawProcess()
	if owner == nil || successor == nil || successor == owner || k.pendingCount > maxPendingPerKey/2 {
		return
	}
	lease, side := j.settings.leaseDuration, []*node{owner.node}
	// Other frames are dropped, since they would tell the owner of its expulsion.
	end := j.addCuts(3*lease,
		&cut{sources: j.nodes, targets: side, kind: replication.KindConfirmReply, isDelay: true},
		&cut{sources: j.nodes, targets: side, kind: readbarrier.KindExchange, isDelay: true},
		&cut{sources: j.nodes, targets: side, kind: replication.KindWriteReply, isDelay: true},
		&cut{sources: j.nodes, targets: side})
	j.clients.run(owner, k, &operation{key: k.name, action: drawOne(j.random, actionRead, actionSet), confirmRead: true}, func() {})
	j.scheduleInRound(2*j.settings.maxLatency, func() { j.addCuts(3*lease, &cut{sources: side, targets: j.nodes}) })
	j.scheduleInRound(3*lease/2, func() {
		if !successor.isDead && successor.paused.depth == 0 {
			j.clients.run(successor, k, &operation{key: k.name, action: actionSet}, end)
		}
	})
}

// hideDeleteFromVoter deletes a record during a reconfiguration, after one next
// voter has copied it and before the others have. Only they can list the tombstone (R9).
func (j *injector) hideDeleteFromVoter(*node) {
	k, lease := j.clients.drawKey(), j.settings.leaseDuration
	listNext := func() (next []*node) {
		if newest := j.invariants.newest; newest != nil {
			partition := newest.Partitions[newest.HashKey(k.name)]
			copying := partition.Next
			if partition.IsCopying {
				copying = partition.Voters
			}
			for _, replica := range copying {
				next = append(next, j.findNode(replica.Incarnation))
			}
		}
		return next
	}
	j.runWhen(4*lease, func() bool { return len(listNext()) == fullCopyCount }, func() {
		next := listNext()
		if len(next) < fullCopyCount || k.pendingCount > maxPendingPerKey/2 || k.ambiguousCount >= maxAmbiguousPerKey {
			return
		}
		j.random.Shuffle(len(next), func(a, b int) { next[a], next[b] = next[b], next[a] })
		j.addCuts(2*lease, &cut{sources: j.nodes, targets: next[:1], kind: replication.KindWriteRequest})
		resumeCopies := j.addCuts(lease, &cut{sources: j.nodes, targets: next[1:], kind: replication.KindCompareReply, isDelay: true})
		j.scheduleInRound(j.drawDuration(2*tickInterval, 4*tickInterval), func() {
			if owner := j.findOwner(k); owner != nil {
				j.clients.run(owner, k, &operation{key: k.name, action: actionDelete}, resumeCopies)
			}
		})
	})
}

// moveCoordinatorAcrossSplit splits the coordinators so that one decides the
// majority. That one stores votes or entries for one side, loses them, and
// restarts on the other side (M6).
func (j *injector) moveCoordinatorAcrossSplit(target *node) {
	coordinators := j.listCoordinators(target.process)
	j.random.Shuffle(len(coordinators), func(a, b int) { coordinators[a], coordinators[b] = coordinators[b], coordinators[a] })
	if len(coordinators) < fullCopyCount || coordinators[0].process == nil || !j.takeBadDisk() {
		return
	}
	moved, middle, lease := coordinators[0], (len(coordinators)+1)/2, j.settings.leaseDuration
	first, second := coordinators[1:middle], coordinators[middle:]
	endSplit := j.addCuts(8*lease, j.drawCutsBetween(first, second)...)
	joinSecond := j.addCuts(8*lease, j.drawCutsBetween([]*node{moved}, second)...)

	p, oldLog, writeCount := moved.process, slices.Clone(moved.disk.controlLog), drawOne(j.random, 1, 1, 2, 4)
	finalWriteCount := p.controlWriteCount + writeCount
	j.runWhen(3*lease, func() bool { return p.controlWriteCount >= finalWriteCount }, func() {
		joinSecond()
		end := j.addCuts(j.drawDuration(lease/2, 2*lease), j.drawCutsBetween([]*node{moved}, first)...)
		j.scheduleInRound(j.drawDuration(lease/2, 2*lease), func() { endSplit(); end() })
		if !p.isDead {
			j.stopNode(moved, false)
			j.tracef("%s gets an old membership log", moved.name)
			moved.disk.controlLog = oldLog
			j.startNode(moved)
		}
	})
}

// listCoordinators returns the nodes that p knows as Raft voters.
func (c *cluster) listCoordinators(p *process) []*node {
	known := p.core.Status().Coordinators
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool {
		return !slices.ContainsFunc(known, func(entry clustermap.Coordinator) bool { return entry.IsRaftVoter && entry.Name == n.name })
	})
}

// drawCutsBetween returns a cut in each direction, which drops or delays.
func (j *injector) drawCutsBetween(first, second []*node) []*cut {
	return []*cut{
		{sources: first, targets: second, isDelay: j.drawChance(0.5)},
		{sources: second, targets: first, isDelay: j.drawChance(0.5)},
	}
}
