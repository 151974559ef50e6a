package simulator

import (
	"errors"
	"fmt"
	"slices"

	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// verify is the final phase, on a healthy cluster. The checks that need long waits
// run in only some schedules.
func (w *workload) verify() {
	w.tracef("verification begins")
	w.verifiedSince = w.now
	w.invariants.checkAllReplicas()
	w.awaitResumes()
	w.checkMissedNotices()
	w.checkDepartures()
	w.awaitDetaches()
	w.awaitAudits()
	w.awaitTruncation()
	w.awaitLogging()
	if w.drawChance(0.5) {
		w.awaitEventDeliveries()
	}
	if w.drawChance(0.15) {
		w.awaitExpiries()
		w.checkMissingEvents()
	}
	w.verifyEveryRecord()
	for _, p := range w.listProcesses() {
		w.collectStats(p)
	}
	w.history.check()
}

// verifyEveryRecord makes every node find, move and write every record (P5).
// The history then shows whether a write was lost.
func (w *workload) verifyEveryRecord() {
	w.waitUntil(verificationTimeout, func() error {
		if index := slices.IndexFunc(w.keys, func(k *key) bool { return k.pendingCount > 0 }); index >= 0 {
			return fmt.Errorf("an operation has not completed: on %s", w.keys[index].name)
		}
		return nil
	})
	if w.isMemoryLow() {
		w.releaseHandles()
	}
	visits, pendingCounts := make([]*visit, len(w.keys)), map[requestPool]int64{}
	droppedWriteCount := w.countDroppedWrites()
	for index, k := range w.keys {
		visits[index] = &visit{workload: w, key: k.name, processes: w.listProcesses(), pendingCounts: pendingCounts, droppedWriteCount: droppedWriteCount}
		w.random.Shuffle(len(visits[index].processes), func(a, b int) {
			processes := visits[index].processes
			processes[a], processes[b] = processes[b], processes[a]
		})
		if k.isRetired {
			visits[index].processes = visits[index].processes[:1]
		}
		visits[index].runStep(&operation{action: actionRead})
	}
	w.waitUntil(verificationTimeout, func() error {
		for _, v := range visits {
			if len(v.processes) > 0 {
				return fmt.Errorf("a record is stuck: %s cannot finish %v", v.processes[0].node.name, v.current)
			}
		}
		return nil
	})
	w.awaitResumes()
}

// isMemoryLow reports whether a few handles can fill a node.
func (w *workload) isMemoryLow() bool {
	return w.settings.config.Ownership.MaxMemoryBytes == lowMemoryBytes
}

func (w *workload) releaseHandles() {
	for _, p := range w.listProcesses() {
		for _, owned := range p.core.ListOwned() {
			if owned.Token != 0 {
				w.releaseHandle(p, owned.Key, owned.Token)
			}
		}
	}
}

func (w *workload) releaseHandle(p *process, key string, token uint64) {
	o := &operation{key: key, action: actionRelease, token: token}
	w.history.recordCall(o)
	w.history.submit(p, o, 0, func() {})
}

// visit takes one record to each process in turn: a read by key, an acquire,
// and an increment through the handle.
type visit struct {
	*workload
	key       string
	processes []*process
	current   *operation
	// failureCount allows for faults whose effect outlasts them, such as an
	// expulsion that was decided just before the heal.
	failureCount int
	// pendingCounts has the number of pending requests of all visits.
	pendingCounts map[requestPool]int64
	// droppedWriteCount is the result of countDroppedWrites at the start, or at the last failure.
	droppedWriteCount uint64
}

// requestPool identifies the requests that share one MaxPendingBytes (B15).
type requestPool struct {
	process   *process
	isAcquire bool
}

const (
	maxVerificationFailures = 3
	// pendingRequestBytes is what B15 counts for a request whose key waits for a slot, beside its operations.
	pendingRequestBytes = 2304 + 256
)

// isExpectedRefusal reports whether err is the refusal of B15, and the visits' own requests in pool exceed its limit.
func (v *visit) isExpectedRefusal(pool requestPool, err error) bool {
	return errors.Is(err, owner.ErrTooManyRequests) && v.pendingCounts[pool]*pendingRequestBytes > v.settings.config.Ownership.MaxPendingBytes
}

func (w *workload) countDroppedWrites() (count uint64) {
	for _, p := range w.listProcesses() {
		count += p.core.Stats().Voter.DroppedWrites
	}
	return count
}

// checkVoterOverload reports whether voters have dropped writes since its last call, because the visits
// outnumber MaxPendingAcknowledgements on disks that take much of a lease to sync.
func (v *visit) checkVoterOverload() bool {
	previousCount := v.droppedWriteCount
	v.droppedWriteCount = v.countDroppedWrites()
	return v.droppedWriteCount > previousCount && len(v.keys) > v.settings.config.Replication.MaxPendingAcknowledgements &&
		v.settings.maxSyncTime > v.settings.leaseDuration/2
}

func (v *visit) runStep(o *operation) {
	o.key, v.current = v.key, o
	v.history.recordCall(o)
	pool := requestPool{v.processes[0], o.action == actionAcquire}
	v.pendingCounts[pool]++
	v.history.submit(v.processes[0], o, verificationTimeout/(maxVerificationFailures+1), func() {
		isExpectedRefusal := v.isExpectedRefusal(pool, o.err)
		v.pendingCounts[pool]--
		switch {
		case o.err != nil:
			v.counters["retries in the final phase"]++
			if !v.isMemoryLow() && !isExpectedRefusal && !v.checkVoterOverload() {
				v.failureCount++
			} else if v.isMemoryLow() && o.action == actionIncrement {
				// Concurrent acquires can fill the node, and it never evicts a record that has a handle.
				v.releaseHandle(v.processes[0], v.key, o.token)
			}
			if v.failureCount >= maxVerificationFailures {
				v.fail("P5: an operation fails without faults: %v on %s: %v", o, v.processes[0].node.name, o.err)
			}
			v.schedule(tickInterval, func() { v.runStep(&operation{action: actionRead}) })
		case o.action == actionRead:
			v.runStep(&operation{action: actionAcquire})
		case o.action == actionAcquire:
			v.runStep(&operation{action: actionIncrement, token: o.result.token})
		case o.action == actionIncrement && v.isMemoryLow():
			v.runStep(&operation{action: actionRelease, token: o.token})
		default:
			if v.processes = v.processes[1:]; len(v.processes) > 0 {
				v.runStep(&operation{action: actionRead})
			}
		}
	})
}
