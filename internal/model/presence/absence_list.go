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

// startTimes has, for each id, a time that does not precede the true start. It may be Never.
type startTimes[ID clustermap.Incarnation | clustermap.PartitionID] struct {
	byID   map[ID]int64
	others int64
}

func (s *startTimes[ID]) Code(c *wire.Codec) {
	ids := slices.Sorted(maps.Keys(s.byID))
	if wire.Slice(c, &ids, wire.Uint); c.Decoding() {
		s.byID = make(map[ID]int64, len(ids))
	}
	for _, id := range ids {
		start := s.byID[id]
		if wire.Int(c, &start); c.Decoding() {
			s.byID[id] = start
		}
	}
	wire.Int(c, &s.others)
}

func (s startTimes[ID]) getStart(id ID) int64 { return cmp.Or(s.byID[id], s.others) }

// merge returns the earlier start of each id.
func (s startTimes[ID]) merge(other startTimes[ID]) (byID map[ID]int64, others int64) {
	byID = map[ID]int64{}
	for _, listed := range [...]map[ID]int64{s.byID, other.byID} {
		for id := range listed {
			byID[id] = min(s.getStart(id), other.getStart(id))
		}
	}
	return byID, min(s.others, other.others)
}

// HasAllAbsences reports whether WithAbsences has followed the start of this process, and every join that it has skipped.
func (t *Timeline) HasAllAbsences() bool { return t.absences.isComplete }

// ListAbsences returns the starts for the timeline's map.
func (t *Timeline) ListAbsences() AbsenceList {
	list := AbsenceList{
		Epoch: t.clusterMap.Epoch, ConfirmedAt: t.confirmedAt,
		Absences:      startTimes[clustermap.Incarnation]{t.absences.startedAt, t.absences.othersStartedAt},
		Acquirability: startTimes[clustermap.PartitionID]{map[clustermap.PartitionID]int64{}, t.acquirability.clusterSince},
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
	a.startedAt, a.othersStartedAt = own.Absences.merge(list.Absences)
	a.hasUnconfirmed, a.isComplete = slices.Contains(slices.Collect(maps.Values(a.startedAt)), Never), true
	a.dropOldest()
	// A start of Never remains only for a partition that is interrupted here, until a grant ends that.
	if acquirability := &updated.acquirability; acquirability.clusterSince != Never {
		acquirability.recoveredAt, acquirability.clusterSince = own.Acquirability.merge(list.Acquirability)
		maps.DeleteFunc(acquirability.recoveredAt, func(_ clustermap.PartitionID, start int64) bool { return start == Never })
	}
	updated.revision++
	return &updated
}
