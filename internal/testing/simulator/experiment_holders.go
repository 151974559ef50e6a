package simulator

import (
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
	"github.com/roamkv/roamkv/internal/protocol/placement"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// This file has the experiments in which a log cannot be recovered, flushed or truncated for a while.

var holderExperiments = []experimentKind{
	{"loss of all holders, one with an old disk", 7, 9, func(e *experiment) { e.loseAllHolders(oldDiskFate, crashFate) }},
	{"loss of all holders, two with empty disks", 7, 9, func(e *experiment) { e.loseAllHolders(emptyDiskFate, emptyDiskFate) }},
	{"loss of all holders, one by a pause", 7, 9, func(e *experiment) { e.loseAllHolders(pauseFate, drawOne(e.random, crashFate, emptyDiskFate)) }},
	{"loss of all holders, one of which was replaced", 7, 9, func(e *experiment) { e.loseAllHolders(replacementFate, crashFate) }},
	{"loss of all holders, with their disks", 7, 9, func(e *experiment) { e.loseAllHolders(crashFate, crashFate) }},
	{"flushes that fail", 4, 6, failFlushes},
	{"purge before a truncation", 4, 6, purgeBeforeTruncation},
	{"drain of a holder whose owner cannot flush", 6, 7, drainHolder},
}

// separateHoldersFromVoters leaves most nodes without replicas, and makes purges and audits frequent.
func separateHoldersFromVoters(s *settings, random *rand.Rand) {
	enableLogs(s, random)
	s.nodesPerVoter, s.partitionCount = 4, 2
	if s.memoryDurability = random.IntN(3) == 0; s.memoryDurability {
		s.zoneCount = 2
	}
	placement, ownership := &s.config.Membership.Placement, &s.config.Ownership
	placement.MinVoterNodeCount, placement.RepairInterval = fullCopyCount, 3*s.leaseDuration
	ownership.BatchWindow, ownership.AuditInterval = s.leaseDuration/2, s.leaseDuration
}

// holderFate is the way in which a holder fails and returns.
type holderFate int

const (
	crashFate holderFate = iota
	pauseFate
	oldDiskFate
	emptyDiskFate
	// replacementFate is the crash of a replacement, after which the paused first process returns.
	replacementFate
)

// failedHolder is a node with its fate, and the function that brings it back.
type failedHolder struct {
	*node
	fate    holderFate
	restore func()
}

// listExpendableHolders returns the holders of the log of owner: first, then any in its zone, and then
// the others. It returns nil unless they include first and owner, and no quorum needs more than one.
func (e *experiment) listExpendableHolders(owner, first *node) []*node {
	logs := e.invariants.newest.ListLogs(owner.process.core.Self())
	if len(logs) != 1 || logs[0].FindHolder(owner.name) == nil || logs[0].FindHolder(first.name) == nil {
		return nil
	}
	others := e.shuffleNodes(func(n *node) bool { return n == first || logs[0].FindHolder(n.name) == nil })
	if others[1].zone == first.zone {
		slices.Reverse(others)
	}
	holders := append([]*node{first}, others...)
	for _, isInQuorum := range []func(*node) bool{e.isCoordinator, e.hasReplicas} {
		if len(slices.DeleteFunc(slices.Clone(holders), isInQuorum)) < len(holders)-1 {
			return nil
		}
	}
	return holders
}

// findExpendableOwner returns nil if listExpendableHolders does for every node.
func (e *experiment) findExpendableOwner(first *node) *node {
	owners := e.shuffleNodes(func(n *node) bool { return e.listExpendableHolders(n, first) == nil })
	return append(owners, nil)[0]
}

// loseAllHolders stops the holders of a log just after a write, and brings them back one by one.
// The record must wait, and the status say so, exactly until their copies make a tail (L8, L10).
func (e *experiment) loseAllHolders(firstFate, secondFate holderFate) {
	const key = "logged"
	e.expellable, e.demotable = e.nodes, e.nodes
	// A node without other roles is the most likely to have expendable partners.
	first := append(e.shuffleNodes(func(n *node) bool { return e.isCoordinator(n) || e.hasReplicas(n) }), e.nodes[0])[0]
	endReplacement := func() {}
	if firstFate == replacementFate {
		endReplacement = sync.OnceFunc(e.beginReplacement(first))
		defer endReplacement()
		e.awaitHealth()
		e.runFor(2 * e.lease)
	}
	owner := e.findExpendableOwner(first)
	if owner == nil {
		return
	}
	oldDisk := first.disk
	if firstFate == oldDiskFate {
		oldDisk = e.cloneDiskBeforePurge(first, owner)
	}
	token := e.execute(owner.process, &operation{key: key, action: actionAcquire, setsValue: true, options: clientapi.TokenOptions{GracePeriod: 4 * e.lease}}).token
	holders := e.listExpendableHolders(owner, first)
	if holders == nil {
		return
	}

	e.counters["logs that lost all holders"]++
	var failed []failedHolder
	for index, fate := range []holderFate{firstFate, secondFate, crashFate} {
		// With memory durability, a power loss counts as the one bad disk or zone.
		losesData := !e.settings.memoryDurability || firstFate == crashFate && holders[index].zone == first.zone
		failed = append(failed, e.failHolder(holders[index], fate, oldDisk, losesData))
	}
	if firstFate == replacementFate {
		failed[0].restore = endReplacement
	}
	e.runFor(3 * e.lease)
	read, reader := &operation{key: key}, e.shuffleNodes(func(n *node) bool { return slices.Contains(holders, n) })[0]
	e.history.recordCall(read)
	e.restoreHolders(failed, e.history.submit(reader.process, read, verificationTimeout, func() {
		if committed := e.invariants.findVersion(key, e.invariants.commits[key].Version); committed != nil && committed.getLiveToken() != token {
			e.fail("N6: the wait for a tail has used up the grace period of %q", key)
		}
	}))
}

func (e *experiment) failHolder(n *node, fate holderFate, oldDisk *disk, losesData bool) failedHolder {
	if fate == pauseFate {
		return failedHolder{n, fate, n.process.beginStall(&n.process.paused)}
	}
	e.stopNode(n, losesData)
	switch fate {
	case oldDiskFate:
		n.disk = oldDisk
	case emptyDiskFate:
		n.disk = newEmptyDisk()
	}
	return failedHolder{n, fate, func() { e.startNode(n) }}
}

// restoreHolders usually brings back the first holders first, because their copies prove least.
func (e *experiment) restoreHolders(failed []failedHolder, read *attempt) {
	if e.drawChance(0.3) {
		e.random.Shuffle(len(failed), func(a, b int) { failed[a], failed[b] = failed[b], failed[a] })
	}
	for index, holder := range failed {
		e.tracef("%s returns", holder.name)
		holder.restore()
		if e.hasTail(failed[:index+1]) {
			e.expectWithin(20*e.lease, "L8: a read once the copies make a tail", func() bool { return read.isDone && read.err == nil })
			continue
		}
		e.expectThroughout(3*e.lease, "L8: the wait for a tail", func() bool { return !read.isDone })
		e.expectWithin(e.lease, "L8: the report of a blocked log", func() bool { return placement.Diagnose(e.invariants.newest).BlockedLogs > 0 })
	}
}

func (e *experiment) hasTail(returned []failedHolder) bool {
	if slices.ContainsFunc(returned, func(holder failedHolder) bool { return holder.fate == pauseFate }) {
		return true
	}
	// The old disk is more recent than its last sync mark.
	current := slices.DeleteFunc(slices.Clone(returned), func(holder failedHolder) bool { return holder.fate != crashFate && holder.fate != oldDiskFate })
	hasTwoZones := slices.ContainsFunc(current, func(holder failedHolder) bool { return holder.zone != current[0].zone })
	return len(current) >= 1 && len(returned) == fullCopyCount || len(current) >= 2 && (hasTwoZones || !e.settings.memoryDurability)
}

// cloneDiskBeforePurge returns the disk of holder with an entry whose key has been purged since.
func (e *experiment) cloneDiskBeforePurge(holder, owner *node) *disk {
	const key = "purged"
	e.execute(owner.process, &operation{key: key, action: actionSet})
	e.runFor(2 * e.settings.maxSyncTime)
	cloned := holder.disk.clone(0)
	e.execute(owner.process, &operation{key: key, action: actionDelete})
	e.expectWithin(convergenceTimeout, "L14: the purge of a logged key", func() bool { return e.appends.purged[key] == e.invariants.commits[key].Version })
	return cloned
}

// failFlushes expects an owner to keep committing, in a log that does not grow (L6). Its
// barriers must wait, also if it then crashes (L13).
func failFlushes(e *experiment) {
	const key = "logged"
	nodes, flushInterval := e.shuffleNodes(func(*node) bool { return false }), e.settings.config.OwnerLog.FlushInterval
	owner, scanner := nodes[0], nodes[1]
	e.expellable = []*node{owner}
	e.stop()
	e.awaitLogging()
	e.takeOver(owner.process, key)
	entries := e.appends.byKey[key]
	if len(entries) == 0 {
		return
	}
	defer e.network.addCut(&cut{sources: e.nodes, targets: e.nodes, kind: replication.KindWriteRequest})()
	e.awaitBarrier(scanner.process, ownerlog.AllPartitions, verificationTimeout, func() {})
	e.expectWithin(10*flushInterval, "L6: the truncation of a log whose flushes fail", func() bool {
		return !owner.process.holdsBatch(entries[len(entries)-1].batch.logPosition)
	})
	e.execute(owner.process, &operation{key: key, action: actionIncrement})
	if e.runFor(2 * flushInterval); e.drawChance(0.7) {
		e.restartAfterExpulsion(owner)
		e.runFor(3 * e.lease)
	}
}

// drainHolder expects a drain to wait until no log of another member names its node (L7).
func drainHolder(e *experiment) {
	drained := e.shuffleNodes(e.hasReplicas)[0]
	holdsLog := func(log clustermap.Log) bool {
		return log.FindHolder(drained.name) != nil && e.findNode(log.ID.Owner) != drained
	}
	index := slices.IndexFunc(e.invariants.newest.Logs, holdsLog)
	if index < 0 {
		return
	}
	owner := e.findNode(e.invariants.newest.Logs[index].ID.Owner)
	e.takeOver(owner.process, "logged")
	for _, kind := range []wire.Kind{replication.KindWriteRequest, ownerlog.KindAppend} {
		e.schedule(5*e.lease, e.network.addCut(&cut{sources: []*node{owner}, targets: e.nodes, kind: kind}))
	}
	e.expellable = []*node{drained}
	drained.process.core.Drain(0)
	if e.expectWithin(convergenceTimeout, "M9: the end of a drain", drained.process.core.HasLeft); slices.ContainsFunc(e.invariants.newest.Logs, holdsLog) {
		e.fail("L7: %s has left, although a log names it", drained.name)
	}
	e.stopNode(drained, false)
	e.startNode(drained)
}

// purgeBeforeTruncation deletes a record whose former owner cannot tell its partners that
// its entries are obsolete. purgeRules then checks that the tombstone stays (L14).
func purgeBeforeTruncation(e *experiment) {
	const key = "logged"
	nodes := e.shuffleNodes(func(*node) bool { return false })
	e.execute(nodes[0].process, &operation{key: key, action: actionSet})
	defer e.network.addCut(&cut{sources: nodes[:1], targets: nodes, kind: ownerlog.KindAppend})()
	e.execute(nodes[1].process, &operation{key: key, action: actionDelete})
	e.runFor(e.lease)
	e.takeOver(nodes[0].process, "stalled")
	if len(e.invariants.newest.ListLogs(nodes[0].process.core.Self())) > 0 && len(e.appends.byKey["stalled"]) == 0 {
		e.fail("L3: a stalled log has taken no entry")
	}
	e.stop()
	e.runFor(3 * e.settings.config.Membership.Placement.RepairInterval)
}
