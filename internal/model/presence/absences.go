package presence

import (
	"maps"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// maxAbsences bounds the absences that are remembered one by one. It covers several
// rolls of the largest cluster.
const maxAbsences = 4096

// absences has the start of each process's absence (H15). Timelines share its maps,
// so a change replaces them.
type absences struct {
	present map[clustermap.Incarnation]bool
	// startedAt is Never from a removal until the next grant, and hasUnconfirmed is then set.
	startedAt      map[clustermap.Incarnation]int64
	hasUnconfirmed bool
	// othersStartedAt is no earlier than the removal of any process that startedAt lacks.
	othersStartedAt int64
	// isComplete is false from the start of this process, or a skipped join, until WithAbsences.
	isComplete bool
}

func (a *absences) getStart(process clustermap.Incarnation) int64 {
	if startedAt, isKnown := a.startedAt[process]; isKnown {
		return startedAt
	}
	return a.othersStartedAt
}

func (a *absences) installMap(previous, next *clustermap.Map) {
	if next.LastIncarnation == previous.LastIncarnation && len(next.Members) == len(previous.Members) {
		return
	}
	present := make(map[clustermap.Incarnation]bool, len(next.Members))
	unseenJoinCount := next.LastIncarnation - previous.LastIncarnation
	for index := range next.Members {
		member := &next.Members[index]
		present[member.GetProcess()] = true
		if member.Incarnation > previous.LastIncarnation {
			unseenJoinCount--
		}
	}
	if unseenJoinCount > 0 {
		// Any absent process may have been a member in a skipped map.
		*a = absences{present: present, othersStartedAt: Never}
		return
	}
	startedAt := make(map[clustermap.Incarnation]int64, len(a.startedAt))
	for process, start := range a.startedAt {
		if !present[process] {
			startedAt[process] = start
		}
	}
	for process := range a.present {
		if !present[process] {
			startedAt[process], a.hasUnconfirmed = Never, true
		}
	}
	a.present, a.startedAt = present, startedAt
}

// confirm starts the new absences at now, and reports whether there were any.
func (a *absences) confirm(now int64) bool {
	if !a.hasUnconfirmed && a.othersStartedAt != Never {
		return false
	}
	a.startedAt, a.othersStartedAt, a.hasUnconfirmed = maps.Clone(a.startedAt), min(a.othersStartedAt, now), false
	for process, start := range a.startedAt {
		a.startedAt[process] = min(start, now)
	}
	a.dropOldest()
	return true
}

// dropOldest changes startedAt in place, so that must not be shared yet.
func (a *absences) dropOldest() {
	if excessCount := len(a.startedAt) - maxAbsences; excessCount > 0 {
		a.othersStartedAt = max(a.othersStartedAt, slices.Sorted(maps.Values(a.startedAt))[excessCount-1])
		maps.DeleteFunc(a.startedAt, func(_ clustermap.Incarnation, start int64) bool { return start <= a.othersStartedAt })
	}
}
