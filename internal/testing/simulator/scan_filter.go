package simulator

import (
	"maps"
	"slices"

	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// drawScanFilter returns the zero filter for half of the scans. A filter on a field matches the last commit of key.
func (w *workload) drawScanFilter(key string) (filter replication.ScanFilter) {
	if w.drawChance(0.5) {
		return filter
	}
	if committed := w.invariants.findVersion(key, w.invariants.commits[key].Version); committed != nil {
		if value, found := getRecord(&committed.Copy).Field(fieldName); found {
			return replication.ScanFilter{Fields: []replication.FieldCondition{{Name: fieldName, Value: value}}}
		}
	}
	filter.OnlyHeld = w.drawChance(0.3)
	filter.OnlyUnheld = !filter.OnlyHeld
	return filter
}

// checkFilteredScan asserts that a record without a commit during the scan is listed exactly if it matches
// filter, unless a later version is certain to commit (R16). An attached token may have no handle, so it counts as either.
func (w *workload) checkFilteredScan(filter replication.ScanFilter, expected map[string]versioned.Header, listed map[string]versioned.Version) {
	w.counters["filtered scans"]++
	for _, key := range slices.Sorted(maps.Keys(expected)) {
		header := expected[key]
		committed := w.invariants.findVersion(key, header.Version)
		if committed == nil || w.invariants.commits[key] != header || filter.NeedsHolder() && committed.getHolder() != 0 {
			continue
		}
		_, isListed := listed[key]
		if isMatch := !header.Tombstone && filter.MatchesHolder(false) && filter.MatchesValue(committed.Value); isListed != isMatch {
			w.invariants.checkReadQuorums("R16", key, versioned.Version{Sequence: header.Version.Sequence, Counter: header.Version.Counter + 1})
		}
	}
}
