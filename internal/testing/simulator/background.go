package simulator

import (
	"fmt"
	"maps"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// This file checks the features that leave no entry in the history.

// startScan asserts that a scan lists each record of a partition that
// committed before it began, or a later state of that record.
func (w *workload) startScan(p *process) {
	newest := w.invariants.newest
	if newest == nil {
		return
	}
	partition := newest.HashKey(w.drawKey().name)
	expected, listed := maps.Clone(w.invariants.commits), map[string]versioned.Version{}
	maps.DeleteFunc(expected, func(key string, _ versioned.Header) bool { return newest.HashKey(key) != partition })
	var scanPage func(afterKey string)
	handlePage := func(page replication.ScanPage, err error) {
		if err != nil || p.isDead {
			return
		}
		for _, entry := range page.Entries {
			listed[entry.Key] = entry.Copy.Version
		}
		if page.Done {
			w.checkScan(expected, listed)
		} else {
			w.schedule(0, func() { scanPage(page.NextKey) })
		}
	}
	scanPage = func(afterKey string) {
		p.runStep(func() {
			p.core.Scan(partition, afterKey, replication.ScanOptions{WithValues: w.drawChance(0.5)}, w.settings.leaseDuration, handlePage)
		})
	}
	scanPage("")
}

func (w *workload) checkScan(expected map[string]versioned.Header, listed map[string]versioned.Version) {
	w.counters["scans"]++
	for _, key := range slices.Sorted(maps.Keys(expected)) {
		version, isListed := listed[key]
		if !isListed {
			version = w.invariants.tombstones[key]
		}
		if version.Compare(expected[key].Version) < 0 {
			w.fail("a scan missed a commit: %q has %+v, expected %+v (listed: %t)", key, version, expected[key], isListed)
		}
	}
}

// awaitExpiries asserts that records expire although no client touches them,
// and that a token stays attached only while it has a handle (H9, H10, H12).
func (w *workload) awaitExpiries() {
	w.waitUntil(verificationTimeout, func() error {
		newest := w.invariants.newest
		for _, k := range w.keys {
			id := newest.HashKey(k.name)
			if !slices.ContainsFunc(newest.Partitions[id].Voters, func(replica clustermap.Replica) bool {
				held, isStored := w.findNode(replica.Incarnation).disk.replicas.GetHeader(uint32(id), k.name)
				holder := w.invariants.incarnations[clustermap.Incarnation(held.Holder)]
				hasHandle := holder != nil && !holder.isDead && holder.findToken(k.name) != 0
				if !isStored {
					held.Version = w.invariants.tombstones[k.name]
				}
				isCurrent := held.Version.Compare(w.invariants.commits[k.name].Version) >= 0
				return isCurrent && (held.Tombstone || held.Deadline == 0) && (held.Holder == 0 || hasHandle)
			}) {
				return fmt.Errorf("a record has not expired: %q", k.name)
			}
		}
		return nil
	})
}
