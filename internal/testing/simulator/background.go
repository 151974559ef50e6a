package simulator

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// This file checks scans and background work.

// startScan asserts that a scan lists each record of a partition that
// committed before it began, or a later state of that record.
func (w *workload) startScan(p *process) {
	newest := w.invariants.newest
	if newest == nil {
		return
	}
	drawnKey := w.drawKey().name
	partition, filter := newest.HashKey(drawnKey), w.drawScanFilter(drawnKey)
	expected, listed := maps.Clone(w.invariants.commits), map[string]versioned.Version{}
	maps.DeleteFunc(expected, func(key string, _ versioned.Header) bool { return newest.HashKey(key) != partition })
	callIndex := w.history.lastIndex + 1
	startedAt := wallOrigin + w.now
	var scanPage func(afterKey string)
	handlePage := func(page replication.ScanPage, err error) {
		if err != nil || p.isDead {
			return
		}
		p.step.scanPageCount++
		for _, entry := range page.Entries {
			listed[entry.Key] = entry.Copy.Version
			if header := entry.Copy.Header; !header.Tombstone && header.Deadline != 0 && header.Deadline < (startedAt+w.invariants.time.lowestError).Milliseconds() {
				p.failRule("R16", "scanned %q, which had expired: %+v", entry.Key, header)
			}
		}
		// The commits of this step are recorded when it ends.
		switch {
		case !page.Done:
			w.schedule(0, func() { scanPage(page.NextKey) })
		case filter.IsZero():
			w.schedule(0, func() { w.checkScan(callIndex, expected, listed) })
		default:
			w.schedule(0, func() { w.checkFilteredScan(filter, expected, listed) })
		}
	}
	scanPage = func(afterKey string) {
		p.runStep(func() {
			p.core.Scan(partition, afterKey, replication.ScanOptions{WithValues: w.drawChance(0.5), Filter: filter}, w.settings.leaseDuration, handlePage)
		})
	}
	scope := ownerlog.AllPartitions
	if callIndex%2 == 0 {
		scope = partition
	}
	w.awaitBarrier(p, scope, w.settings.leaseDuration, func() { scanPage("") })
}

// awaitBarrier runs then if a barrier of p passes. The voters must then have each logged
// write in scope that committed before it began (L13). A caller that has missed the announcement of
// logs skips the barrier, and checkScan covers its pages.
func (w *workload) awaitBarrier(p *process, scope clustermap.PartitionID, timeout time.Duration, then func()) {
	committed := maps.Clone(w.invariants.commits)
	if installed := p.step.before.installed; installed == nil || !installed.MayHaveLogs() {
		clear(committed)
	} else if scope != ownerlog.AllPartitions {
		maps.DeleteFunc(committed, func(key string, _ versioned.Header) bool { return installed.HashKey(key) != scope })
	}
	check := func() {
		for _, key := range slices.Sorted(maps.Keys(committed)) {
			if version := committed[key].Version; w.settings.checksRules() && w.appends.hasCommitted(key, version) && !w.appends.isFlushed(key, version) {
				p.failRule("L13", "passed a barrier, although only a log has %+v of %q", version, key)
			}
		}
		then()
	}
	p.runStep(func() {
		p.core.BeginPartitionScan(scope, timeout, func(err error) {
			if err == nil {
				w.schedule(0, check)
			}
		})
	})
}

func (w *workload) checkScan(callIndex int64, expected map[string]versioned.Header, listed map[string]versioned.Version) {
	w.counters["scans"]++
	for _, key := range slices.Sorted(maps.Keys(expected)) {
		version, isListed := listed[key]
		if !isListed {
			version = w.invariants.tombstones[key]
		}
		switch {
		case version.Compare(expected[key].Version) >= 0:
		case isListed || w.history.operations[key] == nil:
			w.fail("a scan missed a commit: %q has %+v, expected %+v", key, version, expected[key])
		default:
			// The owner may have answered between two operations of one commit.
			w.history.recordAbsence(key, callIndex)
		}
		// A state that no owner has committed yet must be certain to commit.
		if committed := w.invariants.commits[key]; isListed && version.Compare(committed.Version) > 0 {
			w.invariants.checkReadQuorums("R16", key, version)
		} else if !isListed && committed == expected[key] && !committed.Tombstone {
			w.invariants.checkReadQuorums("R16", key, versioned.Version{Sequence: committed.Version.Sequence, Counter: committed.Version.Counter + 1})
		}
	}
}

// recordAbsence requires that key has been absent at some time since callIndex (R16).
func (h *history) recordAbsence(key string, callIndex int64) {
	o := &operation{key: key, isScan: true, outcome: outcomeSucceeded}
	h.recordCall(o)
	h.recordReturn(o)
	o.callIndex, o.calledAt = callIndex, 0
}

// awaitCopies runs until, for each key, isSettled is true of the header on some voter that has the last commit.
func (w *workload) awaitCopies(problem string, isSettled func(key string, held versioned.Header) bool) {
	w.waitUntil(verificationTimeout, func() error {
		newest := w.invariants.newest
		for _, k := range w.keys {
			id := newest.HashKey(k.name)
			if !slices.ContainsFunc(newest.Partitions[id].Voters, func(replica clustermap.Replica) bool {
				voter := w.findNode(replica.Incarnation)
				if voter == nil {
					return false // It has yet to learn of its admission.
				}
				held, isStored := voter.disk.replicas.GetHeader(uint32(id), k.name)
				// A voter that has copied the partition and has no copy has purged the tombstone, or else never received it.
				hasCopied := clustermap.HasReplica(newest.Partitions[id].GetCopiedSet(), replica.Incarnation)
				if !isStored && hasCopied && w.invariants.removedSequences[k.name] >= w.invariants.commits[k.name].Version.Sequence {
					held.Version = w.invariants.tombstones[k.name]
				}
				return held.Version.Compare(w.invariants.commits[k.name].Version) >= 0 && isSettled(k.name, held)
			}) {
				return fmt.Errorf("%s: %q", problem, k.name)
			}
		}
		return nil
	})
}

func (w *workload) hasHandle(key string, holder uint64) bool {
	process, _ := versioned.DecodeHolder(holder)
	p := w.invariants.findProcess(clustermap.Incarnation(process))
	return p != nil && !p.isDead && p.findToken(key) != 0
}

// awaitDetaches asserts that a token stays attached only while it has a handle (H9, H12).
func (w *workload) awaitDetaches() {
	w.awaitCopies("H12: a token without a handle stays attached", func(key string, held versioned.Header) bool {
		holder, _ := versioned.DecodeHolder(held.Holder)
		return holder == 0 || w.hasHandle(key, held.Holder)
	})
}

// awaitExpiries asserts that records and tokens expire although no client touches them (H10, H12).
func (w *workload) awaitExpiries() {
	w.awaitCopies("a record has not expired", func(key string, held versioned.Header) bool {
		return (held.Tombstone || held.Deadline == 0) && (held.Holder == 0 || w.hasHandle(key, held.Holder))
	})
}

// awaitEventDeliveries asserts that every stored event reaches the subscriber, which acknowledges it (H11, N4).
func (w *workload) awaitEventDeliveries() {
	w.awaitCopies("N4: an event has not been delivered", func(key string, held versioned.Header) bool {
		stored := w.invariants.findVersion(key, held.Version)
		return held.Holder == 0 || stored == nil || len(stored.listEventIDs()) == 0
	})
}

// awaitAudits asserts that frequent audits leave only the directory entries of owned records (O11).
func (w *workload) awaitAudits() {
	if w.settings.config.Ownership.AuditInterval > w.settings.leaseDuration {
		return
	}
	w.waitUntil(verificationTimeout, func() error {
		staleCount := 0
		for _, p := range w.listProcesses() {
			stats := p.core.Stats().Ownership
			staleCount += stats.DirectoryEntries - stats.OwnedRecords
		}
		if staleCount > 0 {
			return fmt.Errorf("O11: %d directory entries name no owner", staleCount)
		}
		return nil
	})
}
