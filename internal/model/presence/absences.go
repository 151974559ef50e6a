package presence

import (
	"maps"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// maxAbsences bounds the absences that are remembered one by one. It covers several
// rolls of the largest cluster.
const maxAbsences = 4096

// absences has the start of each process's absence (H15). Timelines share its maps,
// so a change replaces them.
type absences struct {
	present map[clustermap.Incarnation]bool
	// A start is Never from a removal until the next grant, and hasUnconfirmed is then set.
	startTimes[clustermap.Incarnation]
	hasUnconfirmed bool
	// isComplete is false from the start of this process, or a skipped join, until WithAbsences.
	isComplete bool
}

func newAbsences(present map[clustermap.Incarnation]bool) absences {
	return absences{present: present, startTimes: startTimes[clustermap.Incarnation]{others: Never}}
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
		*a = newAbsences(present)
		return
	}
	startedAt := make(map[clustermap.Incarnation]int64, len(a.byID))
	for process, start := range a.byID {
		if !present[process] {
			startedAt[process] = start
		}
	}
	for process := range a.present {
		if !present[process] {
			startedAt[process], a.hasUnconfirmed = Never, true
		}
	}
	a.present, a.byID = present, startedAt
}

// confirm starts the new absences at now, and reports whether there were any.
func (a *absences) confirm(now int64) bool {
	if !a.hasUnconfirmed && a.others != Never {
		return false
	}
	a.byID, a.others, a.hasUnconfirmed = maps.Clone(a.byID), min(a.others, now), false
	for process, start := range a.byID {
		a.byID[process] = min(start, now)
	}
	a.forgetOldest(maxAbsences)
	return true
}
