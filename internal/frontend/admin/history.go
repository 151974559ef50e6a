package admin

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/query"
)

const (
	// historyTopic is answered with a history.
	historyTopic query.Topic = "history"

	historyPollInterval = 250 * time.Millisecond
	maxDepartureCount   = 64
	maxAbsenceCount     = 1000
	// maxStopAge is for how long an absent node delays the format (M12).
	maxStopAge    = 24 * time.Hour
	maxAbsenceAge = 7 * 24 * time.Hour
)

// Departure is the failure or the orderly exit of a member.
type Departure struct {
	Name   string `json:"name"`
	Reason string `json:"reason"`
	// Zone is empty in a departure, but not an Absence, that a release up to v0.5.0 has recorded.
	Zone string `json:"zone"`
	// Time is when the member fell silent or, if a leader saw that first, was expelled.
	Time time.Time `json:"time,omitzero"`
}

// Absence is a node that has failed, and has neither returned nor been removed.
type Absence struct {
	Departure
	Address string `json:"address,omitempty"`
	// Contact is the result of the attempt to reach it for an Overview.
	Contact string `json:"contact,omitempty"`
}

// history has what a node and those before it have seen, oldest first.
type history struct {
	StartedAt  time.Time   `json:"started_at"`
	Departures []Departure `json:"departures"`
	Absences   []Absence   `json:"absences"`
	Recoveries []Recovery  `json:"recoveries"`
	// Removed is Status.Removed.
	Removed []string `json:"removed,omitempty"`
}

// historyLog derives a history from successive views. It is safe for concurrent use.
type historyLog struct {
	mutex     sync.Mutex
	startedAt time.Time
	// self is the node's latest incarnation.
	self       clustermap.Incarnation
	previous   *clustermap.Map
	departures []Departure
	absences   []Absence
	removed    []string
	recoveries recoveryLog
	// silentSince dates the departures that a leader commits only after an outage.
	silentSince map[clustermap.Incarnation]time.Time
}

// watchHistory runs until the server stops. Polling keeps it off the node's paths.
func (s *Server) watchHistory() {
	ticker := time.NewTicker(historyPollInterval)
	defer ticker.Stop()
	var reported map[string]time.Time
	for hasInherited := false; ; {
		s.history.observeNode(s.node)
		hasInherited = hasInherited || s.inheritHistory()
		// No other record of an absence outlasts a roll (M12).
		if absentSince := s.history.getAbsenceTimes(); !maps.EqualFunc(absentSince, reported, time.Time.Equal) {
			s.controller.ReportAbsences(absentSince)
			reported = absentSince
		}
		select {
		case <-ticker.C:
		case <-s.stopped:
			return
		}
	}
}

// inheritHistory continues the history of an older member, so that it outlasts a roll.
// It returns false if it should be repeated.
func (s *Server) inheritHistory() bool {
	self, current := s.node.Self(), s.node.Map()
	if !s.node.HasLease() {
		return false
	}
	for _, member := range current.Members {
		if member.Incarnation >= self {
			continue
		}
		past := queryMembers[history](s.node, historyTopic, "", Member{Address: member.Address})[member.Address]
		select {
		case <-s.stopped:
			return true
		default:
		}
		if past != nil {
			return s.history.adoptHistory(*past, current)
		}
	}
	return true
}

// adoptHistory refuses past if the stable members have changed since it was requested, under requestMap.
func (l *historyLog) adoptHistory(past history, requestMap *clustermap.Map) (isAccepted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isSame := func(a, b *clustermap.Member) bool { return a.Incarnation == b.Incarnation }
	if l.previous == nil || !slices.EqualFunc(slices.Collect(l.previous.ListStableMembers()), slices.Collect(requestMap.ListStableMembers()), isSame) {
		return false
	}
	if past.StartedAt.Before(l.startedAt) {
		l.startedAt, l.departures, l.recoveries.recent = past.StartedAt, past.Departures, past.Recoveries
		l.recoveries.outageCountedUntil = time.Time{}
		l.absences = slices.DeleteFunc(past.Absences, func(absence Absence) bool { return requestMap.FindMemberByName(absence.Name) != nil })
		l.removed = slices.DeleteFunc(past.Removed, func(name string) bool { return findStableMember(requestMap, name) != nil })
	}
	return true
}

func (l *historyLog) getHistory(source observedNode) history {
	l.observeNode(source)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.absences = slices.DeleteFunc(l.absences, func(absence Absence) bool { return time.Since(absence.Time) > maxAbsenceAge })
	return history{l.startedAt, append([]Departure{}, l.departures...), slices.Clone(l.absences), append([]Recovery{}, l.recoveries.recent...), slices.Clone(l.removed)}
}

// getAbsenceTimes also has the nodes that have stopped in an orderly way, and are expected back.
func (l *historyLog) getAbsenceTimes() map[string]time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	absentSince := map[string]time.Time{}
	for _, departure := range listOrderlyStops(l.departures, l.removed, l.previous) {
		absentSince[departure.Name] = departure.Time
	}
	for _, absence := range l.absences {
		absentSince[absence.Name] = absence.Time
	}
	return absentSince
}

// listOrderlyStops returns the latest departure of each node that has left in an orderly way, and has neither returned nor been removed.
func listOrderlyStops(departures []Departure, removed []string, current *clustermap.Map) (stops []Departure) {
	for _, departure := range departures {
		if departure.Reason == clustermap.ReasonLeft.String() && current.FindMemberByName(departure.Name) == nil && !slices.Contains(removed, departure.Name) {
			stops = append(slices.DeleteFunc(stops, func(earlier Departure) bool { return earlier.Name == departure.Name }), departure)
		}
	}
	return stops
}

// recordRemoval ignores a member: it has rejoined, or it runs on an empty disk that was declared lost.
func (l *historyLog) recordRemoval(name string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.previous != nil && l.previous.FindMemberByName(name) != nil {
		return
	}
	l.absences = slices.DeleteFunc(l.absences, func(absence Absence) bool { return absence.Name == name })
	if !slices.Contains(l.removed, name) {
		l.removed = keepLast(append(l.removed, name), maxAbsenceCount)
	}
}

func (l *historyLog) observeNode(source observedNode) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	view, now := source.Monitor().GetClusterView(), time.Now()
	if l.startedAt = cmp.Or(l.startedAt, now); view.Map == nil {
		return
	}
	change := mapChange{previous: l.previous, view: view, time: now, isMember: source.Self() != 0}
	if l.previous != nil && l.previous != view.Map {
		change.failed = l.recordDepartures(view.Map, source.Status().Expulsions, now)
		change.isSelfExpelled = l.previous.IsMember(l.self) && !view.Map.IsMember(l.self)
	}
	l.recoveries.observeChange(change)

	l.previous, l.self = view.Map, cmp.Or(source.Self(), l.self)
	if !change.isMember {
		return // the map that shows its own expulsion may be yet to come
	}
	if l.silentSince = maps.Clone(view.SilentSince); !view.LeaseLostAt.IsZero() {
		l.silentSince[l.self] = view.LeaseLostAt
	}
}

// recordDepartures returns the stable members that current lacks, and that did not leave by a drain.
// Nothing awaits an ephemeral one (M28).
func (l *historyLog) recordDepartures(current *clustermap.Map, expulsions []clustermap.Expulsion, now time.Time) (failed []clustermap.Member) {
	for member := range l.previous.ListStableMembers() {
		if current.IsMember(member.Incarnation) {
			continue
		}
		reason, isDecommissioned := findReason(*member, expulsions)
		if isDecommissioned && reason == clustermap.ReasonLeft && !slices.Contains(l.removed, member.Name) {
			l.removed = append(l.removed, member.Name)
		}
		departure := Departure{member.Name, reason.String(), member.Zone, cmp.Or(l.silentSince[member.Incarnation], now)}
		if l.departures = append(l.departures, departure); reason != clustermap.ReasonLeft {
			failed, l.absences = append(failed, *member), append(l.absences, Absence{Departure: departure, Address: member.Address})
		}
	}
	l.absences = slices.DeleteFunc(l.absences, func(absence Absence) bool { return current.FindMemberByName(absence.Name) != nil })
	l.removed = keepLast(slices.DeleteFunc(l.removed, func(name string) bool {
		member := findStableMember(current, name)
		return member != nil && !l.previous.IsMember(member.Incarnation)
	}), maxAbsenceCount)
	l.departures, l.absences = keepLast(l.departures, maxDepartureCount), keepLast(l.absences, maxAbsenceCount)
	return failed
}

// findStableMember ignores an ephemeral member, which may take the name of a removed node without being its return (M27).
func findStableMember(current *clustermap.Map, name string) *clustermap.Member {
	if member := current.FindMemberByName(name); member != nil && member.IsStable() {
		return member
	}
	return nil
}

func findReason(member clustermap.Member, expulsions []clustermap.Expulsion) (reason clustermap.Reason, isDecommissioned bool) {
	for _, expulsion := range expulsions {
		if expulsion.Incarnation == member.Incarnation {
			return expulsion.Reason, expulsion.Decommissioning
		}
	}
	if member.Draining {
		return clustermap.ReasonLeft, member.Decommissioning
	}
	return clustermap.ReasonSilent, false
}

func keepLast[T any](elements []T, count int) []T {
	return slices.Delete(elements, 0, max(0, len(elements)-count))
}
