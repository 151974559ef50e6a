package simulator

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// This file has the experiments that show that owner logs cost no availability.

var logExperiments = []experimentKind{
	{"power loss of all nodes, of which one stays down", 6, 9, restartAllButOne},
	{"logged writes without a Raft quorum", 5, 7, writeWithoutRaftQuorum},
}

var loneWriteExperiments = []experimentKind{
	{"requests without a lease and without voters", 4, 5, serveFromLogAlone},
	{"unbatched and overlapping writes", 3, 5, overlapWrites},
}

func detectUnbatchedWrites(s *settings, random *rand.Rand) {
	enableLogs(s, random)
	s.config.Commit.OverlapTimeout = s.leaseDuration / 4
}

func enableLogs(s *settings, _ *rand.Rand) {
	s.config.Membership.Placement.MinLogMemberCount = fullCopyCount
}

func disableLogs(s *settings, _ *rand.Rand) {
	s.config.Membership.Placement.MinLogMemberCount = math.MaxInt
}

// writeEveryPartition makes random nodes of writers own one key of each partition.
func (e *experiment) writeEveryPartition(writers []*node) (owners map[string]*node, keys []string) {
	owners = map[string]*node{}
	for id := range e.invariants.newest.Partitions {
		key := e.listKeysOf(clustermap.PartitionID(id), 1)[0]
		owners[key], keys = drawOne(e.random, writers...), append(keys, key)
		e.execute(owners[key].process, &operation{key: key, action: actionAcquire, setsValue: true})
	}
	return owners, keys
}

func (e *experiment) countVotersAmong(key string, nodes ...*node) (count int) {
	for _, voter := range e.invariants.newest.Partitions[e.invariants.newest.HashKey(key)].Voters {
		if slices.ContainsFunc(nodes, func(n *node) bool { return n.name == voter.Name }) {
			count++
		}
	}
	return count
}

// restartAllButOne expects every partition to serve, although another node may have an old or empty
// disk. Only a set that is then left with one current disk waits for the missing node (R8, L8),
// and so do three coordinators of which one is empty (M29).
func restartAllButOne(e *experiment) {
	missing := e.shuffleNodes(e.isCoordinator)[0]
	others := e.shuffleNodes(func(n *node) bool { return n == missing })
	oldDisk := others[0].disk.clone(0)
	_, keys := e.writeEveryPartition(e.nodes)
	isOneOfThreeCoordinators := e.isCoordinator(others[0]) && len(e.listCoordinators(e.findLeader().process)) == clustermap.BaseCoordinatorCount
	e.expellable, e.demotable = e.nodes, e.nodes
	for _, n := range e.nodes {
		e.stopNode(n, true)
	}
	currentDisk, emptyDisk := others[0].disk, newEmptyDisk()
	others[0].disk = drawOne(e.random, currentDisk, oldDisk, emptyDisk)
	keys = slices.DeleteFunc(keys, func(key string) bool {
		return others[0].disk != currentDisk && e.countVotersAmong(key, missing, others[0]) == 2
	})
	lacksSecondDisk := others[0].disk == emptyDisk && slices.ContainsFunc(e.invariants.newest.Logs, func(log clustermap.Log) bool {
		return log.FindHolder(missing.name) != nil && log.FindHolder(others[0].name) != nil
	})
	for _, n := range others {
		e.startNode(n)
	}
	if others[0].disk == emptyDisk && isOneOfThreeCoordinators && e.invariants.newest.FindMemberByName(missing.name).IsStable() {
		e.expectThroughout(20*e.lease, "M29: the wait for the absent member", func() bool { return e.findLeader() == nil })
		e.startNode(missing)
	} else if lacksSecondDisk {
		e.runFor(20 * e.lease)
		if e.invariants.newest.CountBlockedLogs() == 0 {
			e.fail("L8: a log was recovered from one disk while %s was absent", missing.name)
		}
		e.startNode(missing)
	}
	for _, key := range keys {
		e.execute(drawOne(e.random, others...).process, &operation{key: key})
	}
	e.startNode(missing)
}

// serveFromLogAlone expects an owner's log to replace both its lease and its voters, also
// if a holder is late (L2, L3). No request to the voters may then outlast the record.
func serveFromLogAlone(e *experiment) {
	const key = "logged"
	nodes := e.shuffleNodes(func(*node) bool { return false })
	owner := nodes[0].process
	e.stop()
	e.takeOver(owner, key)
	e.awaitTruncation()
	e.awaitLogging()
	e.expellable, e.demotable = e.nodes, e.nodes
	cutKind := func(kind wire.Kind, isDelay bool) (end func()) {
		return e.network.addCut(&cut{sources: e.nodes, targets: e.nodes, kind: kind, isDelay: isDelay})
	}
	defer cutKind(new(membership.CoordinatorMessage).Kind(), false)()
	e.runFor(2 * e.lease)
	resumeWrites := cutKind(replication.KindWriteRequest, false)
	defer cutKind(replication.KindConfirmRequest, false)()
	e.execute(owner, &operation{key: key, action: actionIncrement})
	e.schedule(e.lease*3/4, cutKind(ownerlog.KindAppend, true))
	e.execute(owner, &operation{key: key})
	resumeWrites()
	e.takeOver(nodes[1].process, key)
	e.runFor(2 * e.lease)
}

// writeWithoutRaftQuorum expects an owner to keep writing where all voters are alive, whether
// or not its log has lost a holder that nobody can replace (L3).
func writeWithoutRaftQuorum(e *experiment) {
	stopped := e.shuffleNodes(func(n *node) bool { return !e.isCoordinator(n) })[1:]
	owners, keys := e.writeEveryPartition(e.shuffleNodes(func(n *node) bool { return slices.Contains(stopped, n) }))
	e.expellable, e.demotable = e.nodes, e.nodes
	for _, n := range stopped {
		e.stopNode(n, true)
	}
	e.runFor(e.drawDuration(0, 3*e.lease))
	for _, key := range keys {
		if e.countVotersAmong(key, stopped...) == 0 {
			e.execute(owners[key].process, &operation{key: key, action: actionIncrement})
		}
	}
	e.startNodes()
}

// overlapWrites expects a write to be logged only if another is in flight (L2).
func overlapWrites(e *experiment) {
	p := e.drawIdleProcess()
	e.takeOver(p, "lone")
	e.takeOver(p, "overlapping")
	e.awaitExpiries() // Each would be a write.
	e.awaitTruncation()
	e.awaitLogging()
	e.runFor(e.lease)
	e.expectWithin(verificationTimeout, "the end of all writes", func() bool {
		return !slices.ContainsFunc(p.core.ListOwned(), func(owned owner.OwnedRecord) bool { return !owned.IsIdle })
	})
	before := p.core.Stats().OwnerLog.Entries
	for expectedCount, key := range []string{"lone", "overlapping"} {
		write := &operation{key: key, action: actionIncrement}
		e.history.recordCall(write)
		e.history.submit(p, write, verificationTimeout, func() {})
		if entryCount := int(p.core.Stats().OwnerLog.Entries - before); entryCount != expectedCount {
			e.fail("L2: the log has %d new entries after the %s write, expected %d", entryCount, key, expectedCount)
		}
	}
}
