package presence

import (
	"cmp"
	"maps"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// AbsenceList is what one process tells another about the starts of grace periods in the map of Epoch (H15, N6).
type AbsenceList struct {
	Epoch uint64
	// ConfirmedAt is the sender's result of GetConfirmedTime.
	ConfirmedAt int64
	// Absences has since when each absent process has been so, and Acquirability since when each partition has had no outage.
	Absences      startTimes[clustermap.Incarnation]
	Acquirability startTimes[clustermap.PartitionID]
}

// Code implements wire.Codable.
func (l *AbsenceList) Code(c *wire.Codec) {
	wire.Uint(c, &l.Epoch)
	wire.Int(c, &l.ConfirmedAt)
	l.Absences.Code(c)
	l.Acquirability.Code(c)
}

// rangeLength consecutive ids share a start once their own are forgotten.
const rangeLength = 64

// startTimes has, for each id, a time that does not precede the true start. It may be Never.
type startTimes[ID clustermap.Incarnation | clustermap.PartitionID] struct {
	// byRange applies to the ids that byID lacks, and is keyed by id/rangeLength. others applies to the rest.
	byID, byRange map[ID]int64
	others        int64
}

func (s *startTimes[ID]) Code(c *wire.Codec) {
	for _, starts := range [...]*map[ID]int64{&s.byID, &s.byRange} {
		keys := slices.Sorted(maps.Keys(*starts))
		if wire.Slice(c, &keys, wire.Uint); c.Decoding() {
			*starts = make(map[ID]int64, len(keys))
		}
		for _, key := range keys {
			start := (*starts)[key]
			if wire.Int(c, &start); c.Decoding() {
				(*starts)[key] = start
			}
		}
	}
	wire.Int(c, &s.others)
}

func (s startTimes[ID]) getStart(id ID) int64 {
	if start, isKnown := s.byID[id]; isKnown {
		return start
	}
	return s.getRangeStart(id / rangeLength)
}

func (s startTimes[ID]) getRangeStart(index ID) int64 { return cmp.Or(s.byRange[index], s.others) }

// merge returns the earlier start of each id.
func (s startTimes[ID]) merge(other startTimes[ID]) startTimes[ID] {
	merged := startTimes[ID]{map[ID]int64{}, map[ID]int64{}, min(s.others, other.others)}
	for _, listed := range [...]startTimes[ID]{s, other} {
		for id := range listed.byID {
			merged.byID[id] = min(s.getStart(id), other.getStart(id))
		}
		for index := range listed.byRange {
			merged.byRange[index] = min(s.getRangeStart(index), other.getRangeStart(index))
		}
	}
	return merged
}

// forgetOldest keeps maxCount ids and as many ranges. It changes byID in place, so that must not be shared yet.
// A range has its own start, because one start for all forgotten ids would advance with every departure.
func (s *startTimes[ID]) forgetOldest(maxCount int) {
	if len(s.byID) <= maxCount {
		return
	}
	byRange := map[ID]int64{}
	maps.Copy(byRange, s.byRange)
	s.byRange = byRange
	removeOldest(s.byID, maxCount, func(id ID, start int64) { byRange[id/rangeLength] = max(s.getRangeStart(id/rangeLength), start) })
	removeOldest(byRange, maxCount, func(_ ID, start int64) { s.others = max(s.others, start) })
}

// removeOldest passes the confirmed starts beyond the latest maxCount to onRemove.
func removeOldest[ID comparable](starts map[ID]int64, maxCount int, onRemove func(ID, int64)) {
	if len(starts) <= maxCount {
		return
	}
	cutoff := min(slices.Sorted(maps.Values(starts))[len(starts)-maxCount-1], Never-1)
	for id, start := range starts {
		if start <= cutoff {
			delete(starts, id)
			onRemove(id, start)
		}
	}
}

// HasAllAbsences reports whether WithAbsences has followed the start of this process, and every join that it has skipped.
func (t *Timeline) HasAllAbsences() bool { return t.absences.isComplete }

// ListAbsences returns the starts for the timeline's map.
func (t *Timeline) ListAbsences() AbsenceList {
	list := AbsenceList{
		Epoch: t.clusterMap.Epoch, ConfirmedAt: t.confirmedAt,
		Absences:      t.absences.startTimes,
		Acquirability: startTimes[clustermap.PartitionID]{byID: map[clustermap.PartitionID]int64{}, others: t.acquirability.clusterSince},
	}
	for index := range t.clusterMap.Partitions {
		if id := clustermap.PartitionID(index); t.GetAcquirableSince(id) != list.Acquirability.others {
			list.Acquirability.byID[id] = t.GetAcquirableSince(id)
		}
	}
	return list
}

// WithAbsences returns the timeline with the earlier of its own and the listed start of each period.
// A list of another epoch says nothing, because a process may have rejoined in between. Nor does one
// of another time, which an outage or a step of cluster time (T8) may separate from the present.
func (t *Timeline) WithAbsences(list AbsenceList) *Timeline {
	if list.Epoch != t.clusterMap.Epoch || t.IsOutdated(list.ConfirmedAt) {
		return t
	}
	own, updated := t.ListAbsences(), *t
	a := &updated.absences
	a.startTimes = own.Absences.merge(list.Absences)
	a.hasUnconfirmed, a.isComplete = slices.Contains(slices.Collect(maps.Values(a.byID)), Never), true
	a.forgetOldest(maxAbsences)
	// A start of Never remains only for a partition that is interrupted here, until a grant ends that.
	if acquirability := &updated.acquirability; acquirability.clusterSince != Never {
		merged := own.Acquirability.merge(list.Acquirability)
		acquirability.recoveredAt, acquirability.clusterSince = merged.byID, merged.others
		maps.DeleteFunc(acquirability.recoveredAt, func(_ clustermap.PartitionID, start int64) bool { return start == Never })
	}
	updated.revision++
	updated.backdatedRevision = updated.revision
	return &updated
}
