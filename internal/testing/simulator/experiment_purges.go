package simulator

import (
	"math/rand/v2"
	"slices"

	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// This file has the experiments in which a purge comes between two commands of a client (O23).

var purgeExperiments = []experimentKind{{"purge between a watch and its transaction", 3, 5, purgeAfterWatch}}

// hastenPurges makes the voters purge, and the owner release, a tombstone within a few leases.
func hastenPurges(s *settings, random *rand.Rand) {
	shortenRetryWindow(s, random)
	s.config.Membership.Placement.RepairInterval, s.config.Ownership.IdleTimeout = 4*s.leaseDuration, s.leaseDuration
}

// executeUnchecked repeats a read-only operation on key at random processes until it has a result.
func (e *experiment) executeUnchecked(key string, operation record.Operation) record.Result {
	for {
		request := owner.Request{
			Key:     key,
			Payload: &owner.Execute{Step: owner.Step{Operations: []record.Operation{operation}, Results: make([]record.Result, 1)}},
		}
		var isDone, hasFailed bool
		e.drawProcess().submitUnchecked(request, func(err error) { isDone, hasFailed = true, err != nil })
		e.expectWithin(2*e.settings.config.Ownership.RequestTimeout, "the end of a read", func() bool { return isDone })
		if !hasFailed {
			return request.GetResults()[0]
		}
	}
}

// isPurgedEverywhere reports whether no node owns key, and no voter stores it.
func (e *experiment) isPurgedEverywhere(key string) bool {
	partition := e.invariants.newest.HashKey(key)
	for _, voter := range e.invariants.newest.Partitions[partition].Voters {
		if _, found := e.findNode(voter.Incarnation).disk.replicas.GetHeader(uint32(partition), key); found {
			return false
		}
	}
	return !slices.ContainsFunc(e.listProcesses(), func(p *process) bool {
		return slices.ContainsFunc(p.core.ListOwned(), func(owned owner.OwnedRecord) bool { return owned.Key == key })
	})
}

// purgeAfterWatch expects a conflict after a write and a deletion, although no node remembers them.
func purgeAfterWatch(e *experiment) {
	const key = "watched"
	writeAndDelete := func() {
		e.execute(e.drawProcess(), &operation{key: key, action: actionIncrement})
		e.execute(e.drawProcess(), &operation{key: key, action: actionDelete})
		e.expectWithin(40*e.lease, "R9: the purge", func() bool { return e.isPurgedEverywhere(key) })
	}
	hasConflict := func(revision versioned.Version) bool {
		return e.executeUnchecked(key, record.RequireRevision(revision)).Failure == record.FailureRevisionMismatch
	}
	e.stop()
	if e.drawChance(0.5) {
		writeAndDelete()
	}
	watched := e.executeUnchecked(key, record.GetRevision())
	if hasConflict(watched.Revision()) {
		e.fail("O23: the revision %v has a conflict without a write", watched.Revision())
	}
	if writeAndDelete(); !hasConflict(watched.Revision()) {
		e.fail("O23: the revision %v has returned after a write, a deletion and a purge", watched.Revision())
	}
}
